package coref.coordination.placement;

import static org.assertj.core.api.Assertions.assertThat;

import coref.config.NodeAddress;
import coref.coordination.placement.ShardPlacement.Replicas;
import coref.coordination.zookeeper.ClusterMember;
import coref.coordination.zookeeper.ClusterMembers;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ZoneWarningsTest {
  /** A letter for each node's zone, or a dash. The first five vote, and the first two serve. */
  private static ClusterMembers members(String zones) {
    List<ClusterMember> all = new ArrayList<>();
    for (String zone : zones.split("", 0)) {
      String id = "n" + all.size();
      all.add(new ClusterMember(id, new NodeAddress(id, 100), zone.replace("-", ""), true, false));
    }
    return new ClusterMembers(all, all.stream().limit(5).map(ClusterMember::address).toList());
  }

  private static List<String> warnings(String zones, long poorlySpreadLedgers) {
    List<String> servers = List.of("n0", "n1");
    return ZoneWarnings.of(
        members(zones),
        new ShardPlacement(List.of(new Replicas(servers, servers))),
        poorlySpreadLedgers);
  }

  @Test
  void threeLikeZonesOrNoneAtAllNeedNoWarning() {
    assertThat(warnings("abcabc", 0)).isEmpty();
    assertThat(warnings("-----", 0)).isEmpty();
  }

  @Test
  void aLargeClusterIsToldToNameZones() {
    assertThat(ZoneWarnings.ofMissingZones(members("-".repeat(40)))).isPresent();
    assertThat(ZoneWarnings.ofMissingZones(members("abcd".repeat(10)))).isEmpty();
    assertThat(ZoneWarnings.ofMissingZones(members("-----"))).isEmpty();
  }

  @Test
  void eachWayInWhichAZonesLossWouldHurtIsNamed() {
    assertThat(warnings("abcabc-", 0)).singleElement().asString().contains("no zone, such as [n6]");
    assertThat(warnings("ababab", 0).toString())
        .contains("Only the zones [a, b]", "a has 3 of the 5 voters");
    assertThat(warnings("abc", 0)).singleElement().asString().contains("too few are left");
    assertThat(warnings("abcabcaa", 0)).singleElement().asString().contains("fills first");
    assertThat(warnings("aabcbc", 0)).singleElement().asString().contains("1 shards");
    assertThat(warnings("abcabc", 7)).singleElement().asString().contains("7 ledgers");
  }
}
