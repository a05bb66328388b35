package coref.workers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.reflect.Reflection;
import coref.dataflow.Precomputations;
import coref.distributor.EpochLoop;
import coref.inference.stages.attach.EarlySummaries;
import coref.model.mentions.Mention;
import coref.model.mentions.PartyId;
import coref.query.index.QueryIndex;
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
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A day of which one request arrives with each look at the log, and which is read in parts. */
@Timeout(600)
class SlowDayTest {
  private static final int SHARDS = 3;
  private static final int LOAD = 52_000;
  private static final int REQUEST = 510;
  private static final int DAY = 15 * REQUEST;
  private static final EpochLoop.Settings SETTINGS =
      new EpochLoop.Settings(Duration.ofMinutes(10), Duration.ofMillis(10), Duration.ofMillis(1));

  @TempDir static Path folder;
  private static Manifest loaded;
  private static Map<String, Long> rowsAtOnce;
  private static int tasksAtOnce;
  private static int viewsAtOnce;

  @BeforeAll
  static void loadAndResolveTheDayAtOnce() throws Exception {
    try (Service service = new Service(folder.resolve("loaded"))) {
      service.append(LogEntry.of(mentions(0, LOAD)));
      loaded = service.lead();
    }
    try (Service service = new Service(copyOfLoaded())) {
      day().forEach(service::append);
      rowsAtOnce = service.rowsOf(service.lead());
      tasksAtOnce = service.tasks;
      viewsAtOnce = service.cluster.views;
    }
  }

  @Test
  void itIsOneEpochWhoseSummariesAreComputedInTheWaitsAndChangeNoRow() throws Exception {
    try (Service service = new Service(copyOfLoaded())) {
      service.cluster.fillsWaits = true;
      service.arriving.addAll(day());

      Manifest snapshot = service.lead();

      assertThat(snapshot.epoch()).isEqualTo(loaded.epoch() + 1);
      assertThat(snapshot.report().stages().stream().map(StageReport::name))
          .startsWith("ReadMentionsStage", "ReadLateMentionsStage", "ReadLateMentionsStage")
          .contains("ReleaseMailStage+NumberPartiesStage");
      assertThat(snapshot.resolution().model().version())
          .as("the day's placeholder amends the model")
          .isNotEqualTo(loaded.resolution().model().version());
      assertThat(service.rowsOf(snapshot)).isEqualTo(rowsAtOnce);
      assertThat(service.summariesFound.values().stream().mapToLong(it -> it).sum())
          .isGreaterThan(DAY * 9 / 10);
      assertThat(service.indexEntriesFound.values().stream().mapToLong(it -> it).sum())
          .isGreaterThan(DAY * 9 / 10);
      assertThat(service.cluster.views).isPositive().isEqualTo(viewsAtOnce);
      assertThat(service.cluster.nodes).noneMatch(SimulatedCluster.Node::holdsData);
    }
  }

  /** In the last task of the first part, in the first of the second, and in its last. */
  @ParameterizedTest
  @ValueSource(ints = {SHARDS, SHARDS + 1, 2 * SHARDS})
  void aSuccessorWaitsForTheRestAndRepeatsNoTask(int task) throws Exception {
    try (Service service = new Service(copyOfLoaded())) {
      service.cluster.fillsWaits = true;
      service.arriving.addAll(day());
      service.dieAtTask = task;

      assertThat(service.lead().epoch()).isEqualTo(loaded.epoch());
      assertThat(service.arriving).isNotEmpty();
      Manifest snapshot = service.lead();

      assertThat(snapshot.epoch()).isEqualTo(loaded.epoch() + 1);
      assertThat(service.rowsOf(snapshot)).isEqualTo(rowsAtOnce);
      long parts =
          snapshot.report().stages().stream().filter(it -> it.name().contains("Late")).count();
      assertThat((long) service.tasks).isEqualTo(tasksAtOnce + parts * SHARDS);
    }
  }

  @Test
  void aSuccessorBeginsAgainIfTheDayHasOutgrownTheCorpus() throws Exception {
    try (Service service = new Service(copyOfLoaded())) {
      service.arriving.addAll(day());
      service.dieAtTask = SHARDS;
      assertThat(service.lead().epoch()).isEqualTo(loaded.epoch());
      service.arriving.clear();
      service.append(LogEntry.of(mentions(2 * LOAD, LOAD)));

      Manifest snapshot = service.lead();

      assertThat(snapshot.epoch()).isEqualTo(loaded.epoch() + 1);
      assertThat(service.storage.log().cut(snapshot.cut()).mentionsSince(snapshot.cut())).isZero();
      assertThat(snapshot.report().stages()).noneMatch(it -> it.name().contains("Late"));
    }
  }

