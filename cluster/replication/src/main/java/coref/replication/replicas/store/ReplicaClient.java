package coref.replication.replicas.store;

import static coref.config.NodeConfig.REPLICATION_FACTOR;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import coref.config.NodeAddress;
import coref.dataflow.codec.Hashes;
import coref.replication.replicas.BlobFile;
import coref.replication.replicas.ReplicaNetwork;
import coref.replication.replicas.ReplicaPeer;
import coref.replication.replicas.ReplicaPlan;
import coref.replication.replicas.transfer.ReplicaReader;
import coref.replication.replicas.transfer.ReplicaWriter;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;

/** One process's connections to the nodes' folders, and how it finds a file among them. */
final class ReplicaClient {
  /** So many nodes get a model through one of their number. */
  private static final int RELAY_GROUP = 32;

  private static final Duration SEARCH_TIMEOUT = Duration.ofSeconds(3);

  private final NodeAddress self;
  private final ReplicaNetwork network;
  private final ReplicaWriter writer;
  private final ReplicaReader reader;

  /** A search takes a thread for every node, so few run at a time. */
  private final Semaphore searches = new Semaphore(2);

  ReplicaClient(NodeAddress self, ReplicaNetwork network) {
    this.self = self;
    this.network = network;
    this.writer = new ReplicaWriter(network, self);
    this.reader = new ReplicaReader(network);
  }

  ReplicaNetwork network() {
    return network;
  }

  /** Returns the substitutes among the nodes that have the file, or the node with its only copy. */
  List<String> store(BlobFile file, Path path, ReplicaPlan plan, int shard, TableFamily family)
      throws IOException {
    List<NodeAddress> keepers = plan.keepers(shard, plan.derived().keptOf(family));
    boolean isWrittenOnce = plan.derived().writtenOf(family) == 1;
    return writer.store(file, path, plan, shard, family).stream()
        .filter(node -> isWrittenOnce || !keepers.contains(node))
        .map(NodeAddress::toString)
        .sorted()
        .toList();
  }

  void fetchSegment(Segment segment, ReplicaPlan plan, Path target) throws IOException {
    List<NodeAddress> likely = liveFirst(plan.keepersOf(segment), plan);
    segment.replicas().forEach(substitute -> likely.add(NodeAddress.parse(substitute)));
    fetch(BlobFile.of(segment), likely, plan, target);
  }

  void fetchBlob(BlobFile file, ReplicaPlan plan, Path target) throws IOException {
    List<NodeAddress> owners = liveFirst(plan.owners().get(plan.homeOf(file.id())), plan);
    Optional<NodeAddress> relay = relayFor(file, plan);
    if (relay.isEmpty() || !reader.fetchThrough(relay.get(), file, owners, target)) {
      fetch(file, owners, plan, target);
    }
  }

  /** Every node wants each model. An upload or an archive is read by one. */
  private Optional<NodeAddress> relayFor(BlobFile file, ReplicaPlan plan) {
    int place = plan.addresses().indexOf(self);
    if (plan.nodes().size() <= RELAY_GROUP
        || place < 0
        || !BlobFile.belongsToAnEpoch(file.id())
        || file.bytes() > ReplicaPeer.MAX_RELAYED_BYTES) {
      return Optional.empty();
    }
    return Lists.partition(plan.nodes(), RELAY_GROUP).get(place / RELAY_GROUP).stream()
        .filter(ReplicaPlan.PlannedNode::live)
        .map(ReplicaPlan.PlannedNode::address)
        .min(Comparator.comparingLong(node -> Hashes.of(file.id(), node.hashCode())));
  }

  /** While a shard moves, its files may still be on former owners only. */
  private void fetch(BlobFile file, List<NodeAddress> likely, ReplicaPlan plan, Path target)
      throws IOException {
    try {
      reader.fetch(file, likely, target);
    } catch (ReplicaReader.NoIntactCopyException e) {
      List<NodeAddress> holders = search(List.of(file.id()), plan).keySet().stream().toList();
      if (holders.isEmpty()) {
        throw e;
      }
      reader.fetch(file, holders, target);
    }
  }

  /** Asks every live node, and returns those that have any of the files. */
  private Map<NodeAddress, List<Long>> search(List<Long> ids, ReplicaPlan plan) throws IOException {
    List<NodeAddress> live =
        plan.nodes().stream()
            .filter(ReplicaPlan.PlannedNode::live)
            .map(ReplicaPlan.PlannedNode::address)
            .toList();
    try {
      if (!searches.tryAcquire(SEARCH_TIMEOUT.toNanos(), NANOSECONDS)) {
        throw new IOException("too many files are being searched for");
      }
    } catch (InterruptedException e) {
      throw ReplicaNetwork.interrupted();
    }
    try {
      return Maps.filterValues(askWhoHolds(ids, live), held -> !held.isEmpty());
    } finally {
      searches.release();
    }
  }

  private Map<NodeAddress, List<Long>> askWhoHolds(List<Long> ids, List<NodeAddress> nodes)
      throws IOException {
    return network.askAll(nodes, SEARCH_TIMEOUT, node -> network.at(node).holding(ids));
  }

  /** False if a file of the stack is on no node that answers, and most of its owners do. */
  boolean hasAll(List<Segment> stack, ReplicaPlan plan) throws IOException {
    return stack.isEmpty()
        || hasAll(
            stack.stream().map(Segment::blob).toList(),
            plan.shardOf(stack.get(0).firstKey()),
            plan);
  }

  /** The same for any files of that shard. */
  boolean hasAll(List<Long> blobs, int shard, ReplicaPlan plan) throws IOException {
    Set<Long> missing = new HashSet<>(blobs);
    var answers = askWhoHolds(List.copyOf(missing), plan.owners().get(shard));
    answers.values().forEach(missing::removeAll);
    if (missing.isEmpty() || 2 * answers.size() < REPLICATION_FACTOR) {
      return true;
    }
    search(List.copyOf(missing), plan).values().forEach(missing::removeAll);
    return missing.isEmpty();
  }

  /** The live ones first, in random order, so that they share the reading. */
  private List<NodeAddress> liveFirst(List<NodeAddress> some, ReplicaPlan plan) {
    List<NodeAddress> owners = new ArrayList<>(some);
    Collections.shuffle(owners);
    List<NodeAddress> down =
        plan.nodes().stream()
            .filter(it -> !it.live())
            .map(ReplicaPlan.PlannedNode::address)
            .toList();
    owners.sort(Comparator.comparing(down::contains));
    return owners;
  }
}
