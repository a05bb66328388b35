package coref.replication.log;

import coref.coordination.zookeeper.ClusterMember;
import coref.coordination.zookeeper.ClusterMembers;
import coref.dataflow.codec.Hashes;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The gateways that write for the others. Gateways need not agree on them. Voters are chosen last,
 * since one of them is the distributor.
 */
public record Writers(List<String> ids) {
  static final int COUNT = 3;

  public static Writers among(ClusterMembers members) {
    return new Writers(
        members.available().stream()
            .sorted(Comparator.comparing(member -> members.voters().contains(member.address())))
            .limit(COUNT)
            .map(ClusterMember::id)
            .toList());
  }

  /** The gateway's {@link LogWriter}. Empty for one that is a writer itself. */
  public Optional<String> ofMentions(String gateway) {
    return ids.contains(gateway) ? Optional.empty() : at(Hashes.of(gateway));
  }

  /** The {@link PositionWriter}. */
  public Optional<String> ofPositions() {
    return at(0);
  }

  /** The gateway that stores the audit trail's entries for reads. */
  public Optional<String> ofLoggedReads() {
    return at(1);
  }

  private Optional<String> at(long place) {
    return ids.isEmpty()
        ? Optional.empty()
        : Optional.of(ids.get(Math.floorMod(place, ids.size())));
  }
}
