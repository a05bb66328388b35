package coref.workers;

import static org.assertj.core.api.Assertions.assertThat;

import coref.distributor.EpochLoop;
import coref.store.Storage;
import coref.store.local.LocalStorage;
import coref.store.log.IngestLog;
import coref.store.log.LogEntry;
import coref.store.lsm.SegmentCache;
import coref.store.snapshot.EpochReport.StageReport;
import coref.store.snapshot.Manifest;
import coref.store.worker.TaskEnvironment;
import coref.workers.SimulatedCluster.DistributorDied;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Requests of a day that arrive while its first stage runs. */
@Timeout(300)
class LateRequestTest {
  private static final int SHARDS = 3;
  private static final int LOAD = 5000;
  private static final int DAY = 3200;
  private static final int LATE = 900;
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
  void theyJoinTheEpochWithoutASecondReadingAndChangeNoResult() throws Exception {
    Service atOnce = new Service();
    atOnce.append(late(LATE));
    Service late = new Service();
    late.lateRequests = late(LATE);

    Manifest snapshot = late.lead();

    assertThat(snapshot.epoch()).isEqualTo(2);
    assertThat(late.rowsOf(snapshot)).isEqualTo(atOnce.rowsOf(atOnce.lead()));
    assertThat(snapshot.cut()).isEqualTo(late.storage.log().cut(snapshot.cut()));
    assertThat(snapshot.report().stages().stream().map(StageReport::name))
        .startsWith("ReadMentionsStage", "ReadLateMentionsStage");
    assertThat(late.tasks).isEqualTo(atOnce.tasks + SHARDS);
  }

  @Test
  void aSuccessorRepeatsNoTaskOfSuchAnEpoch() throws Exception {
    Service undisturbed = new Service();
    undisturbed.lateRequests = late(LATE);
    Map<String, Long> expected = undisturbed.rowsOf(undisturbed.lead());
    Service service = new Service();
    service.lateRequests = late(LATE);
    service.dieAtTask = undisturbed.tasks / 2;

    assertThat(service.lead().epoch()).isOne();
    assertThat(service.rowsOf(service.lead())).isEqualTo(expected);
    assertThat(service.tasks).isEqualTo(undisturbed.tasks);
  }

  @Test
  void aBurstThatOutgrowsTheCorpusBeginsTheEpochAgain() throws Exception {
    Service service = new Service();
    service.lateRequests = late(LOAD);

    Manifest snapshot = service.lead();

    assertThat(snapshot.resolution().mentions()).isEqualTo(LOAD + DAY + LOAD - 100);
    assertThat(snapshot.report().stages()).noneMatch(it -> it.name().contains("Late"));
  }

  /** The first hundred have ids of the day's earlier requests, and other bodies. */
  private static List<LogEntry> late(int count) {
    return entries(LOAD + DAY - 100, count, /* withDecisions= */ true);
  }

  private static List<LogEntry> entries(int first, int count, boolean withDecisions) {
    Random random = new Random(first);
    List<LogEntry> entries =
        new ArrayList<>(withDecisions ? ResidentEpochsTest.decisions(random) : List.of());
    entries.addAll(
        LogEntry.of(
            IntStream.range(first, first + count)
                .mapToObj(i -> ResidentEpochsTest.mention("m" + i, random))
                .toList()));
    return entries;
  }

  /** It holds the load, and the day's first requests wait. */
  private final class Service {
    final Storage storage;
    final SegmentCache segments;
    final SimulatedCluster cluster;
    List<LogEntry> lateRequests = List.of();
    int tasks;
    int dieAtTask = -1;

    Service() throws Exception {
      Path home = folder.resolve("service" + opened.size());
      storage = LocalStorage.open(home, SHARDS);
      segments = new SegmentCache(home.resolve("segments"), storage.blobs());
      opened.addAll(List.of(segments, storage));
      cluster = new SimulatedCluster(1, SHARDS, SHARDS, home);
      cluster.environment = new TaskEnvironment(storage, segments);
      cluster.nodes.forEach(node -> node.taskNanos = Duration.ofMillis(1).toNanos());
      cluster.beforeTask =
          (node, task) -> {
            append(lateRequests);
            lateRequests = List.of();
            if (!task.stage().waitsForStorage() && ++tasks == dieAtTask) {
              cluster.network.after(Duration.ZERO, cluster::killDistributor);
            }
          };
      append(entries(0, LOAD, /* withDecisions= */ false));
      var unused = lead();
      append(entries(LOAD, DAY, /* withDecisions= */ true));
      tasks = 0;
    }

    void append(List<LogEntry> entries) {
      try (IngestLog.Appender log = storage.log().appender()) {
        entries.forEach(entry -> log.append(entry).join());
      } catch (IOException e) {
        throw new AssertionError(e);
      }
    }

    /** Elects a distributor for one turn, and gives the snapshot that is then the newest. */
    Manifest lead() throws Exception {
      int[] turns = {0};
      try {
        new EpochLoop(cluster.environment, cluster.elect(), snapshot -> {}, SETTINGS)
            .runWhile(() -> turns[0]++ == 0);
        cluster.network.pass(Duration.ofSeconds(1));
        cluster.distributor.kill();
      } catch (DistributorDied e) {
        cluster.network.pass(Duration.ofSeconds(4));
      }
      return storage.pointer().latest();
    }

    Map<String, Long> rowsOf(Manifest snapshot) throws IOException {
      return ResidentEpochsTest.digestOf(snapshot, segments);
    }
  }
}
