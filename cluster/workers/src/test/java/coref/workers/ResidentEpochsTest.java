package coref.workers;

import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.dataflow.Table;
import coref.distributor.EpochLoop;
import coref.inference.schema.IndexTables;
import coref.inference.schema.InferenceTables;
import coref.inference.stages.decisions.DecisionEvent;
import coref.model.Decision;
import coref.model.mentions.Mention;
import coref.query.changelog.EpochSummary;
import coref.store.Storage;
import coref.store.local.LocalStorage;
import coref.store.log.IngestLog;
import coref.store.log.LogEntry;
import coref.store.lsm.SegmentCache;
import coref.store.lsm.ShardView;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import coref.store.worker.EpochWorkers;
import coref.store.worker.MemoryBoundedWorkers;
import coref.store.worker.TaskEnvironment;
import coref.store.worker.ThreadPoolWorkers;
import coref.workers.protocol.ExchangeSettings;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The service's real stages, on workers that keep failing. This also shows that the stages pass the
 * class filter, give the same output when they are replayed, and need mail only where they say so.
 */
@Timeout(300)
class ResidentEpochsTest {
  /** So many that a small epoch leaves most of them without mail. */
  private static final int SHARDS = 12;

  private static final int PEOPLE = 400;

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everySnapshotHasTheRowsOfOneProcess(boolean relayedAndCompressed) throws Exception {
    long seed = Long.getLong("seed", 1);
    List<List<LogEntry>> cuts = cuts(new Random(seed));
    List<Map<String, Long>> expected =
        publish("alone", cuts, environment -> new ThreadPoolWorkers(environment, 1));

    SimulatedCluster cluster = new SimulatedCluster(seed, 6, SHARDS, folder);
    if (relayedAndCompressed) {
      cluster.settings = new ExchangeSettings(2, 2, 16 << 10, 128 << 10, 64 << 20);
    }
    Random random = new Random(seed);
    ResidentEngine engine = cluster.elect();
    EpochWorkers.Factory losingOne =
        (base, mentions) -> {
          cluster.network.pass(Duration.ofSeconds(10));
          SimulatedCluster.Node victim = cluster.nodes.get(random.nextInt(6));
          cluster.network.afterCalls(
              random.nextInt(300), () -> victim.exit(SimulatedCluster.KILLED));
          return engine.begin(base, mentions);
        };
    List<Map<String, Long>> actual =
        publish(
            "resident",
            cuts,
            environment -> {
              cluster.environment = environment;
              return losingOne;
            });

    assertThat(actual).isEqualTo(expected);
    assertThat(expected.get(cuts.size() - 1).get("score")).isPositive();
    assertThat(expected.get(cuts.size() - 1)).containsKey(IndexTables.EPOCH_SUMMARIES.name());
    assertThat(cluster.nodes.stream().mapToInt(node -> node.exits).sum()).isGreaterThan(3);
  }

  /** With a million to a core, every light pass overflows, and is run again as an ordinary one. */
  @ParameterizedTest
  @ValueSource(ints = {6, 1_000_000})
  void aSmallEpochsTasksAreLightAndChangeNoRow(int tasksPerCore) throws Exception {
    List<List<LogEntry>> cuts = cuts(new Random(2));
    SimulatedCluster cluster = new SimulatedCluster(2, 3, SHARDS, folder);
    List<Boolean> lightWrites = new ArrayList<>();
    cluster.beforeTask =
        (node, task) -> {
          if (task.shard() == 0 && task.stage().waitsForStorage()) {
            lightWrites.add(task.stage().isLight());
          }
        };
    ResidentEngine engine = cluster.elect();
    EpochWorkers.Factory workers =
        new EpochWorkers.Factory() {
          @Override
          public EpochWorkers begin(Manifest base, long mentions) {
            return engine.begin(base, mentions);
          }

          @Override
          public int lightTasksPerCore() {
            return tasksPerCore;
          }
        };

    List<Map<String, Long>> actual =
        publish(
            "resident",
            cuts,
            environment -> {
              cluster.environment = environment;
              return workers;
            });

    assertThat(actual)
        .isEqualTo(publish("alone", cuts, environment -> new ThreadPoolWorkers(environment, 1)));
    assertThat(lightWrites.subList(0, 3))
        .containsExactly(false, tasksPerCore == 6, tasksPerCore == 6);
  }

  @Test
  void aNodesLightTasksRunSideBySide() {
    SimulatedCluster cluster = new SimulatedCluster(1, 3, SHARDS, folder);
    Duration task = Duration.ofMillis(200);
    cluster.nodes.forEach(node -> node.taskNanos = task.toNanos());
    try (EpochWorkers workers = cluster.begin(cluster.elect())) {
      workers.run(new CountKeyParts());
      MemoryBoundedWorkers.light(workers, 1 << 20, 6).run(new CountKeyParts());

      assertThat(workers.reports().get(0).millis()).isGreaterThanOrEqualTo(4 * task.toMillis());
      assertThat(workers.reports().get(1).millis()).isLessThan(2 * task.toMillis());
    }
  }

  /** A new service of so many shards would spread each name over two keys. */
  @Test
  void tasksKeepTheKeyPartsFromBeforeASplit() {
    Manifest split = Manifest.empty(Sharding.SHARDS_PER_KEY_PART, 0).split();
    SimulatedCluster cluster = new SimulatedCluster(1, 3, Sharding.SHARDS_PER_KEY_PART, folder);
    try (EpochWorkers workers = cluster.elect().begin(split, 0)) {
      assertThat(workers.sharding().keyParts()).isEqualTo(1);
      assertThat(workers.run(new CountKeyParts()).get("parts"))
          .isEqualTo(split.sharding().shards());
    }
  }

