package coref.replication.replicas.coordinator;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import coref.config.NodeAddress;
import coref.replication.replicas.BlobFile;
import coref.replication.replicas.CopyState;
import coref.replication.replicas.ReplicaNetwork;
import coref.replication.replicas.ReplicaPlan;
import coref.store.Storage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the files of which no copy can be read. It asks every node about each suspect, since a
 * substitute or a former owner may have it. For the same reason every node that cannot be asked is
 * named as one that may have it.
 *
 * <p>A node whose bookie is registered is not down, however long it is silent: the fault may lie in
 * the distributor's link to it. No loss is listed until it answers or stops.
 *
 * <p>A file stays listed until some node has it intact, or it is no longer needed. The reports say
 * nothing of that: they are empty after every takeover, restart and move.
 *
 * <p>What has destroyed one file has often destroyed others, and the operator decides on a salvage
 * by the list. So before a new loss is listed, each file that no owner has verified is a suspect.
 */
public final class LostFileFinder {
  /** A live member that has been silent for less may only be restarting its bookie. */
  private static final Duration RESTART = Duration.ofSeconds(10);

  /** For a node to read its whole disk. Each call has a deadline of its own. */
  private static final Duration TIMEOUT = Duration.ofMinutes(30);

  private static final int FILES_PER_CALL = 16;

  private final ReplicaCoordinator coordinator;
  private final ReplicaNetwork network;

  private volatile Set<Long> listed;

  /** It goes on from the files that an earlier distributor has listed as lost. */
  public LostFileFinder(ReplicaCoordinator coordinator, ReplicaNetwork network, Set<Long> listed) {
    this.listed = listed;
    this.coordinator = coordinator;
    this.network = network;
  }

  /** Whether it is worth calling {@link #find}. It asks no node. */
  public boolean hasSuspects() throws IOException {
    return !listed.isEmpty() || !coordinator.suspects(Set.of()).isEmpty();
  }

  /**
   * Those of the needed blobs that no node has intact. It fails while it is too early to tell.
   *
   * @param disks every node that may have a disk, member or not
   * @param running those whose bookies are registered
   */
  public List<Storage.UnreadableData> find(
      Set<Long> needed, ReplicaPlan plan, Set<NodeAddress> disks, Set<NodeAddress> running)
      throws IOException {
    Set<NodeAddress> awaited = new HashSet<>(Sets.intersection(running, disks));
    plan.nodes().stream()
        .filter(it -> it.live() && !coordinator.isSilent(it.address(), RESTART))
        .forEach(it -> awaited.add(it.address()));
    List<Storage.UnreadableData> lost = check(listed, needed, awaited, disks);
    if (!listed.containsAll(idsOf(lost))) {
      lost = check(Sets.union(idsOf(lost), unverified(needed)), needed, awaited, disks);
    }
    listed = idsOf(lost);
    return lost;
  }

  private static Set<Long> idsOf(List<Storage.UnreadableData> lost) {
    return lost.stream().map(Storage.UnreadableData::id).collect(toSet());
  }

  private Set<Long> unverified(Set<Long> needed) throws IOException {
    Map<NodeAddress, List<Long>> verified =
        network.askAll(
            coordinator.following(),
            TIMEOUT,
            node -> network.at(node).verified(coordinator.currentFilesOn(node)));
    return Sets.difference(
        needed, verified.values().stream().flatMap(List::stream).collect(toSet()));
  }

  /** Asks every node about these files, and about those that the owners have reported. */
  private List<Storage.UnreadableData> check(
      Set<Long> doubtful, Set<Long> needed, Set<NodeAddress> awaited, Set<NodeAddress> disks)
      throws IOException {
    Map<Long, BlobFile> suspects = new TreeMap<>();
    coordinator.suspects(Sets.intersection(doubtful, needed)).stream()
        .filter(file -> needed.contains(file.id()))
        .forEach(file -> suspects.put(file.id(), file));
    if (suspects.isEmpty()) {
      return List.of();
    }
    Map<NodeAddress, Map<Long, CopyState>> answers =
        network.askAll(disks, TIMEOUT, node -> inspect(node, suspects));
    List<Storage.UnreadableData> lost = new ArrayList<>();
    for (long id : suspects.keySet()) {
      if (answers.values().stream().noneMatch(states -> states.get(id) == CopyState.INTACT)) {
        Stream<NodeAddress> down =
            disks.stream()
                .filter(
                    it ->
                        !answers.containsKey(it)
                            || answers.get(it).get(id) == CopyState.UNREADABLE);
        lost.add(
            new Storage.UnreadableData(
                id, false, down.map(NodeAddress::toString).sorted().toList()));
      }
    }
    Set<NodeAddress> silent = Sets.difference(awaited, answers.keySet());
    if (!lost.isEmpty() && !silent.isEmpty()) {
      throw new IOException("The node %s does not answer".formatted(silent.iterator().next()));
    }
    return lost;
  }

  private Map<Long, CopyState> inspect(NodeAddress node, Map<Long, BlobFile> files)
      throws IOException {
    Map<Long, CopyState> states = new HashMap<>();
    List<Long> held = network.at(node).holding(List.copyOf(files.keySet()));
    for (List<Long> some : Lists.partition(held, FILES_PER_CALL)) {
      List<CopyState> found = network.at(node).inspect(some.stream().map(files::get).toList());
      IntStream.range(0, some.size()).forEach(i -> states.put(some.get(i), found.get(i)));
    }
    return states;
  }
}
