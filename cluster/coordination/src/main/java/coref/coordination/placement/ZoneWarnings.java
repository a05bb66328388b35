package coref.coordination.placement;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import coref.config.NodeConfig;
import coref.coordination.zookeeper.ClusterMember;
import coref.coordination.zookeeper.ClusterMembers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Tells the operator where the loss of one zone would cost more than it should. */
public final class ZoneWarnings {
  private static final int MAX_NODES_NAMED = 5;

  /** So many machines seldom share one rack, switch and supply of power. */
  private static final int MIN_NODES_FOR_ZONES = 32;

  private ZoneWarnings() {}

  /** For a large cluster in which no node names a zone. */
  public static Optional<String> ofMissingZones(ClusterMembers members) {
    List<ClusterMember> all = members.all();
    return all.size() < MIN_NODES_FOR_ZONES || all.stream().anyMatch(it -> !it.zone().isEmpty())
        ? Optional.empty()
        : Optional.of(
            "None of the %d nodes names a zone, so the loss of one rack can take all copies of some mentions. Give each its rack or room as --zone."
                .formatted(all.size()));
  }

  /** None for a cluster in which no node names a zone. */
  public static List<String> of(
      ClusterMembers members, ShardPlacement placement, long poorlySpread) {
    List<String> unnamed =
        members.all().stream().filter(it -> it.zone().isEmpty()).map(ClusterMember::id).toList();
    List<String> warnings = new ArrayList<>();
    if (unnamed.size() == members.all().size()) {
      return warnings;
    }
    if (!unnamed.isEmpty()) {
      warnings.add(
          "%d nodes name no zone, such as %s, and do not spread what they write. Give them --zone."
              .formatted(unnamed.size(), unnamed.stream().limit(MAX_NODES_NAMED).toList()));
    }
    checkSizes(members, warnings);
    checkVoters(members, warnings);
    Map<String, String> zoneById =
        members.all().stream().collect(toMap(ClusterMember::id, ClusterMember::zone));
    long shards =
        placement.copies().stream()
            .filter(it -> it.holders().stream().map(zoneById::get).distinct().count() == 1)
            .count();
    if (shards > 0) {
      warnings.add(
          "%d shards are served from one zone only. They move once another is up."
              .formatted(shards));
    }
    if (poorlySpread > 0) {
      warnings.add(
          "%d ledgers or shards have several copies in one zone, and none in another. They move once that one's bookies take writes and have room."
              .formatted(poorlySpread));
    }
    return warnings;
  }

  private static void checkSizes(ClusterMembers members, List<String> warnings) {
    Map<String, Long> sizes =
        members.available().stream()
            .filter(member -> !member.zone().isEmpty())
            .collect(groupingBy(ClusterMember::zone, TreeMap::new, counting()));
    if (sizes.size() < NodeConfig.REPLICATION_FACTOR) {
      warnings.add(
          "Only the zones %s are up. Surviving the loss of any one takes %d."
              .formatted(sizes.keySet(), NodeConfig.REPLICATION_FACTOR));
      return;
    }
    long largest = Collections.max(sizes.values());
    if (members.available().size() - largest < NodeConfig.REPLICATION_FACTOR) {
      warnings.add(
          "The nodes by zone are %s. Without the largest, too few are left to take ingest. Add nodes."
              .formatted(sizes));
    } else if (sizes.size() == NodeConfig.REPLICATION_FACTOR
        && largest >= 2 * Collections.min(sizes.values())) {
      warnings.add(
          "The nodes by zone are %s. Each zone holds a copy of everything, so the smallest fills first. Add nodes there."
              .formatted(sizes));
    }
  }

  private static void checkVoters(ClusterMembers members, List<String> warnings) {
    int all = members.voters().size();
    members.all().stream()
        .filter(member -> members.voters().contains(member.address()) && !member.zone().isEmpty())
        .collect(groupingBy(ClusterMember::zone, TreeMap::new, counting()))
        .forEach(
            (zone, voters) -> {
              if (all - voters <= all / 2) {
                warnings.add(
                    "The zone %s has %d of the %d voters, so the cluster would stop without it. Votes move once other zones have nodes to take them."
                        .formatted(zone, voters, all));
              }
            });
  }
}
