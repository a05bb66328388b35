package coref.node.election;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import coref.config.NodeAddress;
import coref.config.NodePort;
import coref.coordination.zookeeper.ClusterMember;
import coref.coordination.zookeeper.ClusterMembers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class SilentLeaderCheckTest {
  private static final NodeAddress SELF = new NodeAddress("self", 7000);
  private static final NodeAddress LEADER = new NodeAddress("leader", 7000);
  private static final List<NodeAddress> VOTERS =
      List.of(SELF, LEADER, NodeAddress.parse("c"), NodeAddress.parse("d"), NodeAddress.parse("e"));
  private static final int ROUNDS = 3;
  private static final Duration SESSION = Duration.ofSeconds(10);

  private enum Fault {
    NONE,
    SUPERVISOR_HANGS,
    VOTER_RESTARTS,
    OBSERVER_STARVES,
    OBSERVER_IS_CUT_OFF,
    NODE_IS_SILENT;

    boolean answers(NodeAddress node, NodePort port) {
      return switch (this) {
        case NONE -> true;
        case SUPERVISOR_HANGS -> node.equals(SELF) || port != NodePort.SUPERVISOR;
        case VOTER_RESTARTS -> port != NodePort.VOTER_STATUS;
        case OBSERVER_STARVES -> false;
        case OBSERVER_IS_CUT_OFF -> node.equals(SELF) || node.equals(VOTERS.get(2));
        case NODE_IS_SILENT -> !node.equals(LEADER) && !node.equals(VOTERS.get(2));
      };
    }
  }

  private Fault fault;
  private long nanos;

  @Test
  void aLeaderIsDeposedExactlyWhenItsWholeNodeHasBeenSilentForTheLastRoundsOfItsTerm() {
    int verdicts = 0;
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      SilentLeaderCheck check = newCheck();
      for (int term = 0; term < 10; term++) {
        List<Fault> history = new ArrayList<>();
        for (int round = random.nextInt(20); round >= 0; round--) {
          if (fault == null || random.nextInt(3) == 0) {
            fault = Fault.values()[random.nextInt(Fault.values().length)];
          }
          history.add(0, fault);
          boolean silent =
              history.stream().takeWhile(Fault.NODE_IS_SILENT::equals).count() >= ROUNDS;
          assertThat(check.staysSilent("term-" + term, LEADER, VOTERS))
              .as("seed %d, latest first: %s", seed, history)
              .isEqualTo(silent);
          verdicts += silent ? 1 : 0;
        }
      }
      fault = null;
    }
    assertThat(verdicts).isPositive();
  }

  @Test
  void aSilentNodeGetsNoWorkUntilItsSessionWouldHaveEnded() {
    ClusterMember self = new ClusterMember("self", SELF, "", true, false);
    ClusterMember leader = new ClusterMember("leader", LEADER, "", true, false);
    ClusterMembers members = new ClusterMembers(List.of(leader, self), List.of(LEADER, SELF));
    SilentLeaderCheck check = newCheck();
    fault = Fault.NODE_IS_SILENT;

    while (!check.staysSilent("term", LEADER, VOTERS)) {
      assertThat(check.withoutSilentNode(members)).isEqualTo(members);
    }

    assertThat(check.withoutSilentNode(members).all()).containsExactly(self);
    nanos += SESSION.plusMillis(1).toNanos();
    assertThat(check.withoutSilentNode(members)).isEqualTo(members);
  }

  @Test
  void inALargeClusterOnlyANodeThatStillAcceptsConnectionsGetsFurtherRounds() {
    assertThat(roundsUntilDeposed(Set.of())).isEqualTo(ROUNDS);
    assertThat(roundsUntilDeposed(Set.of(NodePort.SUPERVISOR))).isEqualTo(6);
    assertThat(roundsUntilDeposed(Set.of(NodePort.VOTER_PEERS))).isEqualTo(6);
  }

  private int roundsUntilDeposed(Set<NodePort> accepting) {
    SilentLeaderCheck check = newCheck(6, accepting);
    fault = Fault.NODE_IS_SILENT;
    int rounds = 1;
    while (!check.staysSilent("term", LEADER, VOTERS)) {
      rounds++;
    }
    return rounds;
  }

  private SilentLeaderCheck newCheck() {
    return newCheck(ROUNDS, Set.of());
  }

  private SilentLeaderCheck newCheck(int rounds, Set<NodePort> accepting) {
    return new SilentLeaderCheck(
        SELF,
        (node, port) -> completedFuture(fault.answers(node, port)),
        (node, port) -> completedFuture(accepting.contains(port)),
        rounds,
        SESSION,
        () -> nanos);
  }
}
