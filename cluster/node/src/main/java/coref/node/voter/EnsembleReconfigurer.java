package coref.node.voter;

import com.google.common.collect.Sets;
import com.google.common.util.concurrent.RateLimiter;
import coref.config.NodeAddress;
import coref.config.NodeConfig;
import coref.config.NodePort;
import coref.coordination.patches.RecoveringQuorumPeer;
import coref.coordination.zookeeper.ClusterMember;
import coref.coordination.zookeeper.ClusterMembers;
import coref.coordination.zookeeper.FailureDetector;
import coref.coordination.zookeeper.LostVoters;
import coref.coordination.zookeeper.MembershipCache;
import coref.coordination.zookeeper.VoterEnsemble;
import coref.coordination.zookeeper.VoterStatus;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.rpc.StatusClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.admin.ZooKeeperAdmin;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps five voters, by the {@link VoterChoice}, and forgets members that are gone. It acts only
 * beside ZooKeeper's leader, and each change names the version that it replaces, so under a deposed
 * leader it changes no voter.
 */
final class EnsembleReconfigurer {
  private static final Logger LOG = LoggerFactory.getLogger(EnsembleReconfigurer.class);

  /** How long a new voter may take to start and to copy the tree, before another is tried. */
  private static final Duration JOIN_TIMEOUT = Duration.ofMinutes(1);

  private final NodeConfig node;
  private final RecoveringQuorumPeer peer;
  private final FailureDetector<NodeAddress> silentVoters;
  private final FailureDetector<NodeAddress> silentObservers = new FailureDetector<>(JOIN_TIMEOUT);
  private final FailureDetector<ClusterMember> downMembers;
  private final RateLimiter warnings = RateLimiter.create(1.0 / 30);

  private final VoterCandidates candidates;
  private CuratorFramework curator;
  private MembershipCache membership;

  EnsembleReconfigurer(NodeConfig node, RecoveringQuorumPeer peer) {
    this.node = node;
    this.peer = peer;
    this.candidates = new VoterCandidates(node.seeds());
    this.silentVoters = new FailureDetector<>(node.lostAfter());
    this.downMembers = new FailureDetector<>(node.lostAfter());
  }

  void step() {
    try {
      if (peer.status().filter(VoterStatus::leads).isEmpty()) {
        silentVoters.reset();
        silentObservers.reset();
        downMembers.reset();
        candidates.reset();
        return;
      }
      if (membership == null) {
        curator = ZooKeeperClients.connect(node);
        membership = new MembershipCache(curator);
      }
      ClusterMembers members = membership.get();
      removeLostMembers(members);
      maintainVoters(members);
    } catch (IOException | RuntimeException e) {
      LOG.warn("Could not tend the voters: {}", e.toString());
    }
  }

  private void removeLostMembers(ClusterMembers members) throws IOException {
    for (ClusterMember lost :
        downMembers.timedOut(members.all().stream().filter(member -> !member.live()).toList())) {
      LOG.warn("Node {} is lost, and no longer a member", lost.id());
      membership.giveUp(lost);
    }
  }

  private void maintainVoters(ClusterMembers members) throws IOException {
    VoterEnsemble now = peer.ensemble();
    Map<NodeAddress, VoterStatus> heard = VoterStatus.askAll(now, StatusClient.of(node));
    heard.values().removeIf(voter -> !voter.follows(peer.getMyId()));
    Set<NodeAddress> lost = new HashSet<>();
    lost.addAll(silentVoters.timedOut(Sets.difference(Set.copyOf(now.voters()), heard.keySet())));
    Set<NodeAddress> stuck =
        silentObservers.timedOut(
            Sets.difference(Set.copyOf(now.joining().values()), heard.keySet()));
    lost.addAll(stuck);
    candidates.noteFailed(stuck);
    VoterChoice choice = candidates.choice(curator, members);
    Set<NodeAddress> awaited = awaited(now, heard.keySet(), LostVoters.inForce(node));
    if (!awaited.isEmpty()) {
      if (lost.containsAll(awaited) && warnings.tryAcquire()) {
        LOG.warn(VoterEnsemble.adviceWhileAwaiting(awaited));
      }
      return;
    }
    VoterEnsemble next = next(now, node.address(), members, choice, heard.keySet(), lost);
    if (!next.voters().contains(node.address())) {
      // The registers answer during an election, but not between accepting a list and loading it.
      // A leader that removed itself would put an election between those two.
      LOG.info("This voter is to leave. Resigning, so that the next leader removes it");
      peer.resign();
    } else if (!next.equals(now)) {
      LOG.info(
          "Changing the voters from {} to {}, with {} joining",
          now.byId(),
          next.byId(),
          next.joining());
      ZooKeeperClients.call(() -> reconfigure(now, next));
    }
  }

