package coref.workers;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.Table;
import coref.dataflow.Workers;
import coref.distributor.EpochLoop;
import coref.inference.schema.IndexTables;
import coref.inference.schema.InferenceTables;
import coref.store.BlobStore;
import coref.store.Storage;
import coref.store.compaction.CompactionLimits;
import coref.store.local.LocalStorage;
import coref.store.log.IngestLog;
import coref.store.log.LogEntry;
import coref.store.lsm.SegmentCache;
import coref.store.lsm.ShardView;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import coref.store.worker.EarlySegments;
import coref.store.worker.EarlyWritingWorkers;
import coref.store.worker.EpochWorkers;
import coref.store.worker.TaskEnvironment;
import coref.store.worker.ThreadPoolWorkers;
import coref.store.worker.WriteSegmentsStage;
import coref.workers.SimulatedCluster.DistributorDied;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Segments that nodes write while they wait for the last of them, which here is always one. */
@Timeout(300)
class EarlySegmentsTest {
  private static final int SHARDS = 3;
  private static final int WAITING_SHARDS = 2;
  private static final int LOAD = 5000;
  private static final int DAY = 3200;
  private static final Table KEYS = InferenceTables.of(0).keys();
  private static final EpochLoop.Settings SETTINGS =
      new EpochLoop.Settings(Duration.ofMinutes(10), Duration.ofMillis(10), Duration.ofMillis(1));

  @TempDir Path folder;
  private final List<AutoCloseable> opened = new ArrayList<>();

  @AfterEach
  void close() throws Exception {
    for (AutoCloseable one : opened) {
      one.close();
    }
  }

  @Test
  void aDaysTablesOfTheSearchAreStoredBeforeItsLastStageAndOnlyOnce() throws Exception {
    Service service = new Service().withDay();
    Set<Long> before = service.blobs();

    Manifest day = service.lead();

    assertThat(service.earlyWrites).isGreaterThanOrEqualTo(WAITING_SHARDS);
    assertThat(generationOf(day.segments().subList(0, WAITING_SHARDS)))
        .isSubsetOf(service.beforeLastStage);
    Set<Long> added = service.blobs();
    added.removeAll(before);
    assertThat(added).isSubsetOf(blobsOf(day.segments()));
    assertThat(service.rowsOf(day)).isEqualTo(rowsInOneProcess());
  }

  @Test
  void aSuccessorPublishesNoneOfThemAndRepeatsNoTaskForThem() throws Exception {
    Service undisturbed = new Service().withDay();
    Map<String, Long> expected = undisturbed.rowsOf(undisturbed.lead());
    Service service = new Service().withDay();
    Set<Long> before = service.blobs();
    service.diesAtEarlyWrite = WAITING_SHARDS;

    assertThat(service.lead().epoch()).isOne();
    Set<Long> unpublished = service.blobs();
    unpublished.removeAll(before);
    Manifest day = service.lead();

    assertThat(unpublished).isNotEmpty().doesNotContainAnyElementsOf(blobsOf(day.segments()));
    assertThat(service.rowsOf(day)).isEqualTo(expected);
    assertThat(service.tasks).isEqualTo(undisturbed.tasks);
  }

  @Test
  void aLaterChangeToAnotherFamilyLeavesThemGood() throws Exception {
    Service service = new Service();

    var stacks = service.write(new Put(IndexTables.PROFILES, 2), CompactionLimits.DEFAULT);

    assertThat(generationOf(stacks.subList(0, WAITING_SHARDS))).isSubsetOf(service.beforeLastStage);
    assertThat(service.keysRow(stacks.get(0))).containsExactly(1);
  }

  @Test
  void aLaterChangeToTheFamilyHasItWrittenAgain() throws Exception {
    Service service = new Service();

    var stacks = service.write(new Put(KEYS, 2), CompactionLimits.DEFAULT);

    assertThat(service.beforeLastStage)
        .isNotEmpty()
        .doesNotContainAnyElementsOf(generationOf(stacks.subList(0, WAITING_SHARDS)));
    assertThat(service.keysRow(stacks.get(0))).containsExactly(2);
  }

  @Test
  void soDoOtherLimits() throws Exception {
    Service service = new Service();

    var stacks = service.write(new Put(IndexTables.PROFILES, 2), CompactionLimits.DEFAULT.forDay());

    assertThat(service.beforeLastStage).isNotEmpty().doesNotContainAnyElementsOf(blobsOf(stacks));
  }

  @Test
  void writesThatHaveSpilledWaitForTheLastStage() throws Exception {
    Service service = new Service();
    for (SimulatedCluster.Node node : service.cluster.nodes) {
      node.heapBytes = 0;
      node.start();
    }

    var stacks = service.write(new Put(IndexTables.PROFILES, 2), CompactionLimits.DEFAULT);

    assertThat(service.beforeLastStage).isEmpty();
    assertThat(service.keysRow(stacks.get(0))).containsExactly(1);
  }

