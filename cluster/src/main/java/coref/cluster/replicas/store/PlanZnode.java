package coref.cluster.replicas.store;

import coref.cluster.bookkeeper.LedgerClient;
import coref.cluster.config.NodeConfig;
import coref.cluster.replicas.ReplicaPlan;
import coref.cluster.replicas.folder.ReplicaService;
import coref.cluster.zookeeper.ZooKeeperClients;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.recipes.cache.ChildData;
import org.apache.curator.framework.recipes.cache.CuratorCache;
import org.apache.zookeeper.ZooKeeper;

/** A cached view of the {@link ReplicaPlan}, which the distributor keeps in ZooKeeper. */
public final class PlanZnode implements AutoCloseable {
  /** Once this exists, the cluster uses the replica store for good. */
  static final String ROOT = "/coref/replicas";

  static final String PATH = ROOT + "/plan";

  private static final Duration FIRST_PLAN_TIMEOUT = Duration.ofSeconds(15);

  private final CuratorCache cache;
  private final CompletableFuture<Void> loaded = new CompletableFuture<>();
  private volatile Optional<ReplicaPlan> current = Optional.empty();

  PlanZnode(CuratorFramework curator) {
    cache = CuratorCache.build(curator, PATH, CuratorCache.Options.SINGLE_NODE_CACHE);
    cache.listenable().addListener((type, before, after) -> changed(after));
    cache.start();
  }

  /**
   * Fails if the cluster has switched to the replica store and this node has not. It would take
   * every segment for a ledger that has been deleted.
   */
  public static void requireSameStore(NodeConfig node, ZooKeeper session) throws IOException {
    if (!node.usesReplicaStore()
        && (Files.exists(ReplicaService.historyFile(node))
            || ZooKeeperClients.call(() -> session.exists(ROOT, false)) != null)) {
      throw new IOException(
          "This cluster keeps its segments as replicas, and cannot go back to ledgers. Start this"
              + " node with --set segment-store=replicas.");
    }
  }

  private void changed(ChildData znode) {
    if (znode != null && znode.getData().length > 0) {
      current = Optional.of(ReplicaPlan.fromBytes(znode.getData()));
      loaded.complete(null);
    }
  }

  Optional<ReplicaPlan> ifKnown() {
    return current;
  }

  /** It waits only for the first. */
  ReplicaPlan get() throws IOException {
    LedgerClient.await(loaded, FIRST_PLAN_TIMEOUT);
    return current.orElseThrow();
  }

  @Override
  public void close() {
    cache.close();
  }
}
