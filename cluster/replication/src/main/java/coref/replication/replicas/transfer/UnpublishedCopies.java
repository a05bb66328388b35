package coref.replication.replicas.transfer;

import static coref.config.NodeConfig.REPLICATION_FACTOR;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import coref.config.NodeAddress;
import coref.replication.replicas.BlobFile;
import coref.replication.replicas.CopyState;
import coref.replication.replicas.ReplicaNetwork;
import coref.replication.replicas.ReplicaPlan;
import coref.store.BlobStore;
import coref.store.snapshot.Segment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts the copies of an epoch's new files before it is published, and makes up for lost ones.
 * Until then no node is told of these files, so a disk that was replaced during the epoch is called
 * whole without them.
 */
public final class UnpublishedCopies {
  private static final Logger LOG = LoggerFactory.getLogger(UnpublishedCopies.class);

  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** For the nodes that were silent, if no other has some file. */
  private static final Duration LONG_TIMEOUT = Duration.ofSeconds(20);

  /** Further third copies are left to the owners, who fetch them side by side after the publish. */
  private static final Duration TIME_FOR_THIRD_COPIES = Duration.ofSeconds(10);

  /** A node's new files. One is unverified if it has changed, or the node has restarted. */
  private record Holding(Set<Long> verified, List<BlobFile> unverified) {}

  private final ReplicaNetwork network;
  private final ReplicaPlan plan;
  private final ReplicaReader reader;
  private final ReplicaWriter writer;
  private final ListMultimap<Long, NodeAddress> holders = ArrayListMultimap.create();
  private final Set<NodeAddress> silent;

  /** For one call of {@link #complete}. */
  public UnpublishedCopies(ReplicaNetwork network, NodeAddress self, ReplicaPlan plan) {
    this.network = network;
    this.plan = plan;
    this.reader = new ReplicaReader(network);
    this.writer = new ReplicaWriter(network, self);
    this.silent = new HashSet<>(plan.addresses());
  }

  /** It fails if a file that was written after the published epoch has no copy left. */
  public void complete(List<List<Segment>> stacks, long published) throws IOException {
    List<Segment> written =
        stacks.stream()
            .flatMap(List::stream)
            .filter(it -> BlobFile.isAfter(it.blob(), published))
            .toList();
    Map<Long, BlobFile> files = new HashMap<>();
    written.forEach(it -> files.put(it.blob(), BlobFile.of(it)));
    ask(files, published, TIMEOUT);
    if (written.stream().anyMatch(it -> !holders.containsKey(it.blob()))) {
      ask(files, published, LONG_TIMEOUT);
    }

    List<Segment> lacking =
        written.stream()
            .filter(it -> copiesOf(it) < REPLICATION_FACTOR)
            .sorted(Comparator.comparingLong(this::copiesOf))
            .toList();
    if (!lacking.isEmpty()) {
      LOG.warn("{} new files have lost a copy, and are copied again", lacking.size());
    }
    long start = network.now();
    for (Segment segment : lacking) {
      int enough = REPLICATION_FACTOR - (network.hasPassed(TIME_FOR_THIRD_COPIES, start) ? 1 : 0);
      if (copiesOf(segment) < enough) {
        copy(segment);
      }
    }
  }

  private void ask(Map<Long, BlobFile> files, long published, Duration timeout) throws IOException {
    List<NodeAddress> asked =
        plan.nodes().stream()
            .filter(it -> it.live() && silent.contains(it.address()))
            .map(ReplicaPlan.PlannedNode::address)
            .toList();
    Map<NodeAddress, Holding> answers =
        network.askAll(asked, timeout, node -> holdingOf(node, files, published));
    answers.forEach((node, held) -> held.verified.forEach(id -> holders.put(id, node)));
    silent.removeAll(answers.keySet());
    network
        .askAll(
            Maps.filterValues(answers, it -> !it.unverified.isEmpty()).keySet(),
            LONG_TIMEOUT,
            node -> intactAmong(answers.get(node).unverified, node))
        .forEach((node, ids) -> ids.forEach(id -> holders.put(id, node)));
  }

  private Holding holdingOf(NodeAddress node, Map<Long, BlobFile> files, long published)
      throws IOException {
    List<BlobFile> held =
        network.at(node).listAfter(published).stream()
            .filter(files::containsKey)
            .map(files::get)
            .toList();
    Set<Long> verified = Set.copyOf(network.at(node).verified(held));
    return new Holding(verified, held.stream().filter(it -> !verified.contains(it.id())).toList());
  }

  private List<Long> intactAmong(List<BlobFile> files, NodeAddress node) throws IOException {
    List<CopyState> states = network.at(node).inspect(files);
    return IntStream.range(0, files.size())
        .filter(i -> states.get(i) == CopyState.INTACT)
        .mapToObj(i -> files.get(i).id())
        .toList();
  }

  /** Beside a copy that was found, a silent owner counts: the status shows no full margin then. */
  private long copiesOf(Segment segment) {
    int found = holders.get(segment.blob()).size();
    List<NodeAddress> owners = plan.owners().get(plan.shardOf(segment.firstKey()));
    return found == 0 ? 0 : found + owners.stream().filter(silent::contains).count();
  }

  private void copy(Segment segment) throws IOException {
    BlobFile file = BlobFile.of(segment);
    List<NodeAddress> sources = List.copyOf(holders.get(file.id()));
    Path copy = Files.createTempFile("coref-blob", null);
    try {
      reader.fetch(file, sources, copy);
      int shard = plan.shardOf(segment.firstKey());
      holders.replaceValues(file.id(), writer.store(file, copy, plan, shard, sources));
    } catch (IOException e) {
      throw new BlobStore.UnreadableBlobException(file.id(), e);
    } finally {
      Files.deleteIfExists(copy);
    }
  }
}
