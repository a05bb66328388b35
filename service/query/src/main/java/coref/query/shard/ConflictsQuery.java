package coref.query.shard;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import coref.dataflow.RowReader;
import coref.dataflow.Table;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.EntityIds;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;
import coref.inference.schema.Withdrawal;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import coref.model.mentions.PartyId;
import coref.query.results.Conflict;
import coref.query.results.HandleRange;
import coref.query.results.LineChunk;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Stream;

/** Up to {@code limit} of one shard's conflicts, from a key on, or until they have enough bytes. */
public record ConflictsQuery(long key, int limit, int bytes)
    implements ShardQuery<ConflictsQuery.Answer> {
  /** {@code next} is the key of the shard's next conflict, or {@link EntityIds#NONE}. */
  public record Answer(List<Conflict> conflicts, int bytes, long next) {}

  @Override
  public Kind kind() {
    return Kind.CONFLICTS;
  }

  @Override
  public void writeTo(ByteWriter out) {
    out.fixed64(key).varint(limit).varint(bytes);
  }

  static ConflictsQuery readFrom(ByteReader in) {
    return new ConflictsQuery(in.fixed64(), in.count(), in.count());
  }

  @Override
  public void answer(ShardLookup shard, ByteWriter out) {
    int start = out.size();
    int[] listed = {0};
    long[] next = {EntityIds.NONE};
    RowReader rows = shard.rows();
    rows.scan(
        InferenceTables.CONFLICTS,
        key,
        Long.MAX_VALUE,
        (found, rejected) -> {
          if (listed[0]++ == limit || out.size() - start >= bytes) {
            next[0] = found;
            return false;
          }
          long handle = shard.handleOf(ShardLookup.idOf(rejected));
          shard.bestBody(handle).writeTo(out.varint(1));
          out.bytes(rejected).varint(shard.isWithdrawn(handle) ? 1 : 0);
          return true;
        });
    int used = out.size() - start;
    out.varint(0).varint(used).fixed64(next[0]);
  }

  @Override
  public Answer readAnswer(ByteReader in) {
    List<Conflict> conflicts = new ArrayList<>();
    while (in.count() == 1) {
      conflicts.add(
          new Conflict(Mention.readFrom(in), ShardLookup.mentionOf(in.bytes()), in.count() == 1));
    }
    return new Answer(conflicts, in.count(), in.fixed64());
  }

  /**
   * Searches the start of a slice, on one shard, for bodies that are kept but not served. No index
   * has them, so it reads them all.
   *
   * @param texts a body is found if one of its values has all words of one of these
   * @param withBody whether the lines have the bodies, or only their ids and revisions
   */
  public record Unserved(
      HandleRange slice, long shardEnd, Role role, List<String> texts, boolean withBody)
      implements ShardQuery<LineChunk> {
    private static final int SCANNED_BYTES = 256 << 10;
    private static final JsonFactory JSON = MentionJson.factoryForAnswers();

    /** Why a body is not served. */
    public enum Role {
      WITHDRAWN,
      CONFLICT,
      SUPERSEDED;

      public String label() {
        return name().toLowerCase(Locale.ROOT);
      }

      private Table table() {
        return switch (this) {
          case WITHDRAWN -> InferenceTables.WITHDRAWALS;
          case CONFLICT -> InferenceTables.CONFLICTS;
          case SUPERSEDED -> InferenceTables.SUPERSEDED;
        };
      }

      /** Null if the row has none. */
      private Mention bodyIn(byte[] row) {
        return this == WITHDRAWN ? Withdrawal.fromRow(row).body() : ShardLookup.mentionOf(row);
      }
    }

    @Override
    public Kind kind() {
      return Kind.UNSERVED_BODIES;
    }

    @Override
    public long key() {
      return slice.first();
    }

    @Override
    public void writeTo(ByteWriter out) {
      out.fixed64(slice.first()).fixed64(slice.last()).fixed64(shardEnd).string(role.name());
      out.varint(texts.size());
      texts.forEach(out::string);
      out.varint(withBody ? 1 : 0);
    }

    static Unserved readFrom(ByteReader in) {
      return new Unserved(
          new HandleRange(in.fixed64(), in.fixed64()),
          in.fixed64(),
          Role.valueOf(in.string()),
          Stream.generate(in::string).limit(in.count()).toList(),
          in.count() == 1);
    }

    @Override
    public void answer(ShardLookup shard, ByteWriter out) {
      List<List<String>> sought = texts.stream().map(PartyId::plainWords).toList();
      ByteArrayOutputStream lines = new ByteArrayOutputStream();
      int[] scanned = {0};
      long[] covered = {Math.min(slice.last(), shardEnd)};
      shard
          .rows()
          .scan(
              role.table(),
              slice.first(),
              covered[0],
              (key, row) -> {
                Mention body = role.bodyIn(row);
                if (body != null && hasAny(body, sought)) {
                  write(body, lines);
                }
                scanned[0] += row.length;
                if (scanned[0] >= SCANNED_BYTES) {
                  covered[0] = key;
                }
                return scanned[0] < SCANNED_BYTES;
              });
      out.bytes(lines.toByteArray()).fixed64(covered[0]);
    }

    private static boolean hasAny(Mention body, List<List<String>> sought) {
      return Stream.of(
              Stream.of(body.name()),
              Stream.ofNullable(body.context()),
              body.attrs().values().stream(),
              body.extra().values().stream().map(Unserved::textOf))
          .flatMap(values -> values)
          .map(value -> Set.copyOf(PartyId.plainWords(value)))
          .anyMatch(words -> sought.stream().anyMatch(words::containsAll));
    }

    /** Without JSON's escapes, whose letters would join the next word. */
    private static String textOf(String json) {
      StringJoiner text = new StringJoiner(" ");
      try (JsonParser parser = JSON.createParser(json)) {
        while (parser.nextToken() != null) {
          text.add(parser.getText());
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return text.toString();
    }

    private void write(Mention body, ByteArrayOutputStream lines) {
      try (JsonGenerator json = JSON.createGenerator(lines)) {
        json.writeStartObject();
        json.writeStringField("id", body.id());
        json.writeStringField("kind", role.label());
        json.writeNumberField("revision", body.revision());
        if (withBody) {
          json.writeFieldName("mention");
          MentionJson.write(body, json);
        }
        json.writeEndObject();
        json.writeRaw('\n');
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public LineChunk readAnswer(ByteReader in) {
      return LineChunk.of(in.bytes(), slice, in.fixed64());
    }
  }
}
