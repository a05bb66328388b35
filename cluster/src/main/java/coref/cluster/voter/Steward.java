package coref.cluster.voter;

import com.google.common.collect.Sets;
import coref.cluster.config.Address;
import coref.cluster.config.NodeConfig;
import coref.cluster.config.Port;
import coref.cluster.patches.zookeeper.CautiousPeer;
import coref.cluster.zookeeper.Absences;
import coref.cluster.zookeeper.Ensemble;
import coref.cluster.zookeeper.Member;
import coref.cluster.zookeeper.Members;
import coref.cluster.zookeeper.Membership;
import coref.cluster.zookeeper.VoterStatus;
import coref.cluster.zookeeper.ZooKeepers;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.zookeeper.admin.ZooKeeperAdmin;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps five voters, and forgets members that are gone. It acts only beside ZooKeeper's leader, and
 * each change names the version that it replaces, so a deposed steward changes no voter.
 */
final class Steward {
  private static final Logger LOG = LoggerFactory.getLogger(Steward.class);

  /** How long a newcomer may take to start and to copy the tree, before another is tried. */
  private static final Duration JOINING = Duration.ofMinutes(1);

  private final NodeConfig node;
  private final CautiousPeer peer;
  private final Absences<Address> silentVoters;
  private final Absences<Address> silentNewcomers = new Absences<>(JOINING);
  private final Absences<Member> downMembers;

  private Membership membership;

  Steward(NodeConfig node, CautiousPeer peer) {
    this.node = node;
    this.peer = peer;
    this.silentVoters = new Absences<>(node.lostAfter());
    this.downMembers = new Absences<>(node.lostAfter());
  }

  void step() {
    try {
      if (peer.status().filter(VoterStatus::leads).isEmpty()) {
        silentVoters.forget();
        silentNewcomers.forget();
        downMembers.forget();
        return;
      }
      if (membership == null) {
        membership = new Membership(ZooKeepers.connect(node));
      }
      Members members = membership.get();
      forgetLostMembers(members);
      keepVoters(members);
    } catch (IOException | RuntimeException e) {
      LOG.warn("Could not tend the voters: {}", e.toString());
    }
  }

  private void forgetLostMembers(Members members) throws IOException {
    for (Member lost :
        downMembers.tooLong(members.all().stream().filter(member -> !member.live()).toList())) {
      LOG.warn("Node {} is lost, and no longer a member", lost.id());
      membership.remove(lost);
    }
  }

  private void keepVoters(Members members) throws IOException {
    Ensemble now = peer.ensemble();
    Map<Address, VoterStatus> heard = VoterStatus.askAll(now, node.secret());
    heard.values().removeIf(voter -> !voter.follows(peer.getMyId()));
    Set<Address> lost = new HashSet<>();
    lost.addAll(silentVoters.tooLong(Sets.difference(Set.copyOf(now.voters()), heard.keySet())));
    lost.addAll(
        silentNewcomers.tooLong(
            Sets.difference(Set.copyOf(now.joining().values()), heard.keySet())));
    Ensemble next = next(now, members, heard.keySet(), lost);
    if (!next.equals(now)) {
      LOG.info(
          "Changing the voters from {} to {}, with {} joining",
          now.byId(),
          next.byId(),
          next.joining());
      ZooKeepers.call(() -> reconfigure(now, next));
    }
  }

  private byte[] reconfigure(Ensemble now, Ensemble next) throws Exception {
    String self = node.address().hostAndPort(Port.VOTER_CLIENT);
    try (ZooKeeperAdmin admin = new ZooKeeperAdmin(self, ZooKeepers.SESSION_MILLIS, event -> {})) {
      return admin.reconfigure(null, null, next.servers(), now.version(), null);
    }
  }

  /**
   * One step at a time. A newcomer joins without a vote, and gets one when it is level with the
   * leader: with a vote before that, it would be as good as a second failure.
   */
  static Ensemble next(Ensemble now, Members members, Set<Address> serving, Set<Address> lost) {
    List<Address> available = members.available().stream().map(Member::address).toList();
    List<Address> spares = new ArrayList<>(available);
    spares.removeAll(now.voters());
    Optional<Address> leaving = leaving(now, members, lost);
    boolean vacancy = leaving.isPresent() || now.size() < Ensemble.VOTERS;

    Optional<Address> newcomer = now.joining().values().stream().findAny();
    if (newcomer.isPresent()) {
      if (!vacancy || !spares.contains(newcomer.get()) || lost.contains(newcomer.get())) {
        return now.without(newcomer.get());
      }
      Ensemble promoted = leaving.map(now::without).orElse(now).promoted();
      return serving.contains(newcomer.get()) ? ifSafe(now, promoted, serving) : now;
    }
    if (vacancy && !spares.isEmpty()) {
      // At random, so that a spare whose voter cannot start is not chosen again and again.
      Collections.shuffle(spares);
      return now.joinedBy(spares.get(0));
    }
    // Without a spare, a node that is up would only be chosen again.
    return leaving
        .filter(voter -> now.size() > NodeConfig.COPIES && !available.contains(voter))
        .map(voter -> ifSafe(now, now.without(voter), serving))
        .orElse(now);
  }

  private static Optional<Address> leaving(Ensemble now, Members members, Set<Address> lost) {
    Stream<Address> draining = members.all().stream().filter(Member::draining).map(Member::address);
    return Stream.concat(lost.stream(), draining).filter(now.voters()::contains).findFirst();
  }

  /** Only those that vote already can confirm a change, so they must be a quorum after it too. */
  private static Ensemble ifSafe(Ensemble now, Ensemble next, Set<Address> serving) {
    long staying =
        next.voters().stream().filter(now.voters()::contains).filter(serving::contains).count();
    return staying >= next.quorum() ? next : now;
  }
}