  /**
   * The voters without which the list must not change. Two of three could change it, but if they
   * went back to old copies of their disks, the third would join them in the past. Once the
   * operator has declared it lost, its disk counts as stale.
   */
  static Set<NodeAddress> awaited(
      VoterEnsemble now, Set<NodeAddress> serving, Set<NodeAddress> declaredLost) {
    return now.size() > NodeConfig.REPLICATION_FACTOR
        ? Set.of()
        : Sets.difference(Set.copyOf(now.voters()), Sets.union(serving, declaredLost));
  }

  private byte[] reconfigure(VoterEnsemble now, VoterEnsemble next) throws Exception {
    String self = node.address().hostAndPort(NodePort.VOTER_CLIENT);
    try (ZooKeeperAdmin admin =
        new ZooKeeperAdmin(self, ZooKeeperClients.SESSION_MILLIS, event -> {})) {
      return admin.reconfigure(null, null, next.servers(), now.version(), null);
    }
  }

  /**
   * One step at a time. A new voter joins as an observer, and gets a vote when it has caught up
   * with the leader: with a vote before that, it would count like a second failure.
   */
  static VoterEnsemble next(
      VoterEnsemble now,
      NodeAddress leader,
      ClusterMembers members,
      VoterChoice choice,
      Set<NodeAddress> serving,
      Set<NodeAddress> lost) {
    List<NodeAddress> available = members.available().stream().map(ClusterMember::address).toList();
    List<NodeAddress> spares = new ArrayList<>(available);
    spares.removeAll(now.voters());
    Optional<NodeAddress> newcomer = now.joining().values().stream().findAny();
    Optional<NodeAddress> lostOrDraining = leaving(now, members, lost);
    Optional<VoterChoice.Move> move =
        lostOrDraining.isEmpty() && serving.containsAll(now.voters())
            ? choice.improvement(now, leader, newcomer.map(List::of).orElse(spares))
            : Optional.empty();
    Optional<NodeAddress> leaving = lostOrDraining.or(() -> move.map(VoterChoice.Move::from));
    boolean vacancy = leaving.isPresent() || now.size() < VoterEnsemble.VOTERS;
    if (newcomer.isPresent()) {
      if (!vacancy || !spares.contains(newcomer.get()) || lost.contains(newcomer.get())) {
        return now.without(newcomer.get());
      }
      VoterEnsemble promoted = leaving.map(now::without).orElse(now).promoted();
      return serving.contains(newcomer.get()) ? ifSafe(now, promoted, serving) : now;
    }
    if (vacancy && !spares.isEmpty()) {
      VoterEnsemble staying = leaving.map(now::without).orElse(now);
      return now.joinedBy(
          move.map(VoterChoice.Move::to).orElseGet(() -> choice.newcomer(staying, spares)));
    }
    // Without a spare, a node that is up would only be chosen again.
    return leaving
        .filter(voter -> now.size() > NodeConfig.REPLICATION_FACTOR && !available.contains(voter))
        .map(voter -> ifSafe(now, now.without(voter), serving))
        .orElse(now);
  }

  private static Optional<NodeAddress> leaving(
      VoterEnsemble now, ClusterMembers members, Set<NodeAddress> lost) {
    Stream<NodeAddress> draining =
        members.all().stream().filter(ClusterMember::draining).map(ClusterMember::address);
    return Stream.concat(lost.stream(), draining).filter(now.voters()::contains).findFirst();
  }

  private static VoterEnsemble ifSafe(
      VoterEnsemble now, VoterEnsemble next, Set<NodeAddress> serving) {
    return now.mayBecome(next, serving) ? next : now;
  }
}
