package coref.coordination.register;

import com.google.common.collect.Lists;
import coref.config.NodeAddress;
import coref.coordination.zookeeper.ClusterMember;
import coref.coordination.zookeeper.ClusterMembers;
import coref.dataflow.codec.Hashes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Chooses the gateways that make quorum rounds for the others. Gateways need not agree on them. No
 * voter is one, and they are taken from the end of the list, since the first nodes write the log.
 *
 * <p>A relay costs a read one more call and a wait, and saves nothing while few reads share a
 * round. So a gateway uses one only while the cluster would be busy if all read as often as it
 * does. See journal/cheaper-queries.md.
 */
public final class Relays implements RegisterReader.RelayChoice {
  /** In the whole cluster. Fault tests set the property to 0. */
  private static final int MIN_READS_PER_SECOND = Integer.getInteger("coref.relay.reads", 500);

  private static final int NODES_PER_RELAY = 12;

  /** Each relay adds its rounds to the voters' load, and takes calls off the other relays. */
  private static final int MAX_RELAYS = 8;

  /** Of all relays together. */
  private static final int MAX_ROUNDS_PER_SECOND = 400;

  private static final double MAX_GAP_SECONDS = 4;
  private static final int AVERAGED_GAPS = 16;

  private final NodeAddress self;
  private final Supplier<ClusterMembers> members;
  private final LongSupplier clock;
  private ClusterMembers chosenAmong;
  private List<NodeAddress> chosen;
  private long lastReadAt;
  private double meanGapSeconds = 1;

  public Relays(NodeAddress self, Supplier<ClusterMembers> members, LongSupplier nanoClock) {
    this.self = self;
    this.members = members;
    this.clock = nanoClock;
    lastReadAt = clock.getAsLong();
  }

  /** In the order in which this node tries them. Empty if every node is a voter. */
  @SuppressWarnings("ReferenceEquality") // Comparing a thousand members would cost more.
  public synchronized List<NodeAddress> all() {
    ClusterMembers now = members.get();
    if (now != chosenAmong) {
      chosenAmong = now;
      chosen = choose(now);
    }
    return chosen;
  }

  @Override
  public synchronized List<NodeAddress> forNextRead() {
    long now = clock.getAsLong();
    double gap = Math.min(MAX_GAP_SECONDS, (now - lastReadAt) / 1e9);
    lastReadAt = now;
    meanGapSeconds += (gap - meanGapSeconds) / AVERAGED_GAPS;
    return members.get().all().size() >= MIN_READS_PER_SECOND * meanGapSeconds ? all() : List.of();
  }

  @Override
  public long intervalMillis() {
    return Math.max(MIN_INTERVAL_MILLIS, 1000L * all().size() / MAX_ROUNDS_PER_SECOND);
  }

  private List<NodeAddress> choose(ClusterMembers now) {
    List<ClusterMember> available = now.available();
    List<NodeAddress> relays =
        new ArrayList<>(
            Lists.reverse(available).stream()
                .map(ClusterMember::address)
                .filter(address -> !now.voters().contains(address))
                .limit(Math.min(MAX_RELAYS, (available.size() - 1) / NODES_PER_RELAY + 1))
                .toList());
    int own = relays.indexOf(self);
    if (own < 0 && !relays.isEmpty()) {
      own = Math.floorMod(Hashes.of(self.toString()), relays.size());
    }
    Collections.rotate(relays, -own);
    return List.copyOf(relays);
  }
}
