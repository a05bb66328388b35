package coref.query.shard;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coref.dataflow.Table;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.EntityIds;
import coref.inference.schema.ErasedId;
import coref.inference.schema.FormerIds;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.QuarantineEntry;
import coref.inference.schema.ShardLookup;
import coref.inference.schema.Withdrawal;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import coref.query.results.HandleRange;
import coref.query.results.LineChunk;
import coref.store.compression.WireCompression;
import coref.store.export.BindingLine;
import coref.store.export.ExportFile;
import coref.store.export.FormerIdsLine;
import coref.store.export.IdLines;
import coref.store.export.LoadFlags;
import coref.store.export.WithdrawalLine;
import java.io.ByteArrayOutputStream;

/** The start of a slice, on one shard, as the lines of one kind of an export's files. */
public record ExportLinesQuery(
    HandleRange slice, long shardEnd, ExportFile file, boolean withReplaced)
    implements ShardQuery<LineChunk> {
  /** A chunk ends with the line that reaches this: a few milliseconds, which queries can wait. */
  private static final int CHUNK_BYTES = 128 << 10;

  @Override
  public Kind kind() {
    return Kind.EXPORT_LINES;
  }

  @Override
  public long key() {
    return slice.first();
  }

  @Override
  public void writeTo(ByteWriter out) {
    out.fixed64(slice.first()).fixed64(slice.last()).fixed64(shardEnd).string(file.label());
    out.varint(withReplaced ? 1 : 0);
  }

  static ExportLinesQuery readFrom(ByteReader in) {
    return new ExportLinesQuery(
        new HandleRange(in.fixed64(), in.fixed64()),
        in.fixed64(),
        ExportFile.withLabel(in.string()),
        in.count() == 1);
  }

  @Override
  public void answer(ShardLookup shard, ByteWriter out) {
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    int[] withheldBytes = {0};
    long[] covered = {Math.min(slice.last(), shardEnd)};
    shard
        .rows()
        .scan(
            table(),
            slice.first(),
            covered[0],
            (handle, row) -> {
              if (isWithheld(shard, handle, row)) {
                withheldBytes[0] += row.length;
              } else {
                lines.writeBytes(line(shard, handle, row));
                lines.write('\n');
              }
              boolean isFull = lines.size() + withheldBytes[0] >= CHUNK_BYTES;
              if (isFull) {
                covered[0] = handle;
              }
              return !isFull;
            });
    WireCompression.write(lines.toByteArray(), out).fixed64(covered[0]);
  }

  private boolean isWithheld(ShardLookup shard, long key, byte[] row) {
    if (file == ExportFile.WITHDRAWALS) {
      return !shard.isWithdrawn(key);
    }
    if (file == ExportFile.LOADED) {
      Mention mention = ShardLookup.mentionOf(row);
      return !LoadFlags.isLoaded(mention)
          && shard.rows().get(InferenceTables.AMBIGUOUS_FILINGS, key) == null;
    }
    if (withReplaced || file != ExportFile.CONFLICTS) {
      return false;
    }
    byte[] kept = shard.rows().get(InferenceTables.MENTIONS, shard.handleOf(ShardLookup.idOf(row)));
    return kept == null
        || ShardLookup.mentionOf(row).revision() < ShardLookup.mentionOf(kept).revision();
  }

  Table table() {
    return switch (file) {
      case MENTIONS, ASSIGNMENTS, LOADED -> InferenceTables.MENTIONS;
      case REDIRECTS -> InferenceTables.REDIRECTS;
      case CONFLICTS -> InferenceTables.CONFLICTS;
      case SUPERSEDED -> InferenceTables.SUPERSEDED;
      case QUARANTINE -> InferenceTables.QUARANTINE;
      case ERASURES -> InferenceTables.ERASED;
      case WITHDRAWALS -> InferenceTables.WITHDRAWALS;
      case BINDINGS -> InferenceTables.BINDINGS;
      case FORMER_IDS -> InferenceTables.FORMER_IDS;
      case ID_HISTORIES -> InferenceTables.ID_HISTORIES;
      case DECISIONS -> throw new IllegalArgumentException("decisions are not divided by key");
    };
  }

  private byte[] line(ShardLookup shard, long key, byte[] row) {
    return switch (file) {
      case ASSIGNMENTS -> columns(ShardLookup.idOf(row), shard.assignment(key).entity());
      case BINDINGS -> new BindingLine(shard.idAt(key), new ByteReader(row).longs()).toBytes();
      case FORMER_IDS -> new FormerIdsLine(shard.idAt(key), FormerIds.fromRow(row)).toBytes();
      case WITHDRAWALS -> WithdrawalLine.toBytes(Withdrawal.fromRow(row), withReplaced);
      case REDIRECTS -> IdLines.ofRedirect(key, row);
      case ID_HISTORIES -> IdLines.ofHistory(key, row);
      case QUARANTINE ->
          JsonNodeFactory.instance
              .objectNode()
              .put("id", ShardLookup.idOf(shard.rows().get(InferenceTables.MENTIONS, key)))
              .put("error", QuarantineEntry.fromRow(row).error())
              .toString()
              .getBytes(UTF_8);
      case ERASURES -> {
        ErasedId erased = ErasedId.fromRow(row);
        ObjectNode json = JsonNodeFactory.instance.objectNode().put("id", erased.id());
        if (withReplaced && erased.fingerprint() != null) {
          json.put("fingerprint", erased.fingerprint().bits()).put("revision", erased.revision());
        }
        yield json.toString().getBytes(UTF_8);
      }
      case LOADED -> {
        Mention mention = ShardLookup.mentionOf(row);
        ObjectNode json = JsonNodeFactory.instance.objectNode().put("id", mention.id());
        if (LoadFlags.isLoaded(mention)) {
          LoadFlags.of(mention).putInto(json);
        }
        if (shard.rows().get(InferenceTables.AMBIGUOUS_FILINGS, key) != null) {
          json.put("ambiguous_filing", true);
        }
        yield json.toString().getBytes(UTF_8);
      }
      default -> MentionJson.toBytes(ShardLookup.mentionOf(row));
    };
  }

  private static byte[] columns(String id, long entity) {
    return (id + '\t' + EntityIds.format(entity)).getBytes(UTF_8);
  }

  @Override
  public LineChunk readAnswer(ByteReader in) {
    return LineChunk.of(WireCompression.read(in), slice, in.fixed64());
  }
}
