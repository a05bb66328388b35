package coref.node.election;

import static coref.replication.storage.StorageTestCluster.retry;
import static org.assertj.core.api.Assertions.assertThat;

import coref.coordination.placement.SegmentLoadClient;
import coref.coordination.zookeeper.MembershipCache;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.replication.replicas.ReplicaPlan;
import coref.replication.storage.ClusterStorage;
import coref.replication.storage.StorageTestCluster;
import coref.workers.WorkerConnections;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.KeeperException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
final class DistributorTermTest {
  private static final String LEADER = "/test/leader-0000000001";
  private static final String PLAN = "/coref/replicas/plan";

  /** The stored placement is read by the first, and the servers that are down by the second. */
  private final Set<String> failingOnce = new HashSet<>(Set.of("getData", "getChildren"));

  @Test
  void aTermBeginsAndDeletesSparksZnodesAlthoughEachStepFailsOnce(@TempDir Path dir)
      throws Exception {
    try (StorageTestCluster fixture = new StorageTestCluster(dir, 600)) {
      fixture.up(3);
      CuratorFramework curator = fixture.curator(0);
      ClusterStorage storage = fixture.storage(0);
      retry(
          () -> {
            ZooKeeperClients.ensure(curator, LEADER);
            ZooKeeperClients.ensure(curator, "/spark/master_status/app_1");
            return storage.pointer().latest();
          });
      try (MembershipCache members = new MembershipCache(curator)) {
        StandbyDistributor standby =
            new StandbyDistributor(
                storage,
                members,
                (node, shards, manifest) -> new CompletableFuture<>(),
                WorkerConnections.open(fixture.node(0), members::get));

        var unused =
            new DistributorTerm(fixture.node(0), unreliable(curator), LEADER, standby, all -> all);

        retry(
            () -> {
              if (curator.checkExists().forPath("/spark") != null) {
                throw new IOException("the state of Spark's masters is still there");
              }
              return null;
            });
      }
    }
    assertThat(failingOnce).isEmpty();
  }

  @Test
  void aTermsFirstPlacementGivesNoShardToANodeThatItsPredecessorFoundFull(@TempDir Path dir)
      throws Exception {
    try (StorageTestCluster fixture = new StorageTestCluster(dir, 600)) {
      fixture.up(3);
      CuratorFramework curator = fixture.curator(0);
      ClusterStorage storage = fixture.storage(0);
      ReplicaPlan inherited =
          new ReplicaPlan(1, List.of(), List.of(), false, Set.of(fixture.node(2).address()));
      retry(
          () -> {
            ZooKeeperClients.ensure(curator, LEADER);
            ZooKeeperClients.ensure(curator, PLAN);
            ZooKeeperClients.call(() -> curator.setData().forPath(PLAN, inherited.toBytes()));
            return storage.pointer().latest();
          });
      Set<String> loading = new HashSet<>();
      try (MembershipCache members = new MembershipCache(curator)) {
        while (members.get().available().size() < 3) {
          Thread.sleep(50);
        }
        SegmentLoadClient servers =
            (node, shards, manifest) -> {
              loading.add(node);
              return new CompletableFuture<>();
            };
        StandbyDistributor standby =
            new StandbyDistributor(
                storage, members, servers, WorkerConnections.open(fixture.node(0), members::get));

        var unused = new DistributorTerm(fixture.node(0), curator, LEADER, standby, all -> all);
      }
      assertThat(loading).containsOnly(fixture.node(0).id(), fixture.node(1).id());
    }
  }

  private CuratorFramework unreliable(CuratorFramework curator) {
    InvocationHandler lost =
        (builder, method, arguments) -> {
          throw new KeeperException.ConnectionLossException();
        };
    return proxy(
        CuratorFramework.class,
        (client, method, arguments) ->
            failingOnce.remove(method.getName())
                ? proxy(method.getReturnType(), lost)
                : method.invoke(curator, arguments));
  }

  private static <T> T proxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
