package coref.distributor.rebuild;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.distributor.rebuild.OlderRecords.OlderSnapshot;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityIds;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.decisions.DecisionEvent;
import coref.inference.stages.decisions.MentionConstraints;
import coref.model.Decision;
import coref.model.factors.Bindings;
import coref.store.compaction.SurvivingRows;
import coref.store.snapshot.Segment;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Binds the mentions of the lost files to the decisions on entities again, where a retained or
 * backed-up snapshot is the one that the analyst saw. No other says what those entities had. The
 * repair of the record must follow, which drops the bindings of revoked decisions.
 *
 * @param older as {@link OlderRecords#snapshots} gives them
 */
record RebindFromSnapshotsStage(
    RewriteRecordStage rewritten, Map<Long, List<OlderSnapshot>> older, List<Side> sides)
    implements Stage {

  /** The mentions that the entity had in the epoch get the end, or the other end if set apart. */
  record Side(long epoch, long entity, long end, Set<String> apart) implements Serializable {}

  /** Those of the decisions that were made on one of the older snapshots. */
  static List<Side> sidesOf(
      Collection<DecisionEvent> events, Map<Long, List<OlderSnapshot>> older) {
    Set<Long> epochs =
        older.values().stream()
            .flatMap(List::stream)
            .map(OlderSnapshot::epoch)
            .collect(Collectors.toSet());
    List<Side> sides = new ArrayList<>();
    for (DecisionEvent event : events) {
      Decision decision = event.decision();
      boolean isComplete =
          decision.kind() == Decision.Kind.SAME
              || decision.second().equals(Decision.digestOf(event.apart()));
      if (epochs.contains(decision.epoch()) && isComplete && !event.listsMentions()) {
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
        for (OlderSnapshot snapshot : older.getOrDefault(lost.blob(), List.of())) {
          endsIn(snapshot, lost, rows, shard).forEach((handle, ends) -> bind(handle, ends, shard));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** By handle, for the mentions in the lost segment's range. */
  private Long2ObjectMap<long[]> endsIn(
      OlderSnapshot snapshot, Segment lost, SurvivingRows rows, Shard shard) {
    Map<Long, List<Side>> byEntity =
        sides.stream()
            .filter(side -> side.epoch == snapshot.epoch())
            .collect(Collectors.groupingBy(Side::entity));
    Long2ObjectMap<long[]> ends = new Long2ObjectOpenHashMap<>();
    if (byEntity.isEmpty()) {
      return ends;
    }
    var assignments = InferenceTables.of(snapshot.generation()).assignments();
    shard.scan(
        InferenceTables.MENTIONS,
        (handle, body) -> {
          if (lost.firstKey() <= handle
              && handle <= lost.lastKey()
              && snapshot.isIntactAt(handle)) {
            Assignment then =
                Assignment.fromRow(rows.rowIn(snapshot.intact(), assignments, handle));
            List<Side> found = byEntity.get(Assignment.entityOf(then));
            if (found != null) {
              String id = ShardLookup.idOf(body);
              ends.put(
                  handle,
                  found.stream()
                      .mapToLong(it -> it.apart.contains(id) ? Bindings.otherSide(it.end) : it.end)
                      .toArray());
            }
          }
          return true;
        });
    return ends;
  }

  private static void bind(long handle, long[] ends, Shard shard) {
    LongSet all = new LongLinkedOpenHashSet(MentionConstraints.bindings(shard, handle));
    all.addAll(new LongLinkedOpenHashSet(ends));
    MentionConstraints.putBindings(shard, handle, all.toLongArray());
  }
}
