package coref.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;

import coref.config.NodeConfig;
import coref.coordination.zookeeper.MembershipCache;
import coref.coordination.zookeeper.NodeStatus;
import coref.coordination.zookeeper.VoterEnsemble;
import coref.coordination.zookeeper.VoterStatus;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.node.LocalCluster;
import coref.node.NodeSupervisor;
import coref.replication.bookkeeper.LedgerClient;
import coref.replication.bookkeeper.LedgerInventory;
import coref.replication.bookkeeper.StreamPositions.StreamState;
import coref.replication.bookkeeper.naming.LedgerIds;
import coref.replication.replicas.store.ReplicaLeader;
import coref.rpc.StatusClient;
import coref.store.Storage;
import coref.store.log.Cut.StreamPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.apache.bookkeeper.client.api.WriteAdvHandle;
import org.apache.curator.framework.CuratorFramework;

/** A cluster of real processes that only stores: supervisors, voters and bookies. */
public final class StorageTestCluster implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(4);
  private static final String LEADER = "/test/leader";

  final LocalCluster cluster;

  /** Set by {@link #leadingReplicas}. */
  ReplicaLeader replicaLeader;

  /** Those of all nodes. Set them before {@link #up}. */
  Map<String, String> settings = Map.of();

  private final List<String> main;
  private final int lostAfterSeconds;
  private final List<AutoCloseable> opened = new ArrayList<>();

  public StorageTestCluster(Path dir, int lostAfterSeconds) {
    this(dir, lostAfterSeconds, StorageTestCluster.class);
  }

  /** With another class for a node's process, which may give it roles. */
  public StorageTestCluster(Path dir, int lostAfterSeconds, Class<?> main) {
    this.main = List.of(main.getName());
    this.cluster = new LocalCluster(dir);
    this.lostAfterSeconds = lostAfterSeconds;
  }

  /** With a leader for the replica store, without which no blob is stored or repaired. */
  static StorageTestCluster withReplicaLeader(Path dir, int lostAfterSeconds) {
    return new StorageTestCluster(dir, lostAfterSeconds, ReplicaLeaderMain.Node.class);
  }

  /** Leaves a stream of one entry open, as a gateway that has acknowledged it does. */
  static WriteAdvHandle writeStream(LedgerClient ledgers, byte[] entry) throws Exception {
    return retry(
        () -> {
          var stream = ledgers.streams().create(LedgerIds.newStream()).get();
          WriteAdvHandle ledger = ledgers.create(stream.id()).get();
          ledger.writeAsync(0, entry).get();
          ledgers
              .streams()
              .advanceTo(List.of(new StreamState(stream.id(), new StreamPosition(1, 1), false, 1)))
              .get();
          return ledger;
        });
  }

  /** A node's process. */
  public static void main(String[] args) throws Exception {
    Path settings = Path.of(args[0]);
    NodeSupervisor.run(NodeConfig.read(settings), Optional.of(settings), node -> List.of());
  }

  /** Starts so many nodes, and waits for their bookies. */
  public void up(int nodes, String... zones) throws Exception {
    plan(nodes, zones);
    cluster.start(main);
    cluster.await(node -> Optional.empty(), TIMEOUT);
    awaitBookies(cluster.nodes());
  }

  void plan(int nodes, String... zones) throws IOException {
    cluster.plan(
        new LocalCluster.Settings(nodes, Optional.empty(), 2, 1, 1024, lostAfterSeconds, settings),
        List.of(zones));
  }

  void awaitVoters(int serving) throws Exception {
    NodeConfig first = node(0);
    await(
        "every voter",
        () ->
            VoterStatus.askAll(VoterEnsemble.known(first), StatusClient.of(first)).values().stream()
                    .filter(VoterStatus::serving)
                    .count()
                == serving);
  }

  void awaitBookies(List<NodeConfig> nodes) throws Exception {
    try (LedgerClient ledgers = retry(() -> LedgerClient.connect(nodes.get(0)))) {
      for (NodeConfig node : nodes) {
        await(
            "the bookie of " + node.id(),
            () -> new LedgerInventory(ledgers).writable(node.address()));
      }
    }
  }

  public NodeConfig node(int index) throws IOException {
    return cluster.nodes().get(index);
  }

  void start(int... nodes) throws IOException {
    for (int node : nodes) {
      cluster.start(node(node), main);
    }
  }

  void kill(int... nodes) throws Exception {
    for (int node : nodes) {
      cluster.kill(node(node));
    }
  }

  public NodeStatus status(int node) throws Exception {
    return retry(() -> cluster.status(node(node)).orElseThrow(() -> new IOException("no answer")));
  }

  long pid(int node, String child) throws Exception {
    return status(node).children().get(child);
  }

  /** Sends a signal to a process, or to a process group if the number is negative. */
  public static void signal(String signal, long pid) throws Exception {
    assertThat(new ProcessBuilder("sh", "-c", "kill -" + signal + " " + pid).start().waitFor())
        .isZero();
  }

  public CuratorFramework curator(int node) throws Exception {
    CuratorFramework curator = ZooKeeperClients.connect(node(node));
    opened.add(curator);
    return curator;
  }

  /** The storage as a process on this node has it. */
  public ClusterStorage storage(int node) throws Exception {
    ClusterStorage storage = ClusterStorage.open(node(node), curator(node));
    opened.add(storage);
    return storage;
  }

  /** The same, as a distributor that is never deposed. */
  Storage leading(ClusterStorage storage) throws Exception {
    CuratorFramework curator = curator(0);
    retry(
        () -> {
          ZooKeeperClients.ensure(curator, LEADER);
          return storage.pointer().latest();
        });
    return storage.fencedBy(LEADER);
  }

  /** The storage of the first node, which leads the replica store for good. Call it once. */
  ClusterStorage leadingReplicas() throws Exception {
    ClusterStorage storage = storage(0);
    var unused = leading(storage);
    MembershipCache members = new MembershipCache(curator(0));
    replicaLeader =
        retry(
            () -> storage.leadReplicas(LEADER, () -> ReplicaLeaderMain.servingPlan(members.get())));
    ReplicaLeaderMain.nameNoSegments(storage.blobs());
    await("the first orders", () -> storage.health().fullyReplicated());
    return storage;
  }

  /** Repeats a call that may fail while the cluster mends itself. */
  public static <T> T retry(Callable<T> call) throws Exception {
    long deadline = System.nanoTime() + TIMEOUT.toNanos();
    while (true) {
      try {
        return call.call();
      } catch (IOException | ExecutionException e) {
        if (System.nanoTime() - deadline > 0) {
          throw e;
        }
        Thread.sleep(200);
      }
    }
  }

  public static void await(String what, Callable<Boolean> condition) throws Exception {
    retry(
        () -> {
          if (!condition.call()) {
            throw new IOException("Gave up waiting for " + what);
          }
          return null;
        });
  }

  @Override
  public void close() throws Exception {
    for (NodeConfig node : cluster.nodes()) {
      cluster.kill(node);
    }
    closeAll(opened);
  }

  /** At once, since each waits a moment for a server that is gone. */
  static void closeAll(List<? extends AutoCloseable> clients) throws InterruptedException {
    List<Thread> closers = new ArrayList<>();
    for (AutoCloseable client : clients) {
      closers.add(
          new Thread(
              new FutureTask<>(
                  () -> {
                    client.close();
                    return null;
                  })));
    }
    closers.forEach(Thread::start);
    for (Thread closer : closers) {
      closer.join();
    }
  }
}
