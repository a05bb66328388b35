package coref.query.index;

import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.IdHistory;
import coref.inference.schema.IndexTables;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.Redirect;
import coref.inference.stages.ids.IdHistoryUpdates;
import coref.query.changelog.RedirectLog;
import coref.query.index.EntityChange.Kind;
import coref.store.changelog.ChangeLogState;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Records the entities that an epoch created, merged, split and erased, and the retired ids that it
 * redirected, at their home shard. It is written by the query index's stages, and takes about seven
 * bytes an entity, so it is kept for good.
 *
 * <p>A row is a run of {@link EntityChange}s of one kind. Its key is the shard's first, plus the
 * epoch, the kind and the row's number. The rows of {@link MentionErasures} lie above those of
 * entities. So a split leaves all of a shard's rows in its lower half.
 */
public final class ChangeHistory {

  public static final int ROW_BITS = 16;
  public static final int ROW_CHANGES = 512;

  /** An entity whose mentions went to more entities than this takes several changes in a row. */
  public static final int MAX_SHARES = 1000;

  /** A row ends with the change that reaches this. */
  private static final int ROW_BYTES = 16 << 10;

  /** Above an epoch's 28 bits, the two of an entity's kinds and the row's, and within a bucket. */
  private static final long MENTION_ROWS = 1L << 46;

  /** Above those, the rows of redirected ids. */
  private static final long REDIRECT_ROWS = MENTION_ROWS + MENTION_ROWS / 4;

  /** Above those, the rows of the {@link ChangeDirectory}. */
  static final long DIRECTORY_ROWS = MENTION_ROWS + MENTION_ROWS / 2;

  private static final Set<Kind> OF_LIVE_IDS = Set.of(Kind.CREATED, Kind.SPLIT, Kind.RESTORED);

  private static final Channel<EntityChange> OLDER_CHANGES =
      Channel.of(
          "older_changes",
          (change, out) -> change.writeTo(out.varint(change.epoch()).varint(change.kind().code())),
          in -> EntityChange.readFrom(in.varint(), EntityChange.KINDS.get(in.count()), in));

  /** Tells an entity where some of its mentions have gone. */
  static final Channel<EntityChange.Destination> FLOWS =
      Channel.of(
          "mention_flows",
          (to, out) -> out.key(to.entity()).varint(to.mentions()),
          in -> new EntityChange.Destination(in.key(), in.varint()));

  /** What a stage that makes an instance has to declare. */
  static final Channels CHANNELS = IdHistoryUpdates.CHANNELS.reads(FLOWS);

  private final Shard shard;
  private final MentionFlows flows = new MentionFlows();
  private final IdHistoryUpdates ids;
  private final Map<Long, Redirect> redirectedFrom = new TreeMap<>();
  private final long epoch;
  private final Map<Kind, List<EntityChange>> changes = new EnumMap<>(Kind.class);