  private record Put(Table table, int value) implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      shard.put(table, shard.sharding().firstKey(shard.index()), new byte[] {(byte) value});
    }
  }

  private Map<String, Long> rowsInOneProcess() throws Exception {
    Service alone = new Service().withDay();
    try (ThreadPoolWorkers workers = new ThreadPoolWorkers(alone.cluster.environment, 1)) {
      alone.runOneEpoch(workers);
    }
    return alone.rowsOf(alone.storage.pointer().latest());
  }

  private static Set<Long> blobsOf(List<List<Segment>> stacks) {
    return stacks.stream().flatMap(List::stream).map(Segment::blob).collect(toSet());
  }

  private static Set<Long> generationOf(List<List<Segment>> stacks) {
    return stacks.stream()
        .flatMap(List::stream)
        .filter(segment -> segment.family().isGeneration())
        .map(Segment::blob)
        .collect(toSet());
  }

  private final class Service {
    final Storage storage;
    final SegmentCache segments;
    final SimulatedCluster cluster;
    Set<Long> beforeLastStage;
    int tasks;
    int earlyWrites;
    int diesAtEarlyWrite = -1;

    Service() throws IOException {
      Path home = folder.resolve("service" + opened.size());
      storage = LocalStorage.open(home, SHARDS);
      segments = new SegmentCache(home.resolve("segments"), storage.blobs());
      opened.addAll(List.of(segments, storage));
      cluster = new SimulatedCluster(1, SHARDS, SHARDS, home);
      cluster.environment = new TaskEnvironment(storage, segments);
      cluster.nodes.forEach(node -> node.taskNanos = Duration.ofMillis(1).toNanos());
      cluster.nodes.get(WAITING_SHARDS).taskNanos = Duration.ofMillis(20).toNanos();
      cluster.beforeTask = (node, task) -> count(task.stage());
    }

    private void count(Stage stage) {
      if (EarlySegments.areWrittenBy(stage)) {
        if (++earlyWrites == diesAtEarlyWrite) {
          cluster.network.after(Duration.ZERO, cluster::killDistributor);
        }
      } else if (!stage.waitsForStorage()) {
        tasks++;
      } else if (beforeLastStage == null) {
        beforeLastStage = blobs();
      }
    }

    Service withDay() throws Exception {
      append(0, LOAD);
      var unused = lead();
      append(LOAD, DAY);
      beforeLastStage = null;
      tasks = 0;
      return this;
    }

    private void append(int first, int count) throws IOException {
      Random random = new Random(first);
      try (IngestLog.Appender log = storage.log().appender()) {
        LogEntry.of(
                IntStream.range(first, first + count)
                    .mapToObj(i -> ResidentEpochsTest.mention("m" + i, random))
                    .toList())
            .forEach(entry -> log.append(entry).join());
      }
    }

    /** Elects a distributor for one turn, and gives the snapshot that is then the newest. */
    Manifest lead() throws Exception {
      try {
        runOneEpoch(cluster.elect());
        cluster.network.pass(Duration.ofSeconds(1));
        cluster.distributor.kill();
      } catch (DistributorDied e) {
        cluster.network.pass(Duration.ofSeconds(4));
      }
      return storage.pointer().latest();
    }

    void runOneEpoch(EpochWorkers.Factory workers) throws Exception {
      int[] turns = {0};
      new EpochLoop(cluster.environment, workers, snapshot -> {}, SETTINGS)
          .runWhile(() -> turns[0]++ == 0);
    }

    /** Writes a key, asks for its family to be stored, runs one more stage, and stores all. */
    List<List<Segment>> write(Stage later, CompactionLimits limits) {
      Stage first = new Put(KEYS, 1);
      var request =
          new EarlySegments.Request(1, CompactionLimits.DEFAULT, TableFamily.of(KEYS.id()));
      try (EpochWorkers attempt = cluster.begin(cluster.elect())) {
        Workers workers = new EarlyWritingWorkers(attempt, first::equals, () -> request);
        workers.run(first);
        workers.run(later);
        return WriteSegmentsStage.stacks(
            workers.run(new WriteSegmentsStage(1, limits)), Manifest.empty(SHARDS, 0).segments());
      }
    }

    byte[] keysRow(List<Segment> stack) throws IOException {
      try (ShardView shard = segments.open(stack)) {
        return shard.get(KEYS, 0);
      }
    }

    Set<Long> blobs() {
      try {
        return new HashSet<>(
            storage.blobs().list().stream().map(BlobStore.ListedBlob::id).toList());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    Map<String, Long> rowsOf(Manifest snapshot) throws IOException {
      return ResidentEpochsTest.digestOf(snapshot, segments);
    }
  }
}
