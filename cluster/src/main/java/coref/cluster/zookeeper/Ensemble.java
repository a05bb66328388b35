package coref.cluster.zookeeper;

import coref.cluster.node.Address;
import coref.cluster.node.Port;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** ZooKeeper's voters, by their ids. */
public record Ensemble(SortedMap<Long, Address> byId) {
  /** With five, every write is on three disks. */
  static final int VOTERS = 5;

  private static final Pattern SERVER =
      Pattern.compile("server\\.(\\d+)=([^:]+):(\\d+):\\d+:participant");

  /** Reads ZooKeeper's dynamic configuration. */
  static Ensemble parse(String config) {
    SortedMap<Long, Address> voters = new TreeMap<>();
    for (Matcher server = SERVER.matcher(config); server.find(); ) {
      int basePort = Integer.parseInt(server.group(3)) - Port.VOTER_QUORUM.ordinal();
      voters.put(Long.parseLong(server.group(1)), new Address(server.group(2), basePort));
    }
    return new Ensemble(voters);
  }

  List<Address> voters() {
    return List.copyOf(byId.values());
  }
}
