package coref.coordination.health;

import com.google.common.hash.Hashing;
import coref.common.Periodic;
import coref.config.NodeAddress;
import coref.coordination.zookeeper.ClusterMember;
import coref.coordination.zookeeper.ClusterMembers;
import coref.coordination.zookeeper.NodeRegistration;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.data.Stat;

/**
 * A supervisor's watch over its own node's link and disk. It keeps the node's entry among the
 * {@link ImpairedNodes}. It counts ticks and reads no clock, and it logs nothing, since the disk
 * may hang.
 */
public final class HealthCheck {
  private static final int PEERS = 4;

  /** A sound link is probed only once in so many ticks. */
  private static final int TICKS_PER_CALM_PROBE = 6;

  private static final long HUNG_DISK_TICKS = Duration.ofSeconds(3).dividedBy(LinkProbes.TICK);

  private static final Duration REPORT_INTERVAL = Duration.ofMillis(250);

  private final NodeAddress self;
  private final NodeRegistration registration;
  private final LinkQuality quality = new LinkQuality();
  private final LinkProbes probes = new LinkProbes(quality);
  private ClusterMembers members;
  private List<NodeAddress> peers = List.of();
  private int nextPeer;
  private volatile long tick;
  private volatile Long writingSince;
  private volatile Impairment link;

  /** The znode that may exist, and the session that is known to have made it. */
  private String reported;

  private long reportedInSession;

  public HealthCheck(NodeAddress self, NodeRegistration registration) {
    this.self = self;
    this.registration = registration;
  }

  /** The report has a thread of its own, since it is slow just when it matters. */
  public void start() {
    Periodic.start("health-check", LinkProbes.TICK, this::tick);
    Periodic.start("health-report", REPORT_INTERVAL, this::report);
  }

  /** Runs a small, synced write. While that takes too long, the disk is reported to hang. */
  public void timeWrite(Runnable write) {
    writingSince = tick;
    write.run();
    writingSince = null;
  }

  private void tick() {
    long now = tick + 1;
    tick = now;
    probes.tick();
    link = quality.verdict().orElse(null);
    if (now % TICKS_PER_CALM_PROBE == 0 || quality.isInDoubt()) {
      choosePeers();
      if (!peers.isEmpty()) {
        nextPeer = (nextPeer + 1) % peers.size();
        probes.begin(peers.get(nextPeer));
      }
    }
  }

  /**
   * By a hash of both, so that they are in all racks, seldom change, and are each probed by few.
   */
  private void choosePeers() {
    ClusterMembers now = registration.members();
    if (!now.equals(members)) {
      members = now;
      peers =
          now.all().stream()
              .filter(member -> member.live() && !member.address().equals(self))
              .map(ClusterMember::address)
              .sorted(Comparator.comparingInt(this::rankOf))
              .limit(PEERS)
              .toList();
    }
  }

  private int rankOf(NodeAddress peer) {
    return Hashing.murmur3_32_fixed().hashString(self + " " + peer, StandardCharsets.UTF_8).asInt();
  }

  private void report() {
    Long since = writingSince;
    Impairment found =
        since != null && tick - since > HUNG_DISK_TICKS ? Impairment.HUNG_DISK : link;
    String wanted = found == null ? null : ImpairedNodes.znodeOf(self, found);
    try {
      if (registration.curator().isPresent() && (wanted != null || reported != null)) {
        report(registration.curator().get(), wanted);
      }
    } catch (Exception e) {
      // ZooKeeper is out of reach. The next round tries again.
    }
  }

  private void report(CuratorFramework curator, String wanted) throws Exception {
    if (reported != null && !reported.equals(wanted)) {
      reportedInSession = 0;
      curator.delete().quietly().forPath(reported);
    }
    reported = wanted;
    long session = curator.getZookeeperClient().getZooKeeper().getSessionId();
    if (wanted != null && reportedInSession != session) {
      try {
        curator.create().creatingParentsIfNeeded().withMode(CreateMode.EPHEMERAL).forPath(wanted);
      } catch (KeeperException.NodeExistsException e) {
        Stat existing = curator.checkExists().forPath(wanted);
        if (existing == null || existing.getEphemeralOwner() != session) {
          return; // It goes with an earlier session.
        }
      }
      reportedInSession = session;
    }
  }
}
