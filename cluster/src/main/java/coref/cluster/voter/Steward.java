package coref.cluster.voter;

import coref.cluster.node.Absences;
import coref.cluster.node.Address;
import coref.cluster.node.NodeConfig;
import coref.cluster.node.Port;
import coref.cluster.zookeeper.Ensemble;
import coref.cluster.zookeeper.Member;
import coref.cluster.zookeeper.Members;
import coref.cluster.zookeeper.Membership;
import coref.cluster.zookeeper.VoterStatus;
import coref.cluster.zookeeper.ZooKeepers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.zookeeper.admin.ZooKeeperAdmin;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps five voters, and forgets members that are gone. It acts only beside ZooKeeper's leader, and
 * each change names the version that it replaces, so a deposed steward changes no voter.
 */
final class Steward {
  private static final Logger LOG = LoggerFactory.getLogger(Steward.class);

  private final NodeConfig node;
  private final CautiousPeer peer;
  private final Absences<Address> silentVoters;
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
    List<Address> silent = now.voters().stream().filter(v -> !heard.containsKey(v)).toList();
    Ensemble next = next(now, members, Set.copyOf(silent), silentVoters.tooLong(silent));
    if (!next.equals(now)) {
      LOG.info("Changing the voters from {} to {}", now.byId(), next.byId());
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
   * At most one voter out and one in. A newcomer starts with an empty disk, so the voters that stay
   * must be a quorum without it.
   */
  static Ensemble next(Ensemble now, Members members, Set<Address> silent, Set<Address> lost) {
    List<Address> available = members.available().stream().map(Member::address).toList();
    List<Address> spares = new ArrayList<>(available);
    spares.removeAll(now.voters());
    // At random, so that a spare whose voter cannot start is not chosen again and again.
    Collections.shuffle(spares);
    List<Address> leaving = new ArrayList<>(lost);
    members.all().stream()
        .filter(member -> member.draining() && now.voters().contains(member.address()))
        .forEach(member -> leaving.add(member.address()));

    Ensemble next = now;
    if (!spares.isEmpty() && (!leaving.isEmpty() || now.size() < Ensemble.VOTERS)) {
      next = now.with(spares.get(0));
    }
    if (!leaving.isEmpty()
        && next.size() > NodeConfig.COPIES
        // Without a spare, a node that is up would only be chosen again.
        && !(spares.isEmpty() && available.contains(leaving.get(0)))) {
      next = next.without(leaving.get(0));
    }
    long staying =
        next.voters().stream().filter(v -> now.voters().contains(v) && !silent.contains(v)).count();
    return staying >= next.quorum() ? next : now;
  }
}
