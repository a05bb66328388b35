package coref.distributor.rebuild;

import coref.inference.dataflow.Mail;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Tally;
import coref.inference.schema.Assignment;
import coref.inference.schema.Ids;
import coref.inference.schema.Lookup;
import coref.inference.schema.Quarantined;
import coref.inference.schema.Resolution;
import coref.inference.schema.Tables;
import coref.inference.stages.decisions.Decisions;
import coref.inference.stages.decisions.Docket;
import coref.inference.stages.decisions.Verdict;
import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import coref.store.export.ExportFile;
import java.util.ArrayList;
import java.util.List;

/**
 * The two stages that store an export's assignments, redirects, decisions or quarantine, after its
 * mentions.
 */
final class ImportRows {
  static final String BAD_ASSIGNMENTS = "bad_assignments";

  private static final int ASSIGNMENTS = 60;
  private static final int REDIRECTS = 61;
  private static final int VERDICTS = 62;
  private static final int QUARANTINE = 63;

  private ImportRows() {}

  /** Sends each line to the shard of its key. */
  record SendRows(ExportFile kind, StagedChunks chunks) implements Stage {
    @Override
    public void run(Shard shard, Mail mail, Tally tally) {
      chunks.forEachLine(shard.index(), shard.sharding().shards(), in -> send(in, mail));
    }

    private void send(ByteReader in, Mail mail) {
      switch (kind) {
        case ASSIGNMENTS -> {
          String id = in.string();
          mail.post(ASSIGNMENTS, Lookup.keyOf(id)).string(id).fixed64(in.fixed64());
        }
        case QUARANTINE -> {
          String id = in.string();
          mail.post(QUARANTINE, Lookup.keyOf(id)).string(id).string(in.string());
        }
        case REDIRECTS -> mail.post(REDIRECTS, in.fixed64()).fixed64(in.fixed64());
        case DECISIONS -> mail.post(VERDICTS, Docket.HOME).bytes(in.bytes());
        default -> throw new IllegalArgumentException(kind + " are bodies of mentions");
      }
    }
  }

  /** Each note is the highest ticket of a shard's verdicts. */
  record StoreRows() implements Stage {
    private record Assigned(String mention, long entity) {}

    @Override
    public void run(Shard shard, Mail mail, Tally tally) {
      Lookup lookup = new Lookup(shard, Resolution.EMPTY);
      mail.byKey(
          ASSIGNMENTS,
          in -> new Assigned(in.string(), in.fixed64()),
          (key, lines) -> lines.forEach(line -> assign(line, lookup, shard, tally)));
      mail.each(REDIRECTS, (retired, in) -> Lookup.redirect(retired, in.fixed64(), shard));
      mail.each(
          QUARANTINE, (key, in) -> quarantine(lookup.handleOf(in.string()), in.string(), shard));
      List<Verdict> verdicts = new ArrayList<>();
      mail.each(VERDICTS, (docket, in) -> verdicts.add(Verdict.fromRow(in.bytes())));
      tally.note(new ByteWriter().varint(Decisions.restore(verdicts, shard)).toBytes());
    }

    /** It is tried again at the next request for a retry, like any other. */
    private static void quarantine(long handle, String error, Shard shard) {
      if (shard.get(Tables.MENTIONS, handle) != null) {
        shard.put(Tables.QUARANTINE, handle, new Quarantined(0, error).toRow());
      }
    }

    private static void assign(Assigned line, Lookup lookup, Shard shard, Tally tally) {
      long handle = lookup.handleOf(line.mention);
      if (shard.get(Tables.MENTIONS, handle) == null || lookup.assignment(handle) != null) {
        tally.add(BAD_ASSIGNMENTS, 1);
      } else {
        byte[] row = new Assignment(line.entity, Ids.NONE).toRow();
        shard.put(lookup.tables().assignments(), handle, row);
      }
    }
  }
}
