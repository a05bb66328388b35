package coref.workers;

import static org.assertj.core.api.Assertions.assertThat;

import coref.config.NodeAddress;
import coref.distributor.EpochLoop;
import coref.replication.replicas.ReplicaPlan;
import coref.store.Storage;
import coref.store.local.LocalStorage;
import coref.store.log.IngestLog;
import coref.store.log.LogEntry;
import coref.store.lsm.SegmentCache;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import coref.store.worker.TaskEnvironment;
import coref.workers.SimulatedCluster.DistributorDied;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A distributor dies in a real epoch, and its successor's loop finishes that epoch. */
@Timeout(300)
class SuccessionTest {
  private static final int NODES = 6;
  private static final int SHARDS = 12;
  private static final List<List<LogEntry>> CUTS = ResidentEpochsTest.cuts(new Random(1));
  private static final List<LogEntry> LOAD = CUTS.get(0);
  private static final List<LogEntry> ONE_MENTION = CUTS.get(1);
  private static final List<LogEntry> DAY = CUTS.get(2);
  private static final List<LogEntry> DECISIONS = CUTS.get(4);

  @TempDir Path folder;
  private Storage storage;
  private SegmentCache segments;
  private IngestLog.Appender log;
  private SimulatedCluster cluster;
  private int services;

  /** Those that store nothing, as a successor need not repeat them. */
  private int tasks;

  private int tasksUntilDeath;

  private void start(boolean loaded) throws Exception {
    close();
    Path home = folder.resolve("service" + services++);
    storage = LocalStorage.open(home, SHARDS);
    segments = new SegmentCache(home.resolve("segments"), storage.blobs());
    log = storage.log().appender();
    cluster = new SimulatedCluster(1, NODES, SHARDS, home);
    cluster.environment = new TaskEnvironment(storage, segments);
    cluster.nodes.forEach(node -> node.taskNanos = Duration.ofMillis(1).toNanos());
    cluster.beforeTask =
        (node, task) -> {
          tasks += task.stage().waitsForStorage() ? 0 : 1;
          if (--tasksUntilDeath == 0) {
            cluster.network.after(Duration.ZERO, cluster::killDistributor);
          }
        };
    append(LOAD);
    if (loaded) {
      publish();
      append(DAY);
    }
    tasks = 0;
  }

  @AfterEach
  void close() throws IOException {
    if (storage != null) {
      segments.close();
      storage.close();
    }
  }

  private void append(List<LogEntry> entries) {
    entries.forEach(entry -> log.append(entry).join());
  }

  /** Elects a distributor, which publishes one epoch unless it dies. */
  private void lead(EpochLoop.SnapshotLoader beforePublishing) throws Exception {
    long epoch = storage.pointer().latest().epoch();
    int[] turns = {0};
    EpochLoop loop =
        new EpochLoop(
            cluster.environment, cluster.elect(), beforePublishing, EpochLoop.Settings.DEFAULT);
    try {
      loop.runWhile(() -> turns[0]++ == 0);
      assertThat(storage.pointer().latest().epoch()).isEqualTo(epoch + 1);
      cluster.network.pass(Duration.ofSeconds(1));
      cluster.distributor.kill();
    } catch (DistributorDied e) {
      assertThat(storage.pointer().latest().epoch()).isEqualTo(epoch);
      cluster.network.pass(Duration.ofSeconds(4));
    }
  }

  private Manifest publish() throws Exception {
    tasksUntilDeath = 0;
    lead(snapshot -> {});
    return storage.pointer().latest();
  }

  private void dieAfterTasks(int count) throws Exception {
    tasksUntilDeath = count;
    lead(snapshot -> assertThat(snapshot).as("it should have died").isNull());
  }

  private Map<String, Long> publishedRows() throws Exception {
    return ResidentEpochsTest.digestOf(publish(), segments);
  }

