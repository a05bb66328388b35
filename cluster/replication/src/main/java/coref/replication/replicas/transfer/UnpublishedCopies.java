package coref.replication.replicas.transfer;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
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
import java.util.function.Predicate;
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

  /** No node comes back with another disk in this time, so one that has synced a file has it. */
  private static final Duration SHORT_EPOCH = Duration.ofSeconds(5);

  /**
   * For the answers in such an epoch, which a feed waits for. It holds once a copy of each file is
   * found, since giving up before that means asking all nodes again.
   */
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(150);

  /** For the nodes that were silent, if no other has some file. */
  private static final Duration LONG_TIMEOUT = Duration.ofSeconds(20);

  /** After this a file's last copy is left to its owner, which fetches it after the publish. */
  private static final Duration TIME_FOR_LAST_COPIES = Duration.ofSeconds(10);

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

  /**
   * It fails if a file that was written after the published epoch has no copy left.
   *
   * @param age for how long the epoch has been under way
   */
  public void complete(List<List<Segment>> stacks, long published, Duration age)
      throws IOException {
    List<Segment> written =
        stacks.stream()
            .flatMap(List::stream)
            .filter(it -> BlobFile.isAfter(it.blob(), published))
            .toList();
    if (areWhereTheyWereStored(written, age.compareTo(SHORT_EPOCH) < 0 ? SHORT_TIMEOUT : TIMEOUT)) {
      return;
    }
    Map<Long, BlobFile> files = new HashMap<>();
    written.forEach(it -> files.put(it.blob(), BlobFile.of(it)));
    ask(files, published, TIMEOUT);
    if (written.stream().anyMatch(it -> !holders.containsKey(it.blob()))) {
      ask(files, published, LONG_TIMEOUT);
    }

    List<Segment> lacking =
        written.stream()
            .filter(it -> copiesOf(it) < wantedOf(it))
            .sorted(Comparator.comparingLong(this::copiesOf))
            .toList();
    if (!lacking.isEmpty()) {
      LOG.warn("{} new files have lost a copy, and are copied again", lacking.size());
    }
    long start = network.now();
    for (Segment segment : lacking) {
      int enough = wantedOf(segment) - (network.hasPassed(TIME_FOR_LAST_COPIES, start) ? 1 : 0);
      if (copiesOf(segment) < Math.max(1, enough)) {
        copy(segment);
      }
    }
  }

  /** The usual case, in one call to each node. A slow one is not waited for if it is not needed. */
  private boolean areWhereTheyWereStored(List<Segment> written, Duration timeout)
      throws IOException {
    SetMultimap<NodeAddress, BlobFile> expected = LinkedHashMultimap.create();
    Map<Long, Integer> lacking = new HashMap<>();
    for (Segment segment : written) {
      lacking.put(segment.blob(), wantedOf(segment));
      plan.keepersOf(segment).forEach(owner -> expected.put(owner, BlobFile.of(segment)));
      segment.replicas().forEach(it -> expected.put(NodeAddress.parse(it), BlobFile.of(segment)));
    }
    int files = lacking.size();
    Multiset<Long> found = HashMultiset.create();
    Set<NodeAddress> answered =
        network
            .askUntil(
                liveAmong(expected.keySet()),
                () -> found.elementSet().size() < files ? TIMEOUT : timeout,
                node -> network.at(node).verified(List.copyOf(expected.get(node))),
                ids -> {
                  found.addAll(ids);
                  ids.forEach(
                      id ->
                          lacking.computeIfPresent(id, (any, more) -> more > 1 ? more - 1 : null));
                  return lacking.isEmpty();
                })
            .keySet();
    return written.stream()
        .allMatch(
            it ->
                copiesOf(it, found.count(it.blob()), node -> !answered.contains(node))
                    >= wantedOf(it));
  }

  private List<NodeAddress> liveAmong(Set<NodeAddress> nodes) {
    return plan.nodes().stream()
        .filter(it -> it.live() && nodes.contains(it.address()))
        .map(ReplicaPlan.PlannedNode::address)
        .toList();
  }

  private void ask(Map<Long, BlobFile> files, long published, Duration timeout) throws IOException {
    Map<NodeAddress, Holding> answers =
        network.askAll(liveAmong(silent), timeout, node -> holdingOf(node, files, published));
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

  private long copiesOf(Segment segment) {
    return copiesOf(segment, holders.get(segment.blob()).size(), silent::contains);
  }

  /** Beside a copy that was found, a silent owner counts: the status shows no full margin then. */
  private long copiesOf(Segment segment, int found, Predicate<NodeAddress> isSilent) {
    return found == 0 ? 0 : found + plan.keepersOf(segment).stream().filter(isSilent).count();
  }

  private int wantedOf(Segment segment) {
    return plan.derived().writtenOf(segment.family());
  }

  private void copy(Segment segment) throws IOException {
    BlobFile file = BlobFile.of(segment);
    List<NodeAddress> sources = List.copyOf(holders.get(file.id()));
    Path copy = Files.createTempFile("coref-blob", null);
    try {
      reader.fetch(file, sources, copy);
      int shard = plan.shardOf(segment.firstKey());
      holders.replaceValues(
          file.id(), writer.store(file, copy, plan, shard, segment.family(), sources));
    } catch (IOException e) {
      throw new BlobStore.UnreadableBlobException(file.id(), e);
    } finally {
      Files.deleteIfExists(copy);
    }
  }
}
