package coref.replication.storage;

import static coref.replication.storage.StorageTestCluster.await;
import static coref.replication.storage.StorageTestCluster.retry;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import coref.common.BadInputException;
import coref.common.DurableFiles;
import coref.config.NodeAddress;
import coref.config.NodeConfig;
import coref.config.NodeIdentity;
import coref.config.NodePort;
import coref.coordination.zookeeper.ClusterDiscovery;
import coref.coordination.zookeeper.Founding;
import coref.coordination.zookeeper.LostVoters;
import coref.coordination.zookeeper.NodeRegistration;
import coref.coordination.zookeeper.NodeStatus;
import coref.coordination.zookeeper.VoterEnsemble;
import coref.coordination.zookeeper.VoterStatus;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.node.voter.LossDeclaration;
import coref.replication.bookkeeper.LedgerClient;
import coref.replication.bookkeeper.ZooKeeperPurgeTracker;
import coref.rpc.StatusClient;
import coref.rpc.StatusServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A cluster is founded once, and knows its nodes, their folders, and how far it has come. */
@EnabledOnOs(OS.LINUX)
class IdentityTest {
  private static final int NEVER_LOST = 600;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  private static NodeConfig like(
      NodeConfig node,
      String folder,
      NodeAddress address,
      List<NodeAddress> seeds,
      Map<String, String> settings) {
    return new NodeConfig(
        node.id(), folder, address, seeds, node.secretFile(), 2, 1, 1024, NEVER_LOST, settings);
  }

  private void change(NodeConfig node, List<NodeAddress> seeds, Map<String, String> settings)
      throws IOException {
    like(node, node.dir(), node.address(), seeds, settings).write(dir.resolve(node.id() + ".json"));
  }

  @Test
  void aFolderRefusesAnotherNodeAlsoIfAnEarlierVersionWroteIt() throws Exception {
    try (StorageTestCluster fixture = new StorageTestCluster(dir, NEVER_LOST)) {
      fixture.plan(3);
      NodeConfig owner = fixture.node(0);
      NodeConfig other =
          like(owner, owner.dir(), fixture.node(1).address(), owner.seeds(), Map.of());
      owner.save();
      NodeIdentity.requireOwnFolder(other);

      DurableFiles.replaceChecked(owner.path("bookie/cluster-id"), "earlier\n");
      assertThat(NodeIdentity.clusterOf(owner)).isEqualTo("earlier");
      assertThatThrownBy(() -> NodeIdentity.requireOwnFolder(other))
          .hasMessageContaining("the data of the node at " + owner.address());

      NodeIdentity.found(owner, "earlier");
      other.save();
      assertThatThrownBy(() -> NodeIdentity.requireOwnFolder(other))
          .isInstanceOf(BadInputException.class);
      NodeIdentity.requireOwnFolder(owner);
    }
  }

  @Test
  void aNodeRefusesAnEpochBelowOneThatItKnewBeforeItsRestart() throws Exception {
    try (StorageTestCluster fixture = new StorageTestCluster(dir, NEVER_LOST)) {
      fixture.plan(3);
      NodeConfig node = fixture.node(0);
      new EpochFloor(node).admit(6);
      await("the note", () -> Files.exists(node.path("newest-epoch/6.epoch")));

      EpochFloor restarted = new EpochFloor(node);
      assertThatThrownBy(() -> restarted.admit(1)).hasMessageContaining("has known epoch 6");
      assertThat(restarted.refusal()).isPresent();
      restarted.admit(6);
      assertThat(restarted.refusal()).isEmpty();
    }
  }

  @Test
  void theFoundingAsksASeedAgainThatMissesACall() throws Exception {
    List<StatusServer> seeds = new ArrayList<>();
    try (StorageTestCluster fixture = new StorageTestCluster(dir, NEVER_LOST)) {
      fixture.plan(3);
      AtomicInteger calls = new AtomicInteger();
      for (NodeConfig node : fixture.cluster.nodes()) {
        NodeStatus empty = new NodeStatus(0, "", VoterEnsemble.known(node), false, Map.of());
        seeds.add(
            new StatusServer(
                node,
                NodePort.SUPERVISOR,
                () -> empty,
                (call, id) ->
                    calls.incrementAndGet() == 2
                        ? failedFuture(new IOException("slow"))
                        : completedFuture(id)));
      }
      try {
        assertThat(Founding.found(fixture.node(0), StorageTestCluster.TIMEOUT)).isNotEmpty();
        assertThat(calls).hasValueGreaterThan(3);
      } finally {
        for (StatusServer seed : seeds) {
          seed.close();
        }
      }
    }
  }

