package coref.replication.bookkeeper.bookie;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.common.DurableFiles;
import coref.config.NodeConfig;
import coref.config.NodeIdentity;
import coref.coordination.process.ChildSpec;
import coref.coordination.process.JvmOptions;
import coref.coordination.zookeeper.MembershipCache;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.replication.bookkeeper.LedgerClient;
import coref.replication.bookkeeper.LedgerInventory;
import coref.replication.bookkeeper.ZooKeeperPurgeTracker;
import coref.replication.bookkeeper.naming.Bookies;
import coref.replication.patches.RenewingZooKeeper;
import coref.replication.replicas.folder.LocalReplica;
import coref.replication.replicas.folder.ReplicaService;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.curator.framework.CuratorFramework;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The bookie's process: it stores the log's entries, and runs the {@link ReplicaMaintainer} of its
 * ledgers and the {@link ReplicaService} of the node's files.
 */
public final class BookieMain {
  private static final Logger LOG = LoggerFactory.getLogger(BookieMain.class);
  private static final String CLUSTER_ID = "/coref/id";
  private static final long CHECK_INTERVAL_MILLIS = 1_000;
  private static final int MIN_HEAP_MB = 160;

  private BookieMain() {}

  /** Its heap grows with the node's files, and stays small unless there are very many. */
  public static ChildSpec child(NodeConfig node) {
    return ChildSpec.everywhere(
        "bookie",
        BookieMain.class,
        Math.max(MIN_HEAP_MB, node.memoryMb() / 8),
        "-XX:MaxDirectMemorySize=256m",
        JvmOptions.QUICK_COMPILER_ONLY);
  }

  public static void main(String[] args) throws Exception {
    NodeConfig node = NodeConfig.load(Path.of(args[0]));
    LedgerClient ledgers = connect(node);
    checkCluster(node, ledgers);
    new LedgerInventory(ledgers).setRepairing(node.address(), true);
    new ZooKeeperPurgeTracker(() -> ledgers).claim(node.id(), node.address());
    DiskPurger.register(node, ledgers);
    HistoryMark mark = new HistoryMark(node, ledgers);
    UnloadableFiles unloadable = new UnloadableFiles(node);
    ReplicaService service =
        ReplicaService.listen(
            node, new ZooKeeperPurgeTracker(() -> ledgers).lastCollected().epoch());
    LocalReplica replica = service.replica();
    unloadable.beforeStart(ledgers, mark);
    LocalBookie bookie = LocalBookie.start(node, ledgers);
    unloadable.afterStart();
    LOG.info("The bookie is up");
    CuratorFramework curator = ZooKeeperClients.connect(node);
    MembershipCache membership = new MembershipCache(curator);
    if (!node.zone().isEmpty()) {
      ledgers.spreadOverZones(membership);
    }
    List<Thread> threads =
        List.of(
            new Thread(
                new ReplicaMaintainer(node, ledgers, bookie, membership, mark, replica), "repair"),
            new Thread(new LedgerCollector(node, ledgers, bookie, mark), "collector"),
            new Thread(new DiskPurger(node, ledgers, bookie, mark, replica), "purger"),
            new Thread(() -> service.run(mark::check), "replicas"));
    threads.forEach(Thread::start);
    BookieFolders folders = new BookieFolders(Bookies.folder(node));
    while (bookie.server().isRunning()
        && threads.stream().allMatch(Thread::isAlive)
        && folders.areStillThere(bookie)) {
      Thread.sleep(CHECK_INTERVAL_MILLIS);
    }
    Runtime.getRuntime().halt(1);
  }

  /** A bookie exits if it cannot register, so its requests wait for ZooKeeper however long. */
  private static LedgerClient connect(NodeConfig node) {
    while (true) {
      try {
        return LedgerClient.connect(node, RenewingZooKeeper.NO_TIMEOUT);
      } catch (IOException e) {
        LOG.info("Waiting for ZooKeeper");
      }
    }
  }

  /** A disk serves one cluster only. This also guards one that has no {@link HistoryMark} yet. */
  private static void checkCluster(NodeConfig node, LedgerClient ledgers) throws Exception {
    byte[] proposed = NodeIdentity.clusterOf(node).getBytes(UTF_8);
    LedgerClient.createIfAbsent(ledgers.zooKeeper(), CLUSTER_ID, proposed);
    String id = new String(ledgers.zooKeeper().getData(CLUSTER_ID, false, null), UTF_8);
    Path file = Bookies.folder(node).resolve("cluster-id");
    if (!DurableFiles.readChecked(file)
        .flatMap(text -> text.lines().findFirst())
        .orElse(id)
        .equals(id)) {
      throw new IOException(
          "%s holds another cluster's data. Check --seeds, or move the folder away."
              .formatted(file.getParent()));
    }
    // The second line stops the bookie of any release that would delete each file without a ledger.
    DurableFiles.replaceChecked(file, id + "\nreplicas\n");
  }
}
