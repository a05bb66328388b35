package coref.coordination.zookeeper;

import com.google.common.base.Joiner;
import com.google.common.collect.Maps;
import coref.common.DurableFiles;
import coref.config.NodeAddress;
import coref.config.NodeConfig;
import coref.config.NodePort;
import java.io.IOException;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * ZooKeeper's voters, by their ids.
 *
 * @param version grows with each change; 0 for the founders
 * @param joining those that copy the leader's tree, and have no vote until they have caught up with
 *     it. ZooKeeper calls them observers
 */
public record VoterEnsemble(
    long version, SortedMap<Long, NodeAddress> byId, SortedMap<Long, NodeAddress> joining) {
  /** With five, every write is on three disks. */
  public static final int VOTERS = 5;

  /** ZooKeeper puts a voter's id in the top byte of its sessions' ids. */
  private static final long MAX_ID = 254;

  private static final String FILE = "voters";
  private static final String HEARSAY = "from=peers\n";
  private static final Pattern SERVER =
      Pattern.compile("server\\.(\\d+)=([^:]+):(\\d+):\\d+:(participant|observer)");
  private static final Pattern VERSION = Pattern.compile("version=(\\p{XDigit}+)");

  public VoterEnsemble {
    byId = Collections.unmodifiableSortedMap(new TreeMap<>(byId));
    joining = Collections.unmodifiableSortedMap(new TreeMap<>(joining));
  }

  /** The first five seeds, whatever the order in which each node was given them. */
  public static VoterEnsemble initial(List<NodeAddress> seeds) {
    SortedMap<Long, NodeAddress> voters = new TreeMap<>();
    seeds.stream()
        .sorted(Comparator.comparing(NodeAddress::host).thenComparing(NodeAddress::basePort))
        .limit(VOTERS)
        .forEachOrdered(seed -> voters.put(voters.size() + 1L, seed));
    return new VoterEnsemble(0, voters, new TreeMap<>());
  }

  /** The newest that this node's supervisor has heard of. */
  public static VoterEnsemble known(NodeConfig node) throws IOException {
    return DurableFiles.readChecked(node.path(FILE))
        .map(VoterEnsemble::parse)
        .orElse(initial(node.seeds()));
  }

  /**
   * Whether the node has once had the list from ZooKeeper itself, and has kept it since. One that
   * it only has from peers tells no more than theirs.
   */
  public static boolean isKnownFirstHand(NodeConfig node) throws IOException {
    return DurableFiles.readChecked(node.path(FILE))
        .filter(it -> !it.contains(HEARSAY))
        .isPresent();
  }

  void save(NodeConfig node, boolean firstHand) throws IOException {
    DurableFiles.replaceChecked(node.path(FILE), firstHand ? text() : text() + HEARSAY);
  }

  /** What {@link #parse} reads. */
  public String text() {
    return String.join("\n", servers()) + "\nversion=" + Long.toHexString(version) + "\n";
  }

  /** Reads ZooKeeper's dynamic configuration. */
  public static VoterEnsemble parse(String config) {
    SortedMap<Long, NodeAddress> voters = new TreeMap<>();
    SortedMap<Long, NodeAddress> joining = new TreeMap<>();
    for (Matcher server = SERVER.matcher(config); server.find(); ) {
      int basePort = Integer.parseInt(server.group(3)) - NodePort.VOTER_QUORUM.offset();
      (server.group(4).equals("observer") ? joining : voters)
          .put(Long.parseLong(server.group(1)), new NodeAddress(server.group(2), basePort));
    }
    Matcher version = VERSION.matcher(config);
    return new VoterEnsemble(
        version.find() ? Long.parseLong(version.group(1), 16) : 0, voters, joining);
  }

  /** The lines of ZooKeeper's dynamic configuration. */
  public List<String> servers() {
    return all().entrySet().stream().map(it -> server(it.getKey(), it.getValue())).toList();
  }

  private String server(long id, NodeAddress node) {
    return "server.%d=%s:%d:%s;%s"
        .formatted(
            id,
            node.hostAndPort(NodePort.VOTER_QUORUM),
            node.port(NodePort.VOTER_ELECTION),
            joining.containsKey(id) ? "observer" : "participant",
            node.hostAndPort(NodePort.VOTER_CLIENT));
  }

  public List<NodeAddress> voters() {
    return List.copyOf(byId.values());
  }

  /** The voters and those that are joining them: whoever runs a ZooKeeper server. */
  public SortedMap<Long, NodeAddress> all() {
    SortedMap<Long, NodeAddress> all = new TreeMap<>(byId);
    all.putAll(joining);
    return all;
  }

  public Optional<Long> idOf(NodeAddress node) {
    return all().entrySet().stream()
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
  public VoterEnsemble joinedBy(NodeAddress node) {
    long hash = node.toString().hashCode();
    long id;
    do {
      id = VOTERS + 1 + Math.floorMod(hash++, MAX_ID - VOTERS);
    } while (all().containsKey(id));
    SortedMap<Long, NodeAddress> newcomers = new TreeMap<>(joining);
    newcomers.put(id, node);
    return new VoterEnsemble(version, byId, newcomers);
  }

  /**
   * Those that vote already must be a quorum after the change too. The newcomer also confirms it,
   * and so makes up for one that dies meanwhile. And three must be level, or a voter that leaves
   * could take the third copy of a write with it.
   */
  public boolean mayBecome(VoterEnsemble next, Set<NodeAddress> serving) {
    List<NodeAddress> level = next.voters().stream().filter(serving::contains).toList();
    return level.stream().filter(voters()::contains).count() >= next.quorum()
        && level.size() >= NodeConfig.REPLICATION_FACTOR;
  }

  /** With a vote for those that were joining. */
  public VoterEnsemble promoted() {
    return new VoterEnsemble(version, all(), new TreeMap<>());
  }

  /**
   * What two survivors of four go on with, since they are no quorum that could commit a change.
   * Each quorum of the three meets each quorum of the four, so the two lists cannot both serve.
   */
  VoterEnsemble forcedWithout(NodeAddress lost) {
    return new VoterEnsemble(version + 1, without(lost).byId, new TreeMap<>());
  }

  /** A change that is committed has a version of its own, after that of its client's session. */
  public boolean wasForcedFrom(long earlierVersion) {
    return version == earlierVersion + 1;
  }

  public VoterEnsemble without(NodeAddress node) {
    return new VoterEnsemble(
        version,
        Maps.filterValues(byId, it -> !it.equals(node)),
        Maps.filterValues(joining, it -> !it.equals(node)));
  }

  /** For the operator, while one of three voters is away. */
  public static String adviceWhileAwaiting(Collection<NodeAddress> absent) {
    return ("Writes wait for the voter on %s. Start its node. If its disk is gone for good, start an"
            + " empty node at its address, or add a node and run `coref cluster declare-lost %s --dir DIR`.")
        .formatted(absent, Joiner.on(',').join(absent));
  }
}
