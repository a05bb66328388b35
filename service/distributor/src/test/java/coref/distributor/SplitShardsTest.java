package coref.distributor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.Counters;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.dataflow.Table;
import coref.inference.schema.IndexTables;
import coref.store.TestSeeds;
import coref.store.compaction.CompactionLimits;
import coref.store.lsm.ShardView;
import coref.store.snapshot.Manifest;
import coref.store.worker.EpochWorkers;
import coref.store.worker.WriteSegmentsStage;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows through splits and compaction, with tiny files. */
final class SplitShardsTest {
  private static final List<Table> TABLES =
      List.of(IndexTables.PROFILES, IndexTables.POSTING_HEADS);
  private static final CompactionLimits LIMITS = new CompactionLimits(2000, 6000, 3, 0.3);

  @TempDir Path folder;
  private final Random random = TestSeeds.random();
  private final Map<Table, TreeMap<Long, String>> expected = new HashMap<>();

  /** Three shards have odd numbers of buckets, and so halves of unequal size. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void theRowsAgreeWithATreeMap(int shards) throws IOException {
    TABLES.forEach(table -> expected.put(table, new TreeMap<>()));
    try (LocalTestEnvironment local = new LocalTestEnvironment(folder, shards)) {
      Manifest snapshot = Manifest.empty(shards, 0);
      for (int epoch = 1; epoch <= 24; epoch++) {
        try (EpochWorkers workers = local.workers.begin(snapshot, 0)) {
          workers.run(change(TABLES.get(0), /* clear= */ false));
          workers.run(change(TABLES.get(1), epoch % 6 == 0));
          Counters written = workers.run(new WriteSegmentsStage(epoch, LIMITS));
          snapshot = snapshot.withSegments(WriteSegmentsStage.stacks(written, snapshot.segments()));
        }
        if (epoch == 6 || epoch == 12) {
          snapshot = Manifest.fromBytes(snapshot.split().toBytes());
        }
        for (Table table : TABLES) {
          assertThat(rows(local, snapshot, table))
              .isEqualTo(List.copyOf(expected.get(table).entrySet()));
        }
      }
      assertThat(snapshot.sharding().shards()).isEqualTo(4 * shards);
    }
  }

  /** Adds, replaces and deletes some rows. */
  private Stage change(Table table, boolean clear) {
    TreeMap<Long, String> rows = expected.get(table);
    if (clear) {
      rows.clear();
    }
    Map<Long, String> writes = new HashMap<>();
    for (int left = random.nextInt(random.nextBoolean() ? 1500 : 50); left > 0; left--) {
      long fresh = Sharding.key(random.nextLong());
      long key =
          random.nextBoolean() ? fresh : Objects.requireNonNullElse(rows.ceilingKey(fresh), fresh);
      String row = random.nextInt(4) == 0 ? null : new BigInteger(200, random).toString(36);
      writes.put(key, row);
      rows.compute(key, (same, old) -> row);
    }
    return (shard, exchange, counters) -> {
      if (clear) {
        shard.clear(table);
      }
      writes.keySet().stream()
          .filter(key -> shard.sharding().shardOf(key) == shard.index())
          .forEach(
              key -> {
                String row = writes.get(key);
                if (row == null) {
                  shard.delete(table, key);
                } else {
                  shard.put(table, key, row.getBytes(UTF_8));
                }
              });
    };
  }

  private static List<Map.Entry<Long, String>> rows(
      LocalTestEnvironment local, Manifest snapshot, Table table) throws IOException {
    List<Map.Entry<Long, String>> found = new ArrayList<>();
    for (int shard = 0; shard < snapshot.sharding().shards(); shard++) {
      try (ShardView view = local.environment.segments().open(snapshot, shard)) {
        view.scan(table, (key, row) -> found.add(Map.entry(key, new String(row, UTF_8))));
      }
    }
    return found;
  }
}
