package coref.node.voter;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;

import coref.config.NodeAddress;
import coref.coordination.zookeeper.VoterEnsemble;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Which nodes should vote. The voters are spread over the zones as evenly as can be: five in three
 * zones end as two, two and one. Within that, they are the nodes of the highest {@link Rank}.
 *
 * @param ranks of the live nodes
 * @param steady those that have been up for a while. No other takes a vote for its rank alone
 * @param failed those whose voter has lately failed to catch up. They are the last resort
 */
record VoterChoice(
    Map<NodeAddress, String> zones,
    Map<NodeAddress, Rank> ranks,
    Set<NodeAddress> steady,
    Set<NodeAddress> failed) {

  /** By cores, then by memory, and of equal machines the seeds come first. */
  record Rank(int cores, long memoryClass, boolean seed) implements Comparable<Rank> {
    static final Rank UNKNOWN = new Rank(0, 0, false);

    private static final Comparator<Rank> ORDER =
        Comparator.comparingInt(Rank::cores)
            .thenComparingLong(Rank::memoryClass)
            .thenComparing(Rank::seed);

    /** Memory counts by the nearest power of two, since equal machines differ by a little. */
    static Rank of(int cores, int memoryMb, boolean seed) {
      return new Rank(cores, Math.round(Math.log(memoryMb) / Math.log(2)), seed);
    }

    @Override
    public int compareTo(Rank other) {
      return ORDER.compare(this, other);
    }
  }

  record Move(NodeAddress from, NodeAddress to) {}

  /** Who fills a vacancy beside these voters. Of equal spares, any. */
  NodeAddress newcomer(VoterEnsemble staying, Collection<NodeAddress> spares) {
    return Collections.min(
        shuffled(spares),
        Comparator.<NodeAddress, Boolean>comparing(failed::contains)
            .thenComparingLong(spare -> votersInZoneOf(spare, staying))
            .thenComparing(this::rankOf, Comparator.reverseOrder()));
  }

  /**
   * The best move of a vote to one of these spares, if any is a gain. Each makes the voters
   * strictly better, so moves come to an end. The leader is spared if another voter will do, since
   * its leaving costs an election.
   */
  Optional<Move> improvement(VoterEnsemble now, NodeAddress leader, List<NodeAddress> spares) {
    if (now.size() < VoterEnsemble.VOTERS || !ranks.keySet().containsAll(now.voters())) {
      return Optional.empty();
    }
    List<NodeAddress> candidates = shuffled(spares);
    candidates.removeAll(failed);
    return now.voters().stream()
        .flatMap(voter -> candidates.stream().map(spare -> new Move(voter, spare)))
        .filter(move -> isGain(move, now))
        .min(
            comparingLong((Move move) -> -zoneGain(move, now))
                .thenComparing(move -> rankOf(move.to), Comparator.reverseOrder())
                .thenComparing(move -> rankOf(move.from))
                .thenComparing(comparing(move -> move.from.equals(leader))));
  }

  private boolean isGain(Move move, VoterEnsemble now) {
    long zoneGain = zoneGain(move, now);
    boolean mayOutrank = steady.contains(move.to) || now.joining().containsValue(move.to);
    return zoneGain > 0
        || (zoneGain == 0 && mayOutrank && rankOf(move.to).compareTo(rankOf(move.from)) > 0);
  }

  /** By how many the pairs of voters that share a zone get fewer. */
  private long zoneGain(Move move, VoterEnsemble now) {
    return inOneZone(move.from, move.to)
        ? 0
        : votersInZoneOf(move.from, now) - 1 - votersInZoneOf(move.to, now);
  }

  private long votersInZoneOf(NodeAddress node, VoterEnsemble ensemble) {
    return ensemble.byId().values().stream().filter(voter -> inOneZone(voter, node)).count();
  }

  private boolean inOneZone(NodeAddress one, NodeAddress other) {
    return Objects.equals(zones.get(one), zones.get(other));
  }

  private Rank rankOf(NodeAddress node) {
    return ranks.getOrDefault(node, Rank.UNKNOWN);
  }

  private static List<NodeAddress> shuffled(Collection<NodeAddress> nodes) {
    List<NodeAddress> shuffled = new ArrayList<>(nodes);
    Collections.shuffle(shuffled);
    return shuffled;
  }
}
