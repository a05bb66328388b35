package coref.coordination.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparingLong;
import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.common.BadInputException;
import coref.common.DurableFiles;
import coref.config.NodeAddress;
import coref.config.NodeConfig;
import coref.config.NodeIdentity;
import coref.config.NodePort;
import coref.rpc.RpcMethod;
import coref.rpc.RpcServer.RpcHandler;
import coref.rpc.StatusClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How a supervisor knows its cluster and that cluster's voters.
 *
 * <p>A folder gets its cluster once: when that is {@linkplain Founding founded}, or from the peers.
 * From then on it hears only peers of that cluster. The list of voters comes from ZooKeeper, or
 * from other supervisors while that is out of reach, since the voters may all have changed. A
 * supervisor introduces itself to a peer that knows less, which may know of no member to ask.
 */
public final class ClusterDiscovery {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterDiscovery.class);
  private static final int SEEDS_ASKED = 8;

  private final NodeConfig node;
  private final Optional<Path> secondList;
  private final StatusClient statuses;
  private final Set<NodeAddress> introduced = ConcurrentHashMap.newKeySet();
  private volatile String cluster = "";
  private volatile VoterEnsemble ensemble;
  private volatile String admittedAs;
  private boolean firstHand;
  private long secondListVersion;

  /**
   * @param secondList a file outside the node's folder, for a copy of the list of voters that may
   *     outlast the disk
   */
  public ClusterDiscovery(NodeConfig node, Optional<Path> secondList) throws IOException {
    this.node = node;
    this.secondList = secondList;
    this.statuses = StatusClient.of(node);
    this.ensemble = VoterEnsemble.known(node);
    this.firstHand = VoterEnsemble.isKnownFirstHand(node);
    this.admittedAs = NodeIdentity.read(node).map(NodeIdentity::admittedAs).orElse("");
    String own = NodeIdentity.clusterOf(node);
    if (!own.isEmpty()) {
      requireSeedsOf(own);
      join(own);
    }
    LostVoters.forgetAll(node);
  }

  /** A single stranger among the seeds is more likely to be wrong than this node. */
  private void requireSeedsOf(String own) {
    List<NodeAddress> seeds = someSeeds();
    List<NodeAddress> strangers =
        ask(seeds).entrySet().stream()
            .filter(seed -> seed.getValue().isStrangerTo(own))
            .map(Map.Entry::getKey)
            .toList();
    if (2 * strangers.size() > seeds.size()) {
      throw new BadInputException(
          ("%s holds the data of another cluster than that of the seeds %s. Put --seeds right. Or,"
                  + " to join their cluster, start on an empty folder. No data was changed.")
              .formatted(node.dir(), strangers));
    }
  }

  /** Empty text while the node belongs to none. */
  public String cluster() {
    return cluster;
  }

  public VoterEnsemble ensemble() {
    return ensemble;
  }

  public boolean isVoter() {
    return !cluster.isEmpty() && ensemble.idOf(node.address()).isPresent();
  }

  /** Whether this folder has been a member under the node's id. */
  public boolean wasAdmitted() {
    return admittedAs.equals(node.id());
  }

  boolean hasIntroductions() {
    return !introduced.isEmpty();
  }

  /** Answers other supervisors and {@link Founding}, and leaves the other calls to a handler. */
  public RpcHandler before(RpcHandler others) {
    return (call, payload) ->
        switch (call) {
          case INTRODUCE -> {
            if (introduced.size() < SEEDS_ASKED) {
              introduced.add(NodeAddress.parse(new String(payload, UTF_8)));
            }
            yield completedFuture(new byte[0]);
          }
          case FOUND ->
              CompletableFuture.supplyAsync(
                  () -> found(new String(payload, UTF_8)).getBytes(UTF_8));
          case DECLARE_LOST ->
              CompletableFuture.runAsync(() -> LostVoters.accept(node, new String(payload, UTF_8)))
                  .thenApply(done -> new byte[0]);
          default -> others.answer(call, payload);
        };
  }

  /** Returns the cluster that the node then has. */
  private synchronized String found(String proposed) {
    try {
      if (ensemble.version() == 0 && (cluster.isEmpty() || cluster.equals(proposed))) {
        NodeIdentity.found(node, proposed);
        admittedAs = node.id();
        join(proposed);
      }
      return cluster;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * For a node that is out of touch. In a large cluster all of them would keep the seeds busy with
   * handshakes, so each asks a single one, unless the voters that it knows seem to be gone.
   */
  void askPeersWhileWaiting() throws IOException {
    boolean hearsVoters =
        ensemble.voters().stream().filter(SharedVoterStatus.of(node)::hasHeard).count()
            >= ensemble.quorum();
    askPeers(node.timeoutFactor() > 1 && hearsVoters && !isVoter() ? 1 : Integer.MAX_VALUE);
  }

  void askPeers() throws IOException {
    askPeers(Integer.MAX_VALUE);
  }

  private void askPeers(int most) throws IOException {
    Set<NodeAddress> peers = new HashSet<>(introduced);
    introduced.removeAll(peers);
    List<NodeAddress> known = new ArrayList<>(someSeeds());
    known.addAll(ensemble.voters());
    Collections.shuffle(known);
    known.stream().limit(most).forEach(peers::add);
    Map<NodeAddress, NodeStatus> heard = ask(peers);
    if (cluster.isEmpty()) {
      Optional<String> chosen = chooseCluster(heard);
      if (chosen.isEmpty()) {
        return;
      }
      join(chosen.get());
    }
    heard.values().removeIf(peer -> peer.isStrangerTo(cluster));
    for (NodeStatus peer : heard.values()) {
      if (!peer.cluster().isEmpty()) {
        learn(peer.ensemble(), /* own= */ false);
      }
    }
    dropLostVoterOfFour();
    byte[] self = node.address().toString().getBytes(UTF_8);
    heard.forEach(
        (address, peer) -> {
          if (peer.cluster().isEmpty() || peer.ensemble().version() < ensemble.version()) {
            var unused = statuses.call(address, NodePort.SUPERVISOR, RpcMethod.INTRODUCE, self);
          }
        });
  }

  private void dropLostVoterOfFour() throws IOException {
    VoterEnsemble now = ensemble;
    Set<NodeAddress> lost = LostVoters.inForce(node);
    List<NodeAddress> gone = now.voters().stream().filter(lost::contains).toList();
    if (2 * gone.size() != now.size() || now.size() <= NodeConfig.REPLICATION_FACTOR) {
      return;
    }
    Map<NodeAddress, VoterStatus> heard = VoterStatus.askAll(now, statuses);
    if (now.all().values().stream().allMatch(it -> lost.contains(it) != heard.containsKey(it))
        && heard.values().stream()
            .allMatch(it -> !it.level() && it.ensemble().version() <= now.version())) {
      learn(now.forcedWithout(gone.get(0)), /* own= */ false);
    }
  }

  /**
   * The cluster for an empty folder. One that does not run may be a stray disk's, so it counts only
   * once all of its voters have answered, and none belongs to another. It would wait for them
   * anyway.
   */
  private Optional<String> chooseCluster(Map<NodeAddress, NodeStatus> heard) throws IOException {
    List<NodeStatus> members = withCluster(node.seeds(), heard);
    if (members.isEmpty()) {
      members = withCluster(heard.keySet(), heard);
    }
    boolean anyJoined = members.stream().anyMatch(NodeStatus::joined);
    List<String> ids =
        members.stream()
            .filter(it -> it.joined() == anyJoined)
            .map(NodeStatus::cluster)
            .distinct()
            .toList();
    if (ids.size() != 1) {
      return Optional.empty();
    }
    List<NodeStatus> witnesses =
        heard.values().stream().filter(it -> it.cluster().equals(ids.get(0))).toList();
    NodeStatus newest = Collections.max(witnesses, comparingLong(it -> it.ensemble().version()));
    boolean runs = witnesses.stream().anyMatch(NodeStatus::joined);
    return runs || allAgree(newest.ensemble(), newest.cluster())
        ? Optional.of(newest.cluster())
        : Optional.empty();
  }

  private static List<NodeStatus> withCluster(
      Collection<NodeAddress> peers, Map<NodeAddress, NodeStatus> heard) {
    return peers.stream()
        .map(heard::get)
        .filter(it -> it != null && !it.cluster().isEmpty())
        .toList();
  }

  private boolean allAgree(VoterEnsemble voters, String id) throws IOException {
    Set<NodeAddress> awaited = new HashSet<>(voters.voters());
    awaited.remove(node.address());
    awaited.removeAll(LostVoters.inForce(node));
    return ask(awaited).values().stream().filter(it -> !it.isStrangerTo(id)).count()
        == awaited.size();
  }

  private List<NodeAddress> someSeeds() {
    List<NodeAddress> seeds = new ArrayList<>(node.seeds());
    Collections.shuffle(seeds);
    return seeds.subList(0, Math.min(seeds.size(), SEEDS_ASKED));
  }

  private Map<NodeAddress, NodeStatus> ask(Collection<NodeAddress> peers) {
    List<NodeAddress> others = peers.stream().filter(it -> !it.equals(node.address())).toList();
    return statuses.askAll(others, NodePort.SUPERVISOR, NodeStatus.class);
  }

  private synchronized void join(String id) throws IOException {
    if (!cluster.isEmpty()) {
      return;
    }
    new NodeIdentity(id, node.address(), admittedAs).save(node);
    LOG.info("This node belongs to the cluster {}", id);
    try {
      if (secondList.isPresent()) {
        DurableFiles.readChecked(secondList.get())
            .filter(text -> text.startsWith(id + "\n"))
            .map(VoterEnsemble::parse)
            .ifPresent(list -> learn(id, list, /* own= */ true));
      }
    } catch (IOException e) {
      LOG.warn("Could not read {}: {}", secondList.get(), e.toString());
    }
    cluster = id;
  }

  /** Notes that the node is a member. Like the list, the file is mended if it has been damaged. */
  synchronized void admitted() {
    admittedAs = node.id();
    try {
      if (NodeIdentity.read(node).filter(it -> it.admittedAs().equals(node.id())).isEmpty()) {
        new NodeIdentity(cluster, node.address(), node.id()).save(node);
      }
    } catch (IOException e) {
      LOG.warn("Could not save the node's identity: {}", e.toString());
    }
  }

  /**
   * The children read the file, so what cannot be saved is not yet learned.
   *
   * @param own whether this node has had the list from ZooKeeper, and not by hearsay
   */
  void learn(VoterEnsemble heard, boolean own) {
    learn(cluster, heard, own);
  }

  private synchronized void learn(String id, VoterEnsemble heard, boolean own) {
    VoterEnsemble newest = heard.version() > ensemble.version() ? heard : ensemble;
    if (newest.version() == 0) {
      return;
    }
    firstHand |= own && heard.version() == newest.version();
    try {
      newest.save(node, firstHand); // Writes only if the list is new, or the file is damaged.
    } catch (IOException e) {
      LOG.warn("Could not save the list of voters: {}", e.toString());
      return;
    }
    if (newest.version() > ensemble.version()) {
      ensemble = newest;
      LOG.info("The voters are {}, with {} joining", newest.byId(), newest.joining());
    }
    if (firstHand && secondList.isPresent() && secondListVersion < ensemble.version()) {
      secondListVersion = ensemble.version();
      saveSecondList(id, secondList.get());
    }
  }

  private void saveSecondList(String id, Path file) {
    try {
      DurableFiles.replaceChecked(file, id + "\n" + ensemble.text());
    } catch (IOException e) {
      LOG.info("Keeping no second list of the voters in {}: {}", file, e.toString());
      file.toFile().delete();
    }
  }
}
