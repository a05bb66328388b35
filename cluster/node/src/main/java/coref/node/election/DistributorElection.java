package coref.node.election;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import coref.config.NodeAddress;
import coref.coordination.zookeeper.ZooKeeperClients;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.recipes.cache.ChildData;
import org.apache.curator.framework.recipes.cache.CuratorCache;
import org.apache.curator.framework.recipes.cache.CuratorCacheListener;
import org.apache.curator.framework.recipes.leader.LeaderLatch;
import org.apache.curator.framework.recipes.leader.LeaderLatchListener;

/**
 * Leader election among the candidates for distributor. A leader may be deposed long before it
 * hears of it, so its writes are fenced: each is conditional on its ephemeral znode.
 *
 * <p>That znode goes when its session ends, or sooner: the supervisor deletes it once the process
 * has ended, and the {@link SilentLeaderCheck} once the whole node is silent.
 */
final class DistributorElection {
  /**
   * A candidate moves up when the leader is lost, and its core is then needed for catching up. But
   * in a rolling restart it has to be ready before the next node stops.
   */
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(3);

  private final CuratorFramework curator;
  private final LeaderLatch latch;
  private final CuratorCache candidates;
  private final CountDownLatch elected = new CountDownLatch(1);

  /** Joins the line of candidates, as the process with this pid. */
  DistributorElection(CuratorFramework curator, NodeAddress node, long pid, Runnable whenDeposed)
      throws IOException {
    this.curator = curator;
    // A node runs one candidate at a time, so any other was left by an earlier supervisor.
    ResignationPolicy.withGrace(
        () -> {
          CandidateZnodes.delete(curator, owner -> CandidateZnodes.isOn(node, owner));
          return null;
        },
        System::nanoTime);
    latch = new LeaderLatch(curator, CandidateZnodes.PATH, CandidateZnodes.owner(node, pid));
    latch.addListener(
        new LeaderLatchListener() {
          @Override
          public void isLeader() {
            elected.countDown();
          }

          @Override
          public void notLeader() {
            whenDeposed.run();
          }
        });
    candidates = CuratorCache.build(curator, CandidateZnodes.PATH);
    // The latch does not watch its own znode.
    CuratorCacheListener ownDeletion =
        CuratorCacheListener.builder()
            .forDeletes(
                deleted -> {
                  if (deleted.getPath().equals(latch.getOurPath())) {
                    whenDeposed.run();
                  }
                })
            .build();
    candidates.listenable().addListener(ownDeletion);
    candidates.start();
    ZooKeeperClients.call(
        () -> {
          latch.start();
          return latch;
        });
  }

  /** Waits until this candidate leads, or has been next in line for a while. */
  void awaitNextInLine() throws InterruptedException {
    for (int looks = 0; looks < 2; looks = leaderToSucceed().isPresent() ? looks + 1 : 0) {
      if (elected.await(POLL_INTERVAL.toMillis(), MILLISECONDS)) {
        return;
      }
    }
  }

  /** The leader's znode as last heard, if this candidate is next in line. It does not block. */
  Optional<ChildData> leaderToSucceed() {
    List<ChildData> line =
        candidates.stream()
            .filter(znode -> !znode.getPath().equals(CandidateZnodes.PATH))
            .sorted(Comparator.comparingLong(znode -> znode.getStat().getCzxid()))
            .toList();
    return line.size() > 1 && line.get(1).getPath().equals(latch.getOurPath())
        ? Optional.of(line.get(0))
        : Optional.empty();
  }

  void depose(ChildData leader) throws IOException {
    ZooKeeperClients.call(() -> curator.delete().quietly().forPath(leader.getPath()));
  }

  /** Waits to be elected, and returns the leader's znode. */
  String awaitLeadership() throws InterruptedException {
    elected.await();
    return latch.getLastPathIsLeader();
  }
}
