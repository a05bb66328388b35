package coref.replication.replicas.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import coref.config.NodeAddress;
import coref.replication.bookkeeper.naming.LedgerIds;
import coref.replication.replicas.BlobFile;
import coref.replication.replicas.ReplicaNetwork;
import coref.replication.replicas.ReplicaPeer;
import coref.replication.replicas.ReplicaPlan;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One of a shard's three owners never answers. The clock moves only when a test moves it. */
@Timeout(120)
final class StalledOwnerTest {
  private static final List<NodeAddress> NODES =
      IntStream.range(0, 4).mapToObj(i -> new NodeAddress("node" + i, 7700)).toList();
  private static final NodeAddress STALLED = NODES.get(2);
  private static final NodeAddress SPARE = NODES.get(3);
  private static final ReplicaPlan PLAN =
      new ReplicaPlan(
          1,
          NODES.stream().map(it -> new ReplicaPlan.PlannedNode(it, "", true, false)).toList(),
          List.of(NODES.subList(0, 3)),
          false);

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final AtomicLong clock = new AtomicLong();
  private final Queue<NodeAddress> called = new ConcurrentLinkedQueue<>();
  private final ReplicaNetwork network = new ReplicaNetwork(this::peer, threads, clock::get);
  private final ReplicaWriter writer = new ReplicaWriter(network, NODES.get(0));
  private Path path;
  private BlobFile file;

  @BeforeEach
  void writeFile(@TempDir Path folder) throws IOException {
    path = Files.write(folder.resolve("file"), new byte[100]);
    file = BlobFile.of(LedgerIds.blob(2, 1), path);
  }

  @AfterEach
  void endCalls() {
    threads.shutdownNow();
  }

  private ReplicaPeer peer(NodeAddress node) {
    return Reflection.newProxy(
        ReplicaPeer.class,
        (proxy, method, arguments) -> {
          called.add(node);
          if (node.equals(STALLED)) {
            new CountDownLatch(1).await();
          }
          return method.getName().equals("verified") ? List.of(file.id()) : null;
        });
  }

  @Test
  void aSubstituteTakesTheLastCopySoonAndTheOwnerIsAvoidedOnlyIfItStaysSilent() throws Exception {
    assertThat(storeWhileTheClockRuns())
        .containsExactlyInAnyOrder(NODES.get(0), NODES.get(1), SPARE);
    assertThat(Duration.ofNanos(clock.get())).isLessThan(Duration.ofSeconds(3));

    called.clear();
    var unused = storeWhileTheClockRuns();
    assertThat(called).as("after a moment's silence").contains(STALLED);

    clock.addAndGet(Duration.ofSeconds(3).toNanos());
    called.clear();
    assertThat(writer.store(file, path, PLAN, 0)).contains(SPARE);
    assertThat(called).doesNotContain(STALLED);
  }

  /** The clock goes on only once all three owners have been called, and by under 1.4 s in all. */
  private List<NodeAddress> storeWhileTheClockRuns() throws Exception {
    Callable<List<NodeAddress>> store = () -> writer.store(file, path, PLAN, 0);
    Future<List<NodeAddress>> stored = threads.submit(store);
    while (called.size() < 3) {
      Thread.sleep(1);
    }
    for (int step = 0; step < 130 && !stored.isDone(); step++) {
      Thread.sleep(50);
      clock.addAndGet(Duration.ofMillis(10).toNanos());
    }
    return stored.get();
  }

  @Test
  void thePublishAsksEachHolderOnceAndCopiesNothing() throws Exception {
    Segment segment =
        new Segment(
            TableFamily.RECORD,
            file.id(),
            file.bytes(),
            file.checksum(),
            1,
            0,
            Long.MAX_VALUE,
            List.of(SPARE.toString()));

    new UnpublishedCopies(network, NODES.get(0), PLAN)
        .complete(List.of(List.of(segment)), 1, Duration.ofMinutes(1));

    assertThat(called).contains(NODES.get(0), NODES.get(1), SPARE).doesNotHaveDuplicates();
  }

  @Test
  void anAnswerCanShortenTheWaitForTheOthers() throws Exception {
    int[] answers = {0};
    assertThat(
            network.askUntil(
                NODES,
                () -> answers[0] < 3 ? Duration.ofDays(1) : Duration.ZERO,
                node -> network.at(node).verified(List.of(file)),
                ids -> ++answers[0] == NODES.size()))
        .containsOnlyKeys(NODES.get(0), NODES.get(1), SPARE);
  }

  @Test
  void askingEndsWithTheAnswerThatIsEnough() throws Exception {
    int[] answers = {0};
    assertThat(
            network.askUntil(
                NODES,
                () -> Duration.ofDays(1),
                node -> network.at(node).verified(List.of(file)),
                ids -> ++answers[0] == 3))
        .containsOnlyKeys(NODES.get(0), NODES.get(1), SPARE);
  }
}