  /** The first epoch fits a model, of which each distributor stores a copy of its own. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noTaskIsRepeatedWhereverOneOrTwoDistributorsDie(boolean loaded) throws Exception {
    start(loaded);
    Map<String, Long> expected = publishedRows();
    int all = tasks;
    for (List<Integer> deaths :
        List.of(List.of(1), List.of(all / 2), List.of(all + 1), List.of(all / 3, all / 3))) {
      start(loaded);
      for (int count : deaths) {
        dieAfterTasks(count);
      }
      assertThat(publishedRows()).as("deaths after %s tasks", deaths).isEqualTo(expected);
      assertThat(tasks).as("deaths after %s tasks", deaths).isEqualTo(all);
    }
  }

  @Test
  void onlyTheShardsOfTheDistributorsOwnNodeAreReplayed() throws Exception {
    start(true);
    Map<String, Long> expected = publishedRows();
    int all = tasks;
    start(true);
    dieAfterTasks(all * 3 / 4);
    cluster.nodes.get(0).exit(SimulatedCluster.KILLED);

    assertThat(publishedRows()).isEqualTo(expected);
    assertThat(tasks).isBetween(all + 1, all + all / NODES);
  }

  @Test
  void aShardWhoseTwoHoldersAreCutOffGoesToItsThirdOwnerWithoutAWait() throws Exception {
    start(true);
    Map<String, Long> expected = publishedRows();
    int all = tasks;
    start(true);
    dieAfterTasks(all / 2);
    List<NodeAddress> owners =
        Stream.of("n0", "n1", "n2").map(it -> new NodeAddress(it, 7000)).toList();
    cluster.plan = new ReplicaPlan(1, List.of(), Collections.nCopies(SHARDS, owners), false);
    cluster.nodes.subList(0, 2).forEach(node -> cluster.isolate(node, true));
    Duration elected = cluster.network.now();

    assertThat(publishedRows()).isEqualTo(expected);
    assertThat(cluster.network.now().minus(elected)).isLessThan(Duration.ofSeconds(10));
  }

  /** The dead one may have listed its blobs for deletion. */
  @Test
  void anEpochThatWasBuiltButNotPublishedIsOnlyWrittenAgain() throws Exception {
    start(true);
    append(DECISIONS); // They are listed by another attempt, which follows the epoch's own.
    Set<Long> old = blobsOf(storage.pointer().latest());
    Manifest[] built = new Manifest[1];
    lead(
        snapshot -> {
          built[0] = snapshot;
          cluster.killDistributor();
        });
    Map<String, Long> expected = ResidentEpochsTest.digestOf(built[0], segments);
    Set<Long> unpublished = blobsOf(built[0]);
    unpublished.removeAll(old);
    tasks = 0;

    assertThat(publishedRows()).isEqualTo(expected);
    assertThat(tasks).as("those that list the decisions").isEqualTo(SHARDS);
    assertThat(blobsOf(storage.pointer().latest())).doesNotContainAnyElementsOf(unpublished);
    assertThat(cluster.nodes).noneMatch(SimulatedCluster.Node::holdsData);
  }

  @Test
  void whatIsAskedForAfterTheInheritedCutCountsOnlyInTheNextEpoch() throws Exception {
    start(true);
    long loaded = storage.pointer().latest().resolution().mentions();
    dieAfterTasks(3 * SHARDS);
    append(ONE_MENTION);
    storage.pointer().purges().requestPurge();

    Manifest inherited = publish();
    assertThat(inherited.resolution().mentions()).isEqualTo(loaded + 200);
    assertThat(inherited.erasures().purgeRequests()).isZero();
    Manifest next = publish();
    assertThat(next.resolution().mentions()).isEqualTo(loaded + 201);
    assertThat(next.erasures().purgeRequests()).isOne();
  }

  @Test
  void anEpochAtWhichDistributorsKeepDyingIsBegunAgain() throws Exception {
    start(true);
    for (int death = 0; death < 5; death++) {
      dieAfterTasks(SHARDS);
    }
    append(ONE_MENTION);
    long loaded = storage.pointer().latest().resolution().mentions();

    assertThat(publish().resolution().mentions()).isEqualTo(loaded + 201);
  }

  private static Set<Long> blobsOf(Manifest snapshot) {
    return snapshot.segments().stream()
        .flatMap(List::stream)
        .map(Segment::blob)
        .collect(Collectors.toSet());
  }
}
