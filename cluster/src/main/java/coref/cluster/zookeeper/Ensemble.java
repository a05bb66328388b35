package coref.cluster.zookeeper;

import coref.cluster.node.Address;
import coref.cluster.node.DurableFiles;
import coref.cluster.node.NodeConfig;
import coref.cluster.node.Port;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * ZooKeeper's voters, by their ids.
 *
 * @param version grows with each change; 0 for the founders
 */
public record Ensemble(long version, SortedMap<Long, Address> byId) {
  /** With five, every write is on three disks. */
  public static final int VOTERS = 5;

  /** ZooKeeper puts a voter's id in the top byte of its sessions' ids. */
  private static final long MAX_ID = 254;

  private static final String FILE = "voters";
  private static final Pattern SERVER =
      Pattern.compile("server\\.(\\d+)=([^:]+):(\\d+):\\d+:participant");
  private static final Pattern VERSION = Pattern.compile("version=(\\p{XDigit}+)");

  public Ensemble {
    byId = Collections.unmodifiableSortedMap(new TreeMap<>(byId));
  }

  /** The first five seeds, whatever the order in which each node was given them. */
  public static Ensemble founders(List<Address> seeds) {
    SortedMap<Long, Address> voters = new TreeMap<>();
    seeds.stream()
        .sorted(Comparator.comparing(Address::host).thenComparing(Address::basePort))
        .limit(VOTERS)
        .forEachOrdered(seed -> voters.put(voters.size() + 1L, seed));
    return new Ensemble(0, voters);
  }

  /** The newest that this node's supervisor has heard of. */
  public static Ensemble known(NodeConfig node) throws IOException {
    return DurableFiles.readChecked(node.path(FILE))
        .map(Ensemble::parse)
        .orElse(founders(node.seeds()));
  }

  void save(NodeConfig node) throws IOException {
    String text = String.join("\n", servers()) + "\nversion=" + Long.toHexString(version) + "\n";
    DurableFiles.replaceChecked(node.path(FILE), text);
  }

  /** Reads ZooKeeper's dynamic configuration. */
  public static Ensemble parse(String config) {
    SortedMap<Long, Address> voters = new TreeMap<>();
    for (Matcher server = SERVER.matcher(config); server.find(); ) {
      int basePort = Integer.parseInt(server.group(3)) - Port.VOTER_QUORUM.ordinal();
      voters.put(Long.parseLong(server.group(1)), new Address(server.group(2), basePort));
    }
    Matcher version = VERSION.matcher(config);
    return new Ensemble(version.find() ? Long.parseLong(version.group(1), 16) : 0, voters);
  }

  /** The lines of ZooKeeper's dynamic configuration. */
  public List<String> servers() {
    return byId.entrySet().stream().map(voter -> server(voter.getKey(), voter.getValue())).toList();
  }

  private static String server(long id, Address node) {
    return "server.%d=%s:%d:participant;%s"
        .formatted(
            id,
            node.hostAndPort(Port.VOTER_QUORUM),
            node.port(Port.VOTER_ELECTION),
            node.hostAndPort(Port.VOTER_CLIENT));
  }

  public List<Address> voters() {
    return List.copyOf(byId.values());
  }

  public Optional<Long> idOf(Address node) {
    return byId.entrySet().stream()
        .filter(voter -> voter.getValue().equals(node))
        .map(Map.Entry::getKey)
        .findAny();
  }

  public int size() {
    return byId.size();
  }

  public int quorum() {
    return size() / 2 + 1;
  }

  /**
   * The id comes from the address: a voter that was replaced may still be running under its own.
   */
  public Ensemble with(Address node) {
    long hash = node.toString().hashCode();
    long id;
    do {
      id = VOTERS + 1 + Math.floorMod(hash++, MAX_ID - VOTERS);
    } while (byId.containsKey(id));
    SortedMap<Long, Address> voters = new TreeMap<>(byId);
    voters.put(id, node);
    return new Ensemble(version, voters);
  }

  public Ensemble without(Address node) {
    SortedMap<Long, Address> voters = new TreeMap<>(byId);
    voters.values().remove(node);
    return new Ensemble(version, voters);
  }
}