  /**
   * The last request sends other bodies for ids of the first, revises one of its one-line filings,
   * and erases an id of the second.
   */
  private static List<List<LogEntry>> day() {
    List<Mention> day = new ArrayList<>(mentions(LOAD, DAY - 108));
    for (int i = 0; i < day.size(); i += 20) {
      Mention it = day.get(i);
      Map<String, String> attrs = new HashMap<>(it.attrs());
      attrs.put("identifier", "GB-48151623");
      day.set(i, new Mention(it.id(), null, it.type(), it.name(), attrs, null));
    }
    Random random = new Random(1);
    IntStream.range(LOAD, LOAD + 100)
        .forEach(i -> day.add(ResidentEpochsTest.mention("m" + i, random)));
    day.addAll(0, filing("annual", 0, "Ann Okafor", "Bo Lindqvist"));
    day.addAll(0, filing("interim", 0, "Cy Marchetti", "Di Novak"));
    day.addAll(filing("annual", 1, "Eli Tanaka", "Bo Lindqvist", "Ann Okafor"));
    day.add(Mention.tombstone("m" + (LOAD + REQUEST)));
    return Lists.partition(day, REQUEST).stream().map(LogEntry::of).toList();
  }

  private static List<Mention> filing(String id, long revision, String... parties) {
    Map<String, String> mark = Map.of(PartyId.MARK, Integer.toString(parties.length));
    return IntStream.range(0, parties.length)
        .mapToObj(
            i ->
                new Mention(
                    id + "#" + (i + 1),
                    id,
                    Mention.Type.PERSON,
                    parties[i],
                    Map.of(),
                    null,
                    revision,
                    mark))
        .toList();
  }

  private static List<Mention> mentions(int first, int count) {
    Random random = new Random(first);
    return IntStream.range(first, first + count)
        .mapToObj(i -> ResidentEpochsTest.mention("m" + i, random))
        .toList();
  }

  private static Path copyOfLoaded() throws IOException {
    Path from = folder.resolve("loaded");
    Path to = Files.createTempDirectory(folder, "copy").resolve("home");
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file).toString()));
      }
    }
    return to;
  }

  private static final class Service implements AutoCloseable {
    final Storage storage;
    final SegmentCache segments;
    final SimulatedCluster cluster;
    final Queue<List<LogEntry>> arriving = new ArrayDeque<>();

    // What stages have found in each node's cache.
    final Map<SimulatedCluster.Node, Long> summariesFound = new HashMap<>();
    final Map<SimulatedCluster.Node, Long> indexEntriesFound = new HashMap<>();

    int tasks;
    int dieAtTask = -1;

    Service(Path home) throws Exception {
      storage = LocalStorage.open(home, SHARDS);
      segments = new SegmentCache(home.resolve("segments"), storage.blobs());
      cluster = new SimulatedCluster(1, SHARDS, SHARDS, home);
      cluster.environment = new TaskEnvironment(withArrivals(), segments);
      cluster.nodes.forEach(node -> node.taskNanos = Duration.ofMillis(1).toNanos());
      cluster.beforeTask =
          (node, task) -> {
            Precomputations cache = Precomputations.current();
            summariesFound.merge(node, cache.hits(EarlySummaries.class), Math::max);
            indexEntriesFound.merge(
                node, cache.hits(QueryIndex.earlyIndexing().getClass()), Math::max);
            if (!task.stage().waitsForStorage() && ++tasks == dieAtTask) {
              cluster.network.after(Duration.ZERO, cluster::killDistributor);
            }
          };
    }

    /** The storage, in whose log a request arrives before each cut that the loop takes. */
    private Storage withArrivals() {
      Thread loop = Thread.currentThread();
      IngestLog log =
          Reflection.newProxy(
              IngestLog.class,
              (proxy, method, arguments) -> {
                if (method.getName().equals("cut")
                    && loop.equals(Thread.currentThread())
                    && !arriving.isEmpty()) {
                  append(arriving.remove());
                }
                return call(storage.log(), method, arguments);
              });
      return Reflection.newProxy(
          Storage.class,
          (proxy, method, arguments) ->
              method.getName().equals("log") ? log : call(storage, method, arguments));
    }

    private static Object call(Object target, Method method, Object[] arguments) throws Throwable {
      try {
        return method.invoke(target, arguments);
      } catch (InvocationTargetException e) {
        throw e.getCause();
      }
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

    @Override
    public void close() throws IOException {
      segments.close();
      storage.close();
    }
  }
}
