package coref.query.changelog;

import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.Counters;
import coref.dataflow.InMemoryWorkers;
import coref.dataflow.KeyRange;
import coref.dataflow.Table;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityIds;
import coref.inference.schema.IndexTables;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MentionChange;
import coref.inference.schema.ShardLookup;
import coref.store.changelog.ChangeLogState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The log's rows, in cases that a small service does not reach. */
final class ChangeLogTest {
  private static final long DAY = Duration.ofDays(1).toMillis();
  private static final InferenceTables TABLES = InferenceTables.of(0);

  private final long seed = System.nanoTime();
  private final Random random = new Random(seed);
  private final InMemoryWorkers workers = new InMemoryWorkers(1, 1);
  private final Map<Long, Long> entityOf = new TreeMap<>();

  @AfterEach
  void stop() {
    workers.close();
  }

  /** The buckets are the first and the last, and have more rows than a scan steps over. */
  @Test
  void crowdedBucketsAndSeveralPassesGiveTheNetChanges() {
    List<Map<Long, Long>> snapshots = new ArrayList<>(List.of(Map.of()));
    for (int epoch = 1; epoch <= 400; epoch++) {
      for (int pass = 0; pass < 2; pass++) {
        Map<Long, Long> moves = new TreeMap<>();
        for (int i = 0; i < 4; i++) {
          long handle =
              random.nextBoolean() ? random.nextInt(300) : Long.MAX_VALUE - random.nextInt(9);
          moves.put(handle, (long) random.nextInt(3));
        }
        runPass(epoch, moves);
      }
      snapshots.add(new TreeMap<>(entityOf));
    }
    for (int i = 0; i < 200; i++) {
      int from = 1 + random.nextInt(400);
      int to = from + random.nextInt(401 - from);
      List<NetChange> expected = new ArrayList<>();
      snapshots
          .get(to)
          .forEach(
              (handle, entity) ->
                  expected.add(
                      new NetChange(
                          handle,
                          snapshots.get(from).getOrDefault(handle, EntityIds.NONE),
                          entity,
                          false)));
      expected.removeIf(change -> change.was() == change.entity());
      List<NetChange> found = new ArrayList<>();
      for (long first = 0; first >= 0; ) {
        NetChanges net =
            NetChanges.of(
                lookup(),
                new KeyRange(first, Long.MAX_VALUE),
                KeyRange.ALL,
                new NetChanges.Span(from, to, 400),
                20);
        net.iterator().forEachRemaining(found::add);
        first = net.lastWanted() + 1;
      }
      assertThat(found).as("seed %d", seed).isEqualTo(expected);
    }
  }

  @Test
  void aHugeEntityLogsOnlySomeOfItsMentionsAndSaysSo() {
    long huge = 1L << 29;
    long other = 2L << 29;
    Map<Long, Long> moves = new TreeMap<>();
    for (long i = 0; i < 6000; i++) {
      moves.put(i << 40, i < 1000 ? other : huge);
    }
    runPass(2, moves);

    assertThat(EntityLog.read(workers.rows(0), huge, 1, 2).truncated()).isTrue();
    assertThat(EntityLog.read(workers.rows(0), other, 1, 2).truncated()).isFalse();
    assertThat(EntityLog.read(workers.rows(0), other, 1, 2).values().size()).isEqualTo(1000);
    assertThat(workers.rows(0).get(IndexTables.ENTITY_LOG, 2)).hasSize(6 * 2001);
  }

  @Test
  void thirtyDaysAreKeptAndOlderRowsAreDeleted() {
    ChangeLogState state = ChangeLogState.beginningAfter(0);
    int epochsPerDay = 3;
    for (long epoch = 1; epoch <= 40 * epochsPerDay; epoch++) {
      runPass(epoch, Map.of(epoch, 7L));
      Counters counters = workers.run(new TrimChangeLogStage(null, state.firstEpochToKeep()));
      state = state.after(epoch, counters, false, epoch * DAY / epochsPerDay);

      assertThat(state.since())
          .isBetween(epoch - 32 * epochsPerDay, Math.max(0, epoch - 30 * epochsPerDay));
      for (Table table : List.of(IndexTables.MENTION_LOG, IndexTables.ENTITY_LOG)) {
        List<Long> epochs = new ArrayList<>();
        workers.rows(0).scan(table, (key, row) -> epochs.add(key));
        assertThat(epochs.get(0)).isBetween(state.since() - epochsPerDay, state.since() + 1);
      }
    }
    long afterJump = state.after(121, new Counters(), false, 400 * DAY).since();
    assertThat(afterJump).isEqualTo(state.since() + epochsPerDay);
  }

  private void runPass(long epoch, Map<Long, Long> moves) {
    workers.run(
        (shard, exchange, counters) ->
            moves.forEach(
                (handle, entity) -> {
                  Assignment before = new ShardLookup(shard, TABLES).assignment(handle);
                  shard.put(
                      InferenceTables.CHANGES, handle, new MentionChange(before, null).toRow());
                  shard.put(
                      TABLES.assignments(), handle, new Assignment(entity, EntityIds.NONE).toRow());
                }));
    workers.run(new LogMentionsStage(0, epoch, false, true));
    workers.run(new EntityLog.LogEntitiesStage(epoch, false));
    workers.endEpoch();
    entityOf.putAll(moves);
  }

  private ShardLookup lookup() {
    return new ShardLookup(workers.rows(0), TABLES);
  }
}
