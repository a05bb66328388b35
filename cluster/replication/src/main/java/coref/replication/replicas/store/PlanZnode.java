package coref.replication.replicas.store;

import coref.replication.bookkeeper.LedgerClient;
import coref.replication.replicas.ReplicaPlan;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.recipes.cache.ChildData;
import org.apache.curator.framework.recipes.cache.CuratorCache;

/** A cached view of the {@link ReplicaPlan}, which the distributor keeps in ZooKeeper. */
final class PlanZnode implements AutoCloseable {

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
