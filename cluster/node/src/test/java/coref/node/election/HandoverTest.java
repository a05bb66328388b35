package coref.node.election;

import static coref.replication.storage.StorageTestCluster.await;
import static coref.replication.storage.StorageTestCluster.retry;
import static coref.replication.storage.StorageTestCluster.signal;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.config.NodeConfig;
import coref.coordination.process.ChildSpec;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.node.NodeSupervisor;
import coref.replication.storage.StorageTestCluster;
import coref.store.snapshot.EpochAttempts;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.EpochPointer.DeposedException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import org.apache.curator.framework.CuratorFramework;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Real supervisors and voters, whose candidates are idle processes. This JVM stands for election in
 * their names, on sessions that stay alive. So a handover that waits for a session never happens.
 */
@Tag("slow")
@Timeout(120)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class HandoverTest {
  private static final int NODES = 4;

  /** No test stops this node, so the sessions use its voter. */
  private static final int SAFE = 3;

  @TempDir static Path dir;
  private static StorageTestCluster fixture;

  private CuratorFramework curator;

  static final class Node {
    public static void main(String[] args) throws Exception {
      NodeSupervisor.run(
          NodeConfig.read(Path.of(args[0])),
          Optional.of(Path.of(args[0])),
          node -> List.of(ChildSpec.everywhere(DistributorProcesses.CANDIDATE, Idle.class, 32)));
    }
  }

  static final class Idle {
    public static void main(String[] args) throws InterruptedException {
      Thread.currentThread().join();
    }
  }

  private record Candidate(long pid, DistributorElection election, CountDownLatch deposed) {}

  @BeforeAll
  static void start() throws Exception {
    fixture = new StorageTestCluster(dir, 600, Node.class);
    fixture.up(NODES);
  }

  @AfterAll
  static void stop() throws Exception {
    fixture.close();
  }

  @AfterEach
  void leaveTheElection() {
    curator.close();
  }

  @Test
  @Order(1)
  void aCrashedLeaderIsReplacedAndCannotCommit() throws Exception {
    Candidate leader = stand(0);
    String znode = leader.election.awaitLeadership();
    EpochPointer pointer = fixture.storage(SAFE).fencedBy(znode).pointer();
    EpochAttempts attempts = EpochAttempts.of(retry(pointer::latest).epoch() + 1);
    pointer.progress().record(attempts);
    Candidate next = standNextInLine(1);

    signal("KILL", leader.pid);

    next.election.awaitLeadership();
    leader.deposed.await();
    assertThatThrownBy(() -> pointer.progress().record(attempts))
        .isInstanceOf(DeposedException.class);
  }

  @Test
  @Order(2)
  void aLateDeletionSparesASuccessorOnTheSameNodeAndOneWithTheSamePid() throws Exception {
    NodeConfig node = fixture.node(1);
    String onSameNode = stand(1, 12).election.awaitLeadership();
    Candidate withSamePid = stand(2, 1);
    await("the line", () -> withSamePid.election.leaderToSucceed().isPresent());

    CandidateZnodes.deleteOfEnded(curator, node, 1).join();

    assertThat(curator.checkExists().forPath(onSameNode)).isNotNull();
    assertThat(curator.getChildren().forPath(CandidateZnodes.PATH)).hasSize(2);
  }

  @Test
  @Order(3)
  void aRestartedNodeDoesNotWaitBehindItsOwnEarlierCandidate() throws Exception {
    Candidate earlier = stand(1, 1);
    String znode = earlier.election.awaitLeadership();

    assertThat(stand(1, 1).election.awaitLeadership()).isNotEqualTo(znode);
  }

  @Test
  @Order(4)
  void aLeaderWhoseNodeIsPausedIsReplaced() throws Exception {
    Candidate leader = stand(1);
    leader.election.awaitLeadership();
    Candidate next = standNextInLine(SAFE);
    SilentLeaderCheck.start(fixture.node(SAFE), next.election);
    long group = -fixture.status(1).pid();

    signal("STOP", group);
    try {
      next.election.awaitLeadership();
    } finally {
      signal("CONT", group);
    }

    leader.deposed.await();
  }

  @Test
  @Order(5)
  void aNodeThatIsStoppedPassesThePostOn() throws Exception {
    Candidate leader = stand(2);
    String znode = leader.election.awaitLeadership();
    Candidate next = standNextInLine(SAFE);

    signal("TERM", fixture.status(2).pid());

    next.election.awaitLeadership();
    assertThat(retry(() -> exists(znode))).isFalse();
  }

  /** The stopped node may have been that of ZooKeeper's leader. */
  private boolean exists(String znode) throws Exception {
    return ZooKeeperClients.call(() -> curator.checkExists().forPath(znode)) != null;
  }

  private Candidate standNextInLine(int node) throws Exception {
    Candidate next = stand(node);
    await("the line", () -> next.election.leaderToSucceed().isPresent());
    return next;
  }

  private Candidate stand(int node) throws Exception {
    await("a candidate", () -> fixture.status(node).joined() && pidOn(node) != null);
    return stand(node, pidOn(node));
  }

  private Candidate stand(int node, long pid) throws Exception {
    if (curator == null) {
      curator = fixture.curator(SAFE);
      curator.blockUntilConnected();
    }
    CountDownLatch deposed = new CountDownLatch(1);
    return new Candidate(
        pid,
        new DistributorElection(curator, fixture.node(node).address(), pid, deposed::countDown),
        deposed);
  }

  private static Long pidOn(int node) throws Exception {
    return fixture.status(node).children().get(DistributorProcesses.CANDIDATE);
  }
}
