package coref.coordination.zookeeper;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import coref.config.NodeAddress;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** The digests of the voters' trees after one and the same transaction. They should be equal. */
public record TreeDigests(long zxid, Map<NodeAddress, Long> byVoter) {
  /** After the latest of the transactions that most of them can tell of. */
  public static Optional<TreeDigests> of(Map<NodeAddress, VoterStatus> voters) {
    return voters.values().stream()
        .flatMap(voter -> voter.digests().keySet().stream())
        .collect(groupingBy(zxid -> zxid, counting()))
        .entrySet()
        .stream()
        .max(Map.Entry.<Long, Long>comparingByValue().thenComparing(Map.Entry.comparingByKey()))
        .map(most -> after(most.getKey(), voters));
  }

  private static TreeDigests after(long zxid, Map<NodeAddress, VoterStatus> voters) {
    Map<NodeAddress, Long> digests = new HashMap<>();
    voters.forEach(
        (address, voter) -> digests.compute(address, (key, none) -> voter.digests().get(zxid)));
    return new TreeDigests(zxid, digests);
  }

  /** Whether this many of these nodes agree on a tree, and the given node has another. */
  public boolean outvote(NodeAddress node, Collection<NodeAddress> others, int enough) {
    Long own = byVoter.get(node);
    return own != null
        && others.stream()
            .map(byVoter::get)
            .filter(digest -> digest != null && !digest.equals(own))
            .collect(groupingBy(digest -> digest, counting()))
            .values()
            .stream()
            .anyMatch(voters -> voters >= enough);
  }
}