  private record CountKeyParts() implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      counters.add("parts", shard.sharding().keyParts());
    }
  }

  /** A load, days, single mentions, and decisions. */
  static List<List<LogEntry>> cuts(Random random) {
    List<List<LogEntry>> cuts = new ArrayList<>();
    int ids = 0;
    for (int size : new int[] {1500, 1, 200, 2, 0, 100, 0, 1}) {
      List<Mention> mentions = new ArrayList<>();
      for (int i = 0; i < size; i++) {
        mentions.add(mention("m" + ids++, random));
      }
      cuts.add(size > 0 ? LogEntry.of(mentions) : decisions(random));
    }
    return cuts;
  }

  static List<LogEntry> decisions(Random random) {
    List<LogEntry> entries = new ArrayList<>();
    for (Decision.Kind kind : List.of(Decision.Kind.SAME, Decision.Kind.DIFFERENT)) {
      int first = random.nextInt(1000);
      Decision decision = new Decision(kind, "m" + first, "m" + (first + 1));
      entries.add(LogEntry.of(new DecisionEvent(decision, false, DecisionEvent.Attribution.NONE)));
    }
    return entries;
  }

  /** Each shows only some of its person's traits, so that later ones join earlier entities. */
  static Mention mention(String id, Random random) {
    int person = random.nextInt(PEOPLE);
    Map<String, String> attrs =
        new HashMap<>(
            Map.of(
                "email", word(person) + "@example.org",
                "birth_date", (1900 + person % 97) + "-04-" + (10 + person % 17),
                "phone", "+44 20 7946 " + (1000 + person)));
    List.of("email", "birth_date", "phone")
        .forEach(key -> attrs.compute(key, (any, value) -> random.nextBoolean() ? value : null));
    String family = word(random.nextInt(5) == 0 ? person + PEOPLE : person % 150);
    return new Mention(
        id, null, Mention.Type.PERSON, word(-person % 40 - 1) + " " + family, attrs, null);
  }

  private static String word(int number) {
    StringBuilder word = new StringBuilder();
    new Random(number * 7919L).ints(7, 'a', 'z' + 1).forEach(word::appendCodePoint);
    return word.toString();
  }

  /** Runs an epoch for each cut, and returns the snapshots' digests. */
  private List<Map<String, Long>> publish(
      String name,
      List<List<LogEntry>> cuts,
      Function<TaskEnvironment, EpochWorkers.Factory> workers)
      throws Exception {
    List<Map<String, Long>> digests = new ArrayList<>();
    try (Storage storage = LocalStorage.open(folder.resolve(name), SHARDS);
        SegmentCache segments =
            new SegmentCache(folder.resolve(name).resolve("segments"), storage.blobs())) {
      TaskEnvironment environment = new TaskEnvironment(storage, segments);
      AtomicReference<EpochLoop> loop = new AtomicReference<>();
      IngestLog.Appender log = storage.log().appender();
      Runnable next =
          () -> {
            if (digests.size() == cuts.size()) {
              loop.get().close();
            } else {
              cuts.get(digests.size()).forEach(it -> log.append(it).join());
            }
          };
      loop.set(
          new EpochLoop(
              environment,
              workers.apply(environment),
              snapshot -> {
                assertThat(loop.get().status().failuresInARow()).isZero();
                digests.add(digestOf(snapshot, segments));
                if (digests.size() == cuts.size() / 2) {
                  storage.pointer().requests().requestShards(2 * SHARDS);
                }
                next.run();
              },
              EpochLoop.Settings.DEFAULT));
      next.run();
      loop.get().run();
    }
    return digests;
  }

  /** The score, and a hash of each table. */
  static Map<String, Long> digestOf(Manifest snapshot, SegmentCache segments) throws IOException {
    Map<String, Long> digest = new TreeMap<>(Map.of("score", snapshot.resolution().score()));
    for (List<Segment> stack : snapshot.segments()) {
      try (ShardView shard = segments.open(stack)) {
        for (Table table : tables(InferenceTables.of(snapshot.resolution().generation()))) {
          shard.scan(
              table,
              (key, row) -> {
                byte[] compared =
                    table == IndexTables.EPOCH_SUMMARIES ? withoutTime(key, row) : row;
                digest.merge(table.name(), key * (Arrays.hashCode(compared) | 1), Long::sum);
                return true;
              });
        }
      }
    }
    return digest;
  }

  private static byte[] withoutTime(long epoch, byte[] summary) {
    return new EpochSummary(epoch, 0, 0, EpochSummary.fromRow(epoch, summary).totals()).toRow();
  }

  private static List<Table> tables(InferenceTables live) {
    List<Table> tables =
        new ArrayList<>(List.of(live.assignments(), live.entities(), live.pages(), live.keys()));
    for (Class<?> schema : List.of(InferenceTables.class, IndexTables.class)) {
      for (Field field : schema.getFields()) {
        try {
          if (field.get(null) instanceof Table table && table.kind() != Table.Kind.SCRATCH) {
            tables.add(table);
          }
        } catch (IllegalAccessException e) {
          throw new LinkageError(field.getName(), e);
        }
      }
    }
    return tables;
  }
}