  @Test
  @Tag("slow")
  void emptyFoldersAreFoundedOnceAndStrangersStayOut() throws Exception {
    try (StorageTestCluster fixture = new StorageTestCluster(dir, NEVER_LOST)) {
      fixture.plan(3);
      fixture.start(0, 1, 2);
      for (int node = 0; node < 3; node++) {
        assertThat(fixture.status(node).cluster()).isEmpty();
        assertThat(fixture.status(node).children()).isEmpty();
      }
      NodeConfig first = fixture.node(0);
      String id = Founding.found(first, StorageTestCluster.TIMEOUT);
      fixture.cluster.await(node -> Optional.empty(), StorageTestCluster.TIMEOUT);
      fixture.awaitBookies(fixture.cluster.nodes());
      await("the list of voters", () -> VoterEnsemble.known(first).version() > 0);
      assertThatThrownBy(() -> Founding.found(first, StorageTestCluster.TIMEOUT))
          .hasMessageContaining("founded only once");
      assertThat(first.path("bookie/cluster-id")).content().startsWith(id);

      NodeAddress elsewhere = new NodeAddress("127.0.0.1", 200);
      NodeConfig stranger = like(first, dir + "/stranger", elsewhere, first.seeds(), Map.of());
      NodeIdentity.found(stranger, "another");
      // Seeds that are silent for a second are not heard.
      Throwable refusal =
          retry(
              () ->
                  Optional.ofNullable(
                          catchThrowable(() -> new ClusterDiscovery(stranger, Optional.empty())))
                      .orElseThrow(() -> new IOException("The stranger was not refused")));
      assertThat(refusal).hasMessageContaining("another cluster than that of the seeds");
      assertThat(
              StatusClient.of(stranger)
                  .askAll(first.seeds(), NodePort.VOTER_STATUS, VoterStatus.class))
          .isEmpty();

      NodeConfig twin = like(first, dir + "/twin", elsewhere, first.seeds(), Map.of());
      try (var registration =
              new NodeRegistration(twin, new ClusterDiscovery(twin, Optional.empty()));
          LedgerClient ledgers = retry(() -> LedgerClient.connect(first))) {
        registration.start();
        await("the twin to find its namesake", () -> registration.namesake().isPresent());
        assertThat(registration.isAdmitted()).isFalse();
        assertThat(registration.mayAnswer()).isFalse();

        ZooKeeperPurgeTracker purges = new ZooKeeperPurgeTracker(() -> ledgers);
        assertThatThrownBy(() -> purges.claim(twin.id(), elsewhere))
            .hasMessageContaining("another node's");
        purges.confirm("replaced", 0);
        purges.claim("replaced", first.address());
        LedgerClient.createIfAbsent(
            ledgers.zooKeeper(), "/coref/live/replaced@" + elsewhere, new byte[0]);
        purges.claim("replaced", elsewhere);
        assertThat(purges.purgedByNode()).containsKey("replaced@" + first.address());
      }

      // It has lost its disk, and its seeds are long gone: the others find it.
      fixture.kill(2);
      DurableFiles.deleteTree(Path.of(fixture.node(2).dir()));
      List<NodeAddress> gone =
          List.of(elsewhere, new NodeAddress("127.0.0.1", 230), new NodeAddress("127.0.0.1", 260));
      change(fixture.node(2), gone, Map.of());
      fixture.start(2);
      await("the node to join", () -> fixture.status(2).joined());
      assertThat(fixture.status(2).cluster()).isEqualTo(id);
    }
  }

  @Test
  @Tag("slow")
  void twoOfFourGoOnByTheOperatorsWordWhichHoldsOnce() throws Exception {
    try (StorageTestCluster fixture = new StorageTestCluster(dir, NEVER_LOST)) {
      fixture.up(4);
      fixture.awaitVoters(4);
      var before = fixture.curator(0);
      retry(() -> ZooKeeperClients.call(() -> before.create().orSetData().forPath("/kept")));
      for (NodeConfig node : fixture.cluster.nodes()) {
        await("the list of voters", () -> VoterEnsemble.known(node).version() > 0);
      }
      fixture.kill(0, 1, 2, 3);
      fixture.start(0, 1);
      Set<NodeAddress> lost = Set.of(fixture.node(2).address(), fixture.node(3).address());
      LossDeclaration.declare(fixture.node(0), lost, Duration.ofMinutes(1));
      var after = fixture.curator(1);
      retry(() -> ZooKeeperClients.call(() -> after.setData().forPath("/kept")));

      for (int node : List.of(2, 3)) {
        DurableFiles.deleteTree(Path.of(fixture.node(node).dir()));
        fixture.start(node);
      }
      await("four voters", () -> VoterEnsemble.known(fixture.node(0)).size() == 4);
      fixture.awaitVoters(4);
      await("the word to be spent", () -> LostVoters.inForce(fixture.node(0)).isEmpty());
    }
  }
}
