package coref.replication.storage;

import static coref.store.StorageContract.batch;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import coref.common.DurableFiles;
import coref.store.log.Cut;
import coref.store.log.IngestLog;
import coref.store.snapshot.EpochPointer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** Prints what the cluster's storage costs on five local nodes, and what failures cost it. */
final class StorageBench {
  private static final int NODES = 5;
  private static final int GATEWAYS = 8;
  private static final int QUERIES_PER_SECOND = 250;

  private final StorageTestCluster fixture;
  private final ExecutorService threads = Executors.newCachedThreadPool();

  private StorageBench(StorageTestCluster fixture) {
    this.fixture = fixture;
  }

  public static void main(String[] args) throws Exception {
    Path dir = Files.createTempDirectory("coref-timings");
    try (StorageTestCluster fixture = StorageTestCluster.withReplicaLeader(dir, 600)) {
      fixture.up(NODES);
      StorageBench timings = new StorageBench(fixture);
      for (String part : args) {
        switch (part) {
          case "idle" -> timings.idle();
          case "queries" -> timings.queries();
          case "appends" -> timings.appends();
          case "blobs" -> timings.blobs(dir);
          default -> System.err.println(part + ": expected idle, queries, appends or blobs");
        }
      }
    } finally {
      DurableFiles.deleteTree(dir);
    }
    System.exit(0);
  }

  private void idle() throws Exception {
    Thread.sleep(10_000);
    long voters = cpuMillis("voter");
    long bookies = cpuMillis("bookie");
    Thread.sleep(10_000);
    System.out.printf(
        "idle, ms of CPU a second and node: voter %.1f, bookie %.1f%n",
        (cpuMillis("voter") - voters) / 10.0 / NODES,
        (cpuMillis("bookie") - bookies) / 10.0 / NODES);
  }

  private void queries() throws Exception {
    List<Callable<?>> gateways = new ArrayList<>();
    for (int i = 0; i < GATEWAYS; i++) {
      EpochPointer pointer = fixture.storage(i % NODES).pointer();
      StorageTestCluster.retry(pointer::latest);
      gateways.add(pointer::latest);
    }
    EpochPointer leader = fixture.leading(fixture.storage(0)).pointer();
    var publishing =
        threads.submit(
            () -> {
              for (; ; Thread.sleep(5_000)) {
                leader.publish(ClusterStorageTest.after(leader.latest()));
              }
            });
    load("latest, warming up", gateways, QUERIES_PER_SECOND, 10);
    long before = cpuMillis("voter");
    load("latest, an epoch every 5 s", gateways, QUERIES_PER_SECOND, 20);
    System.out.printf(
        "  voters' CPU: %.0f ms a second each%n", (cpuMillis("voter") - before) / 20.0 / NODES);
    publishing.cancel(true);
    eachNodePaused("latest", gateways, QUERIES_PER_SECOND);
  }

  private void appends() throws Exception {
    List<Callable<?>> gateways = new ArrayList<>();
    for (int i = 0; i < GATEWAYS; i++) {
      IngestLog.Appender appender = fixture.storage(i % NODES).log().appender();
      gateways.add(() -> appender.append(batch("m")).get());
    }
    load("append, warming up", gateways, 20, 3);
    load("append", gateways, 20, 5);
    eachNodePaused("append", gateways, 20);
    IngestLog log = fixture.storage(0).log();
    Cut cut = log.cut(Cut.EMPTY);
    load("empty cut", List.of(() -> log.cut(cut)), 20, 5);
  }

  private void blobs(Path dir) throws Exception {
    byte[] bytes = new byte[100 << 20];
    new Random(1).nextBytes(bytes);
    Path file = Files.write(dir.resolve("blob"), bytes);
    var blobs = fixture.storage(0).blobs();
    List<Long> ids = new ArrayList<>();
    long before = cpuMillis("bookie");
    load("put of 100 MB", List.of(() -> ids.add(blobs.put(file, 1))), 1, 1);
    load("put of 100 MB", List.of(() -> ids.add(blobs.put(file, 1))), 1, 1);
    System.out.printf("  bookies' CPU for both: %d ms%n", cpuMillis("bookie") - before);
    load(
        "fetch of 100 MB",
        List.of(
            () -> {
              blobs.fetch(ids.get(0), file);
              return null;
            }),
        1,
        1);
    for (long id : ids) {
      blobs.delete(id);
    }
    for (int seconds = 0; seconds <= 60; seconds += 20, Thread.sleep(20_000)) {
      System.out.printf(
          "%d s after deleting them, bookies hold %d MB%n", seconds, bookieBytes() >> 20);
    }
  }

  private void eachNodePaused(String what, List<Callable<?>> clients, int rate) throws Exception {
    ClusterStorage storage = fixture.storage(0);
    for (int node = 0; node < NODES; node++) {
      boolean leads =
          fixture
              .node(node)
              .address()
              .toString()
              .equals(StorageTestCluster.retry(storage::health).zookeeperLeader());
      long group = -fixture.cluster.status(fixture.node(node)).orElseThrow().pid();
      StorageTestCluster.signal("STOP", group);
      load(what + (leads ? ", ZooKeeper's leader" : ", a node") + " paused", clients, rate, 8);
      StorageTestCluster.signal("CONT", group);
      StorageTestCluster.await("its return", () -> storage.health().voters().size() == NODES);
      fixture.awaitBookies(fixture.cluster.nodes());
    }
  }

  /** Open loop: each client is called at the given rate, whatever became of its earlier calls. */
  private void load(String what, List<Callable<?>> clients, int rate, int seconds)
      throws Exception {
    List<Double> millis = Collections.synchronizedList(new ArrayList<>());
    AtomicInteger failed = new AtomicInteger();
    long start = System.nanoTime();
    int calls = rate * seconds * clients.size();
    for (int call = 0; call < calls; call++) {
      long due = start + SECONDS.toNanos(seconds) * call / calls;
      LockSupport.parkNanos(due - System.nanoTime());
      Callable<?> client = clients.get(call % clients.size());
      threads.execute(
          () -> {
            long begun = System.nanoTime();
            try {
              var unused = client.call();
            } catch (Exception e) {
              failed.incrementAndGet();
            }
            millis.add((System.nanoTime() - begun) / 1e6);
          });
    }
    while (millis.size() < calls) {
      MILLISECONDS.sleep(50);
    }
    Collections.sort(millis);
    System.out.printf(
        "%s: p50 %.2f, p99 %.1f, max %.0f ms; %d of %d failed%n",
        what,
        millis.get(calls / 2),
        millis.get(calls * 99 / 100),
        millis.get(calls - 1),
        failed.get(),
        calls);
  }

  private long cpuMillis(String child) throws Exception {
    long sum = 0;
    for (int node = 0; node < NODES; node++) {
      sum +=
          ProcessHandle.of(fixture.pid(node, child))
              .orElseThrow()
              .info()
              .totalCpuDuration()
              .orElseThrow()
              .toMillis();
    }
    return sum;
  }

  private long bookieBytes() throws IOException {
    long sum = 0;
    for (int node = 0; node < NODES; node++) {
      try (Stream<Path> files = Files.walk(fixture.node(node).path("bookie"))) {
        sum += files.mapToLong(file -> file.toFile().length()).sum();
      }
    }
    return sum;
  }
}
