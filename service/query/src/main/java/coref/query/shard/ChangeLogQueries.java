package coref.query.shard;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import coref.dataflow.KeyRange;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityIds;
import coref.inference.schema.IdHistory;
import coref.inference.schema.IndexTables;
import coref.inference.schema.MentionLog;
import coref.inference.schema.Redirect;
import coref.inference.schema.ShardLookup;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import coref.query.changelog.EntityLog;
import coref.query.changelog.EpochSummary;
import coref.query.changelog.NetChange;
import coref.query.changelog.NetChanges;
import coref.query.changelog.RedirectLog;
import coref.query.index.EntityProfile;
import coref.query.results.HandleRange;
import coref.query.results.LineChunk;
import coref.query.results.MentionErasedException;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/** What a shard can say of the changes to mentions and entities. */
public final class ChangeLogQueries {
  /**
   * It writes a mention with the bytes that an export has, so that it is short enough to be read.
   */
  private static final JsonFactory JSON =
      JsonFactory.builder().enable(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8).build();

  private ChangeLogQueries() {}

  /** The start of a slice's net changes, on one shard, as NDJSON. It reads only the record. */
  public record Lines(HandleRange slice, long shardEnd, KeyRange entities, NetChanges.Span span)
      implements ShardQuery<LineChunk> {
    /** A chunk ends with the line that reaches this, as an export's does. */
    private static final int CHUNK_BYTES = 128 << 10;

    private static final int CHUNK_MENTIONS = 512;

    /** That is 512 buckets, each of which may take a scan of its own. */
    private static final long CHUNK_KEYS = 1L << 56;

    @Override
    public Kind kind() {
      return Kind.CHANGED_LINES;
    }

    @Override
    public long key() {
      return slice.first();
    }

    @Override
    public void writeTo(ByteWriter out) {
      span.writeTo(
          out.fixed64(slice.first())
              .fixed64(slice.last())
              .fixed64(shardEnd)
              .fixed64(entities.first())
              .fixed64(entities.last()));
    }

    static Lines readFrom(ByteReader in) {
      return new Lines(
          new HandleRange(in.fixed64(), in.fixed64()),
          in.fixed64(),
          new KeyRange(in.fixed64(), in.fixed64()),
          NetChanges.Span.readFrom(in));
    }

    @Override
    public void answer(ShardLookup shard, ByteWriter out) {
      long last = Math.min(Math.min(slice.last(), shardEnd), slice.first() | (CHUNK_KEYS - 1));
      NetChanges net =
          NetChanges.of(shard, new KeyRange(slice.first(), last), entities, span, CHUNK_MENTIONS);
      ByteArrayOutputStream lines = new ByteArrayOutputStream();
      long covered = net.lastWanted();
      try (JsonGenerator json = JSON.createGenerator(lines).setRootValueSeparator(null)) {
        for (Iterator<NetChange> left = net.iterator(); left.hasNext(); ) {
          NetChange change = left.next();
          write(change, shard, json);
          if (lines.size() >= CHUNK_BYTES) {
            covered = change.handle();
            break;
          }
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      out.bytes(lines.toByteArray()).fixed64(covered);
    }

    private static void write(NetChange change, ShardLookup shard, JsonGenerator json)
        throws IOException {
      Mention body = change.hasNewBody() ? shard.bestBody(change.handle()) : null;
      json.writeStartObject();
      json.writeStringField("id", body == null ? shard.idAt(change.handle()) : body.id());
      json.writeStringField(
          "kind",
          change.kind(change.entity() == EntityIds.NONE && shard.isErased(change.handle())));
      json.writeStringField("entity", formatOrNull(change.entity()));
      json.writeStringField("was", formatOrNull(change.was()));
      if (body != null) {
        json.writeFieldName("mention");
        MentionJson.write(body, json);
      }
      json.writeEndObject();
      json.writeRaw('\n');
    }

    private static String formatOrNull(long entity) {
      return entity == EntityIds.NONE ? null : EntityIds.format(entity);
    }

    @Override
    public LineChunk readAnswer(ByteReader in) {
      return LineChunk.of(in.bytes(), slice, in.fixed64());
    }
  }

  /**
   * A mention's entities in two snapshots. Either may be {@link EntityIds#NONE}.
   *
   * @param revised whether both have the mention, and its body was replaced in between
   */
  public record Move(String mention, long was, long entity, boolean revised) {
    private static void write(NetChange change, ShardLookup shard, ByteWriter out) {
      out.string(shard.idAt(change.handle())).fixed64(change.was()).fixed64(change.entity());
      out.varint(change.was() != EntityIds.NONE && change.hasNewBody() ? 1 : 0);
    }

    private static Move readFrom(ByteReader in) {
      return new Move(in.string(), in.fixed64(), in.fixed64(), in.count() == 1);
    }
  }

  /** The mentions under one of the {@link EntityLog}'s prefixes that have changed the entity. */
  public record Moves(long entity, int prefix, NetChanges.Span span)
      implements ShardQuery<List<Move>> {
    @Override
    public Kind kind() {
      return Kind.MOVES;
    }

    @Override
    public long key() {
      return EntityLog.handlesOf(prefix).first();
    }

    @Override
    public void writeTo(ByteWriter out) {
      span.writeTo(out.key(entity).fixed32(prefix));
    }

    static Moves readFrom(ByteReader in) {
      return new Moves(in.key(), in.fixed32(), NetChanges.Span.readFrom(in));
    }

    @Override
    public void answer(ShardLookup shard, ByteWriter out) {
      NetChanges.of(shard, EntityLog.handlesOf(prefix), KeyRange.ALL, span, EntityLog.MAX_MENTIONS)
          .iterator()
          .forEachRemaining(
              change -> {
                if (change.was() == entity || change.entity() == entity) {
                  Move.write(change, shard, out.varint(1));
                }
              });
      out.varint(0);
    }

    @Override
    public List<Move> readAnswer(ByteReader in) {
      List<Move> moves = new ArrayList<>();
      while (in.count() == 1) {
        moves.add(Move.readFrom(in));
      }
      return moves;
    }
  }

  /** Where the mention with this handle was at the span's first epoch, and where it is. */
  public record MoveOfMention(long key, NetChanges.Span span) implements ShardQuery<Move> {
    @Override
    public Kind kind() {
      return Kind.MOVE_OF_MENTION;
    }

    @Override
    public void writeTo(ByteWriter out) {
      span.writeTo(out.key(key));
    }

    static MoveOfMention readFrom(ByteReader in) {
      return new MoveOfMention(in.key(), NetChanges.Span.readFrom(in));
    }

    @Override
    public void answer(ShardLookup shard, ByteWriter out) {
      long entity = shard.assignment(key).entity();
      Iterator<NetChange> change =
          NetChanges.of(shard, new KeyRange(key, key), KeyRange.ALL, span, 1).iterator();
      Move.write(
          change.hasNext() ? change.next() : new NetChange(key, entity, entity, false), shard, out);
    }

    @Override
    public Move readAnswer(ByteReader in) {
      return Move.readFrom(in);
    }
  }

  /** What the {@link EntityLog} has on an entity. */
  public record Activity(long key, NetChanges.Span span) implements ShardQuery<Activity.Answer> {
    /**
     * The entity's entries, and what its id led to at the span's first epoch.
     *
     * @param successor the entity itself if it lives, and {@link EntityIds#NONE} if its id is
     *     unknown or led nowhere
     * @param redirected whether it has been redirected since
     * @param ambiguous whether it has candidates now
     */
    public record Answer(
        long entity,
        long successor,
        boolean redirected,
        boolean ambiguous,
        EntityLog.Prefixes prefixes) {}

    @Override
    public Kind kind() {
      return Kind.ENTITY_ACTIVITY;
    }

    @Override
    public void writeTo(ByteWriter out) {
      span.writeTo(out.key(key));
    }

    static Activity readFrom(ByteReader in) {
      return new Activity(in.key(), NetChanges.Span.readFrom(in));
    }

    @Override
    public void answer(ShardLookup shard, ByteWriter out) {
      boolean wasRetired = IdHistory.of(shard.rows(), key).wasRetiredAt(span.from());
      Redirect redirect = Redirect.of(shard.rows(), key);
      if (!wasRetired && new EntityProfile(shard.rows(), key).size() > 0) {
        out.fixed64(key).varint(0);
      } else {
        OptionalLong logged = RedirectLog.successorAtStart(shard, key, span);
        long successor = logged.orElse(shard.successor(key));
        out.fixed64(successor == key ? EntityIds.NONE : successor);
        out.varint(logged.isPresent() ? 1 : 0);
      }
      out.varint(redirect != null && redirect.isAmbiguous() ? 1 : 0);
      // An id that has been restored since stands for the entity that it led to.
      EntityLog.Prefixes prefixes =
          wasRetired
              ? new EntityLog.Prefixes(IntList.of(), false)
              : EntityLog.read(shard.rows(), key, span.from(), span.to());
      out.varint(prefixes.values().size());
      prefixes.values().forEach((int prefix) -> out.fixed32(prefix));
      out.varint(prefixes.truncated() ? 1 : 0);
    }

    @Override
    public Answer readAnswer(ByteReader in) {
      long successor = in.fixed64();
      boolean redirected = in.count() == 1;
      boolean ambiguous = in.count() == 1;
      int[] prefixes = new int[in.count()];
      Arrays.setAll(prefixes, i -> in.fixed32());
      return new Answer(
          key,
          successor,
          redirected,
          ambiguous,
          new EntityLog.Prefixes(IntList.of(prefixes), in.count() == 1));
    }
  }

  /** From this epoch on, a mention was in this entity. */
  public record Stay(long epoch, long entity) {}

  /**
   * The entities that a mention has been in, from the span's first epoch on, oldest first. It is
   * empty for an unknown or withdrawn id.
   */
  public record Stays(String id, NetChanges.Span span)
      implements ShardQuery.ByMentionId<List<Stay>> {
    @Override
    public Kind kind() {
      return Kind.MENTION_STAYS;
    }

    @Override
    public void writeTo(ByteWriter out) {
      span.writeTo(out.string(id));
    }

    static Stays readFrom(ByteReader in) {
      return new Stays(in.string(), NetChanges.Span.readFrom(in));
    }

    @Override
    public void answer(ShardLookup shard, ByteWriter out) {
      long handle = shard.handleOf(id);
      // Of an epoch's several passes, the first knows what the snapshot before it said.
      Map<Long, Long> entityBefore = new LinkedHashMap<>();
      MentionLog.scan(
          shard.rows(),
          new KeyRange(handle, handle),
          span.from(),
          span.to(),
          entry -> entityBefore.putIfAbsent(entry.epoch(), entry.was()));
      entityBefore.put(span.to() + 1, Assignment.entityOf(shard.assignment(handle)));
      out.varint(shard.isErased(handle) ? 1 : 0).varint(entityBefore.size());
      entityBefore.forEach((epoch, entity) -> out.fixed64(entity).varint(epoch));
    }

    @Override
    public List<Stay> readAnswer(ByteReader in) {
      if (in.count() == 1) {
        throw new MentionErasedException(id);
      }
      List<Stay> stays = new ArrayList<>();
      long began = span.from();
      long previous = EntityIds.NONE;
      for (int left = in.count(); left > 0; left--) {
        long entity = in.fixed64();
        if (entity != previous && entity != EntityIds.NONE) {
          stays.add(new Stay(began, entity));
        }
        previous = entity;
        began = in.varint();
      }
      return previous == EntityIds.NONE ? List.of() : stays;
    }
  }

  /**
   * One row of the {@link coref.query.index.ChangeHistory}, which is empty if there is none, and
   * whether another follows.
   */
  public record FeedRow(long key) implements ShardQuery<FeedRow.Answer> {
    public record Answer(byte[] row, boolean more) {}

    @Override
    public Kind kind() {
      return Kind.CHANGE_HISTORY;
    }

    @Override
    public void writeTo(ByteWriter out) {
      out.fixed64(key);
    }

    static FeedRow readFrom(ByteReader in) {
      return new FeedRow(in.fixed64());
    }

    @Override
    public void answer(ShardLookup shard, ByteWriter out) {
      byte[] row = shard.rows().get(IndexTables.HISTORY, key);
      boolean more = row != null && shard.rows().get(IndexTables.HISTORY, key + 1) != null;
      out.bytes(row == null ? new byte[0] : row).varint(more ? 1 : 0);
    }

    @Override
    public Answer readAnswer(ByteReader in) {
      return new Answer(in.bytes(), in.varint() == 1);
    }
  }

  /** An epoch's summary, unless it has expired or the epoch is the newest. */
  public record SummaryOfEpoch(long key) implements ShardQuery<Optional<EpochSummary>> {
    @Override
    public Kind kind() {
      return Kind.SUMMARY_OF_EPOCH;
    }

    @Override
    public void writeTo(ByteWriter out) {
      out.varint(key);
    }

    static SummaryOfEpoch readFrom(ByteReader in) {
      return new SummaryOfEpoch(in.varint());
    }

    @Override
    public void answer(ShardLookup shard, ByteWriter out) {
      writeSummary(EpochSummary.firstFrom(shard.rows(), key).filter(it -> it.epoch() == key), out);
    }

    @Override
    public Optional<EpochSummary> readAnswer(ByteReader in) {
      return readSummary(in);
    }
  }

  /** See {@link EpochSummary#nearest}. */
  public record SummaryAtTime(long micros, long newestEpoch)
      implements ShardQuery<Optional<EpochSummary>> {
    @Override
    public Kind kind() {
      return Kind.SUMMARY_AT_TIME;
    }

    @Override
    public long key() {
      return 0;
    }

    @Override
    public void writeTo(ByteWriter out) {
      out.signed(micros).varint(newestEpoch);
    }

    static SummaryAtTime readFrom(ByteReader in) {
      return new SummaryAtTime(in.signed(), in.varint());
    }

    @Override
    public void answer(ShardLookup shard, ByteWriter out) {
      writeSummary(EpochSummary.nearest(shard.rows(), micros, newestEpoch), out);
    }

    @Override
    public Optional<EpochSummary> readAnswer(ByteReader in) {
      return readSummary(in);
    }
  }

  private static void writeSummary(Optional<EpochSummary> summary, ByteWriter out) {
    out.varint(summary.isPresent() ? 1 : 0);
    summary.ifPresent(it -> out.varint(it.epoch()).bytes(it.toRow()));
  }

  private static Optional<EpochSummary> readSummary(ByteReader in) {
    return in.count() == 0
        ? Optional.empty()
        : Optional.of(EpochSummary.fromRow(in.varint(), in.bytes()));
  }
}
