package coref.distributor.rebuild;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.KeyRange;
import coref.dataflow.RowReader;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.distributor.rebuild.OlderRecords.OlderSnapshot;
import coref.inference.schema.Assignment;
import coref.inference.schema.BucketLog;
import coref.inference.schema.EntityIds;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MentionLog;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.decisions.DecisionEvent;
import coref.inference.stages.decisions.MentionConstraints;
import coref.model.Decision;
import coref.model.factors.Bindings;
import coref.store.compaction.SurvivingRows;
import coref.store.snapshot.Segment;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/**
 * Binds the mentions of the lost files to the decisions on entities again, where a retained or
 * backed-up snapshot is the one that the analyst saw, or has logged the moves since. The repair of
 * the record must follow, which drops the bindings of revoked decisions.
 *
 * @param older as {@link OlderRecords#snapshots} gives them
 */
record RebindFromSnapshotsStage(
    RewriteRecordStage rewritten, Map<Long, List<OlderSnapshot>> older, List<Side> sides)
    implements Stage {

  /** The mentions that the entity had in the epoch get the end, or the other end if set apart. */
  record Side(long epoch, long entity, long end, Set<String> apart) implements Serializable {}

  /** Those of the decisions whose entities one of the older snapshots knows. */
  static List<Side> sidesOf(
      Collection<DecisionEvent> events, Map<Long, List<OlderSnapshot>> older) {
    List<OlderSnapshot> snapshots = older.values().stream().flatMap(List::stream).toList();
    List<Side> sides = new ArrayList<>();
    for (DecisionEvent event : events) {
      Decision decision = event.decision();
      boolean isComplete =
          decision.kind() == Decision.Kind.SAME
              || decision.second().equals(Decision.digestOf(event.apart()));
      boolean isKnown = snapshots.stream().anyMatch(it -> it.knowsEntitiesOf(decision.epoch()));
      if (isKnown && isComplete && !event.listsMentions()) {
        long end = decision.number();
        for (String entity : decision.entities()) {
          sides.add(
              new Side(decision.epoch(), EntityIds.parse(entity), end, Set.copyOf(event.apart())));
          end = Bindings.secondSide(end);
        }
      }
    }
    return sides;
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    if (!rewritten.records().containsKey(shard.index())) {
      return;
    }
    try (SurvivingRows rows = rewritten.open(shard.index())) {
      for (Segment lost : rewritten.records().get(shard.index())) {
        List<OlderSnapshot> snapshots = older.getOrDefault(lost.blob(), List.of());
        for (int i = 0; i < snapshots.size(); i++) {
          List<OlderSnapshot> newer = snapshots.subList(0, i);
          OlderSnapshot snapshot = snapshots.get(i);
          // An older one need not have the segments of the keys that a newer one gave.
          LongPredicate isWanted =
              handle ->
                  snapshot.isIntactAt(handle)
                      && newer.stream().noneMatch(it -> it.isIntactAt(handle));
          endsIn(snapshot, lost, isWanted, rows, shard)
              .forEach((handle, ends) -> bind(handle, ends, shard));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** By handle, for the wanted mentions in the lost segment's range. */
  private Long2ObjectMap<LongList> endsIn(
      OlderSnapshot snapshot, Segment lost, LongPredicate isWanted, SurvivingRows rows, Shard shard)
      throws IOException {
    List<Side> known = sides.stream().filter(it -> snapshot.knowsEntitiesOf(it.epoch)).toList();
    Long2ObjectMap<LongList> ends = new Long2ObjectOpenHashMap<>();
    if (known.isEmpty()) {
      return ends;
    }
    Map<Long, List<Side>> byEntity = known.stream().collect(Collectors.groupingBy(Side::entity));
    long since = known.stream().mapToLong(Side::epoch).min().orElseThrow();
    Moves moves = new Moves(snapshot, rows.rowsIn(snapshot.intact()), since);
    var assignments = InferenceTables.of(snapshot.generation()).assignments();
    shard.scan(
        InferenceTables.MENTIONS,
        (handle, body) -> {
          if (lost.firstKey() <= handle && handle <= lost.lastKey() && isWanted.test(handle)) {
            Assignment then =
                Assignment.fromRow(rows.rowIn(snapshot.intact(), assignments, handle));
            for (Stay stay : moves.staysOf(handle, Assignment.entityOf(then))) {
              for (Side side : byEntity.getOrDefault(stay.entity, List.of())) {
                if (stay.from <= side.epoch && side.epoch < stay.until) {
                  boolean isApart = side.apart.contains(ShardLookup.idOf(body));
                  ends.computeIfAbsent(handle, absent -> new LongArrayList())
                      .add(isApart ? Bindings.otherSide(side.end) : side.end);
                }
              }
            }
          }
          return true;
        });
    return ends;
  }

  /** A mention was in the entity from one epoch until before another. */
  private record Stay(long entity, long from, long until) {}

  /** A snapshot's log of mentions after an epoch. It holds one bucket at a time. */
  private static final class Moves {
    private final OlderSnapshot snapshot;
    private final RowReader rows;
    private final long since;
    private final Long2ObjectMap<List<MentionLog.Entry>> byHandle = new Long2ObjectOpenHashMap<>();
    private long bucket = -1;
    private boolean isIntact;

    Moves(OlderSnapshot snapshot, RowReader rows, long since) {
      this.snapshot = snapshot;
      this.rows = rows;
      this.since = since;
    }

    /** Takes the entity that the snapshot has the mention in. */
    List<Stay> staysOf(long handle, long entity) {
      if (bucket != BucketLog.bucketOf(handle)) {
        read(BucketLog.bucketOf(handle));
      }
      List<Stay> stays = new ArrayList<>();
      long from = isIntact ? since : snapshot.epoch();
      for (MentionLog.Entry entry : byHandle.getOrDefault(handle, List.of())) {
        stays.add(new Stay(entry.was(), from, entry.epoch()));
        from = entry.epoch();
      }
      stays.add(new Stay(entity, from, Long.MAX_VALUE));
      return stays;
    }

    private void read(long next) {
      bucket = next;
      byHandle.clear();
      isIntact = snapshot.isIntactIn(bucket, bucket + snapshot.epoch());
      if (isIntact) {
        MentionLog.scan(
            rows,
            new KeyRange(bucket, bucket + BucketLog.WITHIN_BUCKET),
            since,
            snapshot.epoch(),
            entry ->
                byHandle.computeIfAbsent(entry.handle(), absent -> new ArrayList<>()).add(entry));
      }
    }
  }

  private static void bind(long handle, LongList ends, Shard shard) {
    LongSet all = new LongLinkedOpenHashSet(MentionConstraints.bindings(shard, handle));
    all.addAll(ends);
    MentionConstraints.putBindings(shard, handle, all.toLongArray());
  }
}