  /** Writes every row again, as it is. */
  record RewriteHistoryStage() implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      Map<Long, byte[]> rows = new LinkedHashMap<>();
      shard.scan(IndexTables.HISTORY, (key, row) -> rows.put(key, row) == null);
      rows.forEach((key, row) -> shard.put(IndexTables.HISTORY, key, row));
    }
  }

  /** The changes of a shard's entities from before a split may lie on another shard. */
  record SendOlderChangesStage(Set<Integer> damaged) implements Stage {
    @Override
    public Channels channels() {
      return new Channels().sends(OLDER_CHANGES);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      forEachChange(
          shard,
          change -> {
            int home = shard.sharding().shardOf(change.entity());
            if (home != shard.index() && damaged.contains(home)) {
              exchange.send(OLDER_CHANGES, change.entity(), change);
            }
          });
    }
  }

  /** Makes each redirect that these shards lack, from those changes and then their own. */
  record RecoverRedirectsStage(Set<Integer> damaged) implements Stage {
    @Override
    public Channels channels() {
      return new Channels().reads(OLDER_CHANGES);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      if (!damaged.contains(shard.index())) {
        return;
      }
      List<EntityChange> older = new ArrayList<>();
      exchange.forEach(OLDER_CHANGES, (entity, change) -> older.add(change));
      older.sort(Comparator.comparingLong(EntityChange::epoch));
      Map<Long, EntityChange> retired = new TreeMap<>();
      older.forEach(change -> replay(change, shard, retired));
      forEachChange(shard, change -> replay(change, shard, retired));
      retired.values().removeIf(change -> OF_LIVE_IDS.contains(change.kind()));
      retired.forEach(
          (id, change) ->
              (change.into().isEmpty() || change.kind() == Kind.AMBIGUOUS
                      ? Redirect.NOWHERE
                      : Redirect.to(change.into().get(0).entity()))
                  .store(shard, id));
    }

    private static void replay(EntityChange change, Shard shard, Map<Long, EntityChange> last) {
      if (shard.sharding().shardOf(change.entity()) != shard.index()) {
        return;
      }
      if (shard.get(InferenceTables.REDIRECTS, change.entity()) == null) {
        // Of one epoch's merges, the first names the successor. A redirect overrules it.
        last.merge(
            change.entity(),
            change,
            (one, next) ->
                one.epoch() < next.epoch()
                        || (one.epoch() == next.epoch() && next.kind().list() == Kind.REDIRECTED)
                    ? next
                    : one);
      }
    }
  }

  /**
   * Shows the visitor the shard's changes of entities, the oldest first, and then its redirects.
   */
  private static void forEachChange(Shard shard, Consumer<EntityChange> visitor) {
    long first = shard.sharding().firstKey(shard.index());
    shard.scan(
        IndexTables.HISTORY,
        first,
        first + MENTION_ROWS - 1,
        (key, row) -> {
          long epochAndKind = (key - first) >> ROW_BITS;
          Kind kind = EntityChange.KINDS.get((int) (epochAndKind & 3));
          return visitRow(epochAndKind >> 2, kind, row, visitor);
        });
    shard.scan(
        IndexTables.HISTORY,
        first + REDIRECT_ROWS,
        first + DIRECTORY_ROWS - 1,
        (key, row) ->
            visitRow((key - first - REDIRECT_ROWS) >> ROW_BITS, Kind.REDIRECTED, row, visitor));
  }

  private static boolean visitRow(
      long epoch, Kind kind, byte[] row, Consumer<EntityChange> visitor) {
    for (ByteReader in = new ByteReader(row); in.hasMore(); ) {
      visitor.accept(EntityChange.readFrom(epoch, kind, in));
    }
    return true;
  }

  /** How many mentions went from which entity to which. */
  static final class MentionFlows {
    private final Long2ObjectMap<Long2LongMap> bySource = new Long2ObjectOpenHashMap<>();

    void add(long from, long to) {
      add(from, to, 1);
    }

    private void add(long from, long to, long mentions) {
      if (from != to) {
        bySource
            .computeIfAbsent(from, (long absent) -> new Long2LongRBTreeMap())
            .mergeLong(to, mentions, Long::sum);
      }
    }

    /** Tells the homes of the entities that they left. */
    void send(Exchange exchange) {
      bySource.forEach(
          (from, targets) ->
              targets.forEach(
                  (to, mentions) ->
                      exchange.send(FLOWS, from, new EntityChange.Destination(to, mentions))));
    }

    /** The successor's share first, and then the largest. */
    private List<EntityChange.Destination> from(long entity, long successor) {
      return bySource.get(entity).long2LongEntrySet().stream()
          .map(flow -> new EntityChange.Destination(flow.getLongKey(), flow.getLongValue()))
          .sorted(
              Comparator.comparing((EntityChange.Destination share) -> share.entity() != successor)
                  .thenComparingLong(share -> -share.mentions()))
          .toList();
    }
  }

  ChangeHistory(Shard shard, Exchange exchange, long epoch) {
    this.shard = shard;
    this.epoch = epoch;
    exchange.forEach(FLOWS, (from, to) -> flows.add(from, to.entity(), to.mentions()));
    ids = new IdHistoryUpdates(shard, exchange, epoch);
  }

  public static long keyOf(Sharding sharding, int shard, long epoch, Kind kind, int row) {
    long list =
        switch (kind.list()) {
          case MENTION_ERASED -> MENTION_ROWS + (epoch << ROW_BITS);
          case REDIRECTED -> REDIRECT_ROWS + (epoch << ROW_BITS);
          default -> (epoch << 2 | kind.code()) << ROW_BITS;
        };
    return sharding.firstKey(shard) + list + row;
  }

  /** Takes each entity of this shard whose mentions changed, with how many it had and has. */
  void record(long entity, long before, long now) {
    IdHistoryUpdates.Outcome outcome = ids.update(entity, before, now);
    if (outcome.before() == null) {
      add(new EntityChange(epoch, Kind.CREATED, entity, now, List.of()));
      return;
    }
    Redirect told = before == 0 ? outcome.before() : recordLosses(entity, before, now, outcome);
    if (before == 0 && now > 0) {
      List<EntityChange.Destination> itself = List.of(new EntityChange.Destination(entity, now));
      add(new EntityChange(epoch, Kind.RESTORED, entity, now, itself));
    } else if (!told.isLike(outcome.after())) {
      recordRedirect(entity, outcome.after(), outcome.history());
    }
    if (before == 0 && !outcome.before().isLike(outcome.after())) {
      redirectedFrom.put(entity, outcome.before());
    }
  }

  /** Returns where a follower takes the id to lead after these changes. */
  private Redirect recordLosses(
      long entity, long before, long now, IdHistoryUpdates.Outcome outcome) {
    if (!flows.bySource.containsKey(entity)) {
      if (now == 0) {
        add(new EntityChange(epoch, Kind.ERASED, entity, before, List.of()));
      }
      return now == 0 ? Redirect.NOWHERE : outcome.after();
    }
    List<EntityChange.Destination> into = flows.from(entity, outcome.after().successor());
    for (int from = 0; from < into.size(); from += MAX_SHARES) {
      List<EntityChange.Destination> some =
          into.subList(from, Math.min(into.size(), from + MAX_SHARES));
      add(new EntityChange(epoch, now == 0 ? Kind.MERGED : Kind.SPLIT, entity, sum(some), some));
    }
    return now == 0 ? Redirect.to(into.get(0).entity()) : outcome.after();
  }

  private void recordRedirect(long id, Redirect redirect, IdHistory history) {
    List<EntityChange.Destination> into =
        redirect.entities().stream()
            .map(entity -> new EntityChange.Destination(entity, history.named(entity)))
            .filter(share -> share.mentions() > 0)
            .toList();
    Kind kind = redirect.isAmbiguous() ? Kind.AMBIGUOUS : Kind.REDIRECTED;
    add(new EntityChange(epoch, kind, id, sum(into), into));
  }

  private static long sum(List<EntityChange.Destination> shares) {
    return shares.stream().mapToLong(EntityChange.Destination::mentions).sum();
  }

  private void add(EntityChange change) {
    changes.computeIfAbsent(change.kind().list(), kind -> new ArrayList<>()).add(change);
  }

  /** First records the ids that have kept their mentions, while earlier ones of theirs moved. */
  void save(Counters counters) {
    for (long id : ids.remaining()) {
      long size = new EntityProfile(shard, id).size();
      record(id, size, size);
    }
    RedirectLog log = new RedirectLog(shard, epoch);
    redirectedFrom.forEach(log::add);
    log.flush();
    changes.forEach((kind, all) -> counters.add(ChangeLogState.TOTAL + kind.label(), all.size()));
    changes.forEach(
        (kind, all) ->
            writeRows(shard, keyOf(shard.sharding(), shard.index(), epoch, kind, 0), all));
  }

  /** Writes changes of one kind to consecutive keys, from this one on. */
  static void writeRows(Shard shard, long key, List<EntityChange> all) {
    for (Iterator<EntityChange> left = all.iterator(); left.hasNext(); ) {
      ByteWriter row = new ByteWriter();
      for (int i = 0; i < ROW_CHANGES && row.size() < ROW_BYTES && left.hasNext(); i++) {
        left.next().writeTo(row);
      }
      shard.put(IndexTables.HISTORY, key++, row.toBytes());
    }
  }
}
