package coref.coordination.register;

import com.google.common.collect.Lists;
import coref.config.NodeAddress;
import coref.coordination.zookeeper.ClusterMember;
import coref.coordination.zookeeper.ClusterMembers;
import coref.dataflow.codec.Hashes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;

/**
 * Chooses the gateways that make quorum rounds for the others. Gateways need not agree on them. No
 * voter is one, and they are taken from the end of the list, since the first nodes write the log.
 */
public final class Relays implements Supplier<List<NodeAddress>> {
  private static final int NODES_PER_RELAY = 12;

  /** Each relay adds its rounds to the voters' load, and takes calls off the other relays. */
  private static final int MAX_RELAYS = 8;

  private final NodeAddress self;
  private final Supplier<ClusterMembers> members;
  private ClusterMembers chosenAmong;
  private List<NodeAddress> chosen;

  public Relays(NodeAddress self, Supplier<ClusterMembers> members) {
    this.self = self;
    this.members = members;
  }

  /** In the order in which this node tries them. Empty if every node is a voter. */
  @Override
  @SuppressWarnings("ReferenceEquality") // Comparing a thousand members would cost more.
  public synchronized List<NodeAddress> get() {
    ClusterMembers now = members.get();
    if (now != chosenAmong) {
      chosenAmong = now;
      chosen = choose(now);
    }
    return chosen;
  }

  private static List<NodeAddress> among(ClusterMembers members) {
    List<ClusterMember> available = members.available();
    return Lists.reverse(available).stream()
        .map(ClusterMember::address)
        .filter(address -> !members.voters().contains(address))
        .limit(Math.min(MAX_RELAYS, (available.size() - 1) / NODES_PER_RELAY + 1))
        .toList();
  }

  private List<NodeAddress> choose(ClusterMembers now) {
    List<NodeAddress> relays = new ArrayList<>(among(now));
    int own = relays.indexOf(self);
    if (own < 0 && !relays.isEmpty()) {
      own = Math.floorMod(Hashes.of(self.toString()), relays.size());
    }
    Collections.rotate(relays, -own);
    return List.copyOf(relays);
  }
}
