package coref.replication.replicas.transfer;

import static coref.config.NodeConfig.REPLICATION_FACTOR;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Comparators;
import coref.config.NodeAddress;
import coref.dataflow.codec.Hashes;
import coref.replication.replicas.BlobFile;
import coref.replication.replicas.ReplicaNetwork;
import coref.replication.replicas.ReplicaPeer;
import coref.replication.replicas.ReplicaPlan;
import coref.store.snapshot.TableFamily;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores a new file on three nodes, or fewer if it is derived: its shard's owners, or a
 * <em>substitute</em> for one that fails or stalls. The copies are sent side by side, each a chunk
 * at a time. So a small file takes one round trip, and a large one has one chunk for each copy in
 * memory. Thread-safe.
 */
public final class ReplicaWriter {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaWriter.class);

  /** A copy that makes no progress for so long gets a substitute beside it. It may still win. */
  private static final Duration STALL = Duration.ofSeconds(3);

  /**
   * The last copy gets one sooner: after this, or twice the time that the two others have taken.
   * Among many nodes, one is nearly always stalling for a moment.
   */
  private static final Duration HEDGE = Duration.ofMillis(200);

  /** The sync at the end gets more time, as if the disk wrote 4 MB a second. */
  private static final long SYNC_NANOS_PER_BYTE = 250;

  /** The same where the only copy to compare with may be the writer's own, which takes no time. */
  private static final Duration HEDGE_OF_SECOND = Duration.ofSeconds(1);

  private static final int TRIES_PER_NODE = 2;

  /** When every disk is full, a large cluster is not asked node by node. */
  private static final int MAX_TRIES = 16;

  private static final long POLL_MILLIS = 50;

  /** A smaller file is sent even to the writer's own node, which costs no more than a link. */
  private static final int MIN_LINKED_BYTES = 32 << 10;

  private final ReplicaNetwork network;
  private final NodeAddress self;
  private final AvoidedNodes avoided;

  public ReplicaWriter(ReplicaNetwork network, NodeAddress self) {
    this.network = network;
    this.self = self;
    this.avoided = new AvoidedNodes(network);
  }

  /** Returns the three different nodes that have checked and synced the file. */
  public List<NodeAddress> store(BlobFile file, Path path, ReplicaPlan plan, int shard)
      throws IOException {
    return store(file, path, plan, shard, TableFamily.RECORD);
  }

  /** The same for a segment, which gets as many copies as the plan has for its family. */
  public List<NodeAddress> store(
      BlobFile file, Path path, ReplicaPlan plan, int shard, TableFamily family)
      throws IOException {
    return store(file, path, plan, shard, family, List.of());
  }

  /** The same for a file that some nodes have already. */
  List<NodeAddress> store(
      BlobFile file,
      Path path,
      ReplicaPlan plan,
      int shard,
      TableFamily family,
      List<NodeAddress> holders)
      throws IOException {
    Upload upload = new Upload(file, path, plan, shard, family);
    upload.stored.addAll(holders);
    try {
      return upload.run();
    } catch (InterruptedException e) {
      throw ReplicaNetwork.interrupted();
    } finally {
      upload.ended = true;
    }
  }

  /** The failure is null if the node has the file. */
  private record CopyResult(NodeAddress node, Exception failure) {}

  /** One file's way to its nodes. */
  private final class Upload {
    private final BlobFile file;
    private final Path path;
    private final ReplicaPlan plan;
    private final int shard;
    private final int copies;
    private final List<NodeAddress> keepers;
    private final List<NodeAddress> stored = new ArrayList<>();
    private final List<NodeAddress> tried = new ArrayList<>();
    private final Map<NodeAddress, Exception> failures = new LinkedHashMap<>();
    private final BlockingQueue<CopyResult> results = new LinkedBlockingQueue<>();

    /** When each copy under way last made progress. */
    private final Map<NodeAddress, Long> sending = new ConcurrentHashMap<>();

    private final long began = network.now();

    /** Null until only one copy is missing. */
    private Duration hedgeAfter;

    private List<NodeAddress> overdue = List.of();
    private volatile boolean ended;

    Upload(BlobFile file, Path path, ReplicaPlan plan, int shard, TableFamily family) {
      this.file = file;
      this.path = path;
      this.plan = plan;
      this.shard = shard;
      this.copies = plan.derived().writtenOf(family);
      this.keepers = plan.keepers(shard, plan.derived().keptOf(family));
    }

    List<NodeAddress> run() throws IOException, InterruptedException {
      while (stored.size() < copies) {
        for (long have = stored.size() + countProgressing(); have < copies; have++) {
          nextNode().ifPresent(this::begin);
        }
        if (sending.isEmpty()) {
          throw tooFewNodes();
        }
        CopyResult result = results.poll(POLL_MILLIS, MILLISECONDS);
        if (result != null) {
          record(result);
        }
      }
      sending.keySet().forEach(node -> avoided.addUnlessItAnswersWithin(STALL, node));
      return stored;
    }

    private void record(CopyResult result) {
      sending.remove(result.node);
      if (result.failure == null) {
        stored.add(result.node);
        if (stored.size() == copies - 1) {
          Duration least = copies == REPLICATION_FACTOR ? HEDGE : HEDGE_OF_SECOND;
          hedgeAfter = Comparators.max(least, Duration.ofNanos(2L * (network.now() - began)));
        }
        return;
      }
      if (!avoided.contains(result.node)) {
        LOG.warn("{} did not take blob {}: {}", result.node, file.id(), result.failure.toString());
      }
      avoided.add(result.node);
      failures.put(result.node, result.failure);
    }

    private long countProgressing() {
      Duration sync = Duration.ofNanos(file.bytes() * SYNC_NANOS_PER_BYTE);
      silentFor(STALL.plus(sync)).forEach(avoided::add);
      Duration limit = hedgeAfter == null ? STALL : Comparators.min(STALL, hedgeAfter);
      overdue = silentFor(limit.plus(sync));
      return sending.size() - overdue.size();
    }

    private List<NodeAddress> silentFor(Duration time) {
      return sending.keySet().stream()
          .filter(it -> network.hasPassed(time, sending.get(it)))
          .toList();
    }

    /** An owner if one is sound. All of a shard's files prefer the same substitutes. */
    private Optional<NodeAddress> nextNode() {
      List<NodeAddress> owners = plan.owners().get(shard);
      Set<String> zonesTaken =
          plan.nodes().stream()
              .filter(it -> isTaken(it.address()) && !overdue.contains(it.address()))
              .filter(it -> stored.contains(it.address()) || !avoided.contains(it.address()))
              .map(ReplicaPlan.PlannedNode::zone)
              .collect(toSet());
      return plan.nodes().stream()
          .filter(it -> tried.size() < MAX_TRIES && !it.draining() && !isTaken(it.address()))
          .filter(it -> Collections.frequency(tried, it.address()) < TRIES_PER_NODE)
          .min(
              Comparator.comparing((ReplicaPlan.PlannedNode it) -> tried.contains(it.address()))
                  .thenComparing(it -> !it.live())
                  .thenComparing(it -> avoided.contains(it.address()))
                  .thenComparing(it -> !keepers.contains(it.address()))
                  .thenComparing(it -> !owners.contains(it.address()))
                  .thenComparing(it -> copies < keepers.size() && !it.address().equals(self))
                  .thenComparing(it -> zonesTaken.contains(it.zone()))
                  .thenComparingLong(it -> Hashes.of(shard, it.address().hashCode())))
          .map(ReplicaPlan.PlannedNode::address);
    }

    private boolean isTaken(NodeAddress node) {
      return stored.contains(node) || sending.containsKey(node);
    }

    private void begin(NodeAddress node) {
      tried.add(node);
      sending.put(node, network.now());
      network.threads().execute(() -> sendAndReport(node));
    }

    private void sendAndReport(NodeAddress node) {
      CopyResult result = null;
      try {
        if (!node.equals(self) || file.bytes() < MIN_LINKED_BYTES || !link()) {
          send(node);
        }
        result = new CopyResult(node, null);
      } catch (IOException | RuntimeException e) {
        result = new CopyResult(node, e);
      } finally {
        avoided.onCallEnded(node);
        results.add(
            result != null ? result : new CopyResult(node, new IOException("its sender has died")));
      }
    }

    private boolean link() {
      try {
        network.at(self).link(file, path);
        return true;
      } catch (IOException e) {
        LOG.debug("{} cannot be linked, and is sent: {}", path, e.toString());
        return false;
      }
    }

    private void send(NodeAddress node) throws IOException {
      long upload = ThreadLocalRandom.current().nextLong();
      try (DataInputStream in = new DataInputStream(Files.newInputStream(path))) {
        long offset = 0;
        do {
          if (ended) {
            throw new IOException("the copy is no longer needed");
          }
          byte[] chunk = new byte[(int) Math.min(ReplicaPeer.CHUNK_BYTES, file.bytes() - offset)];
          in.readFully(chunk);
          network.at(node).write(file, upload, offset, chunk);
          sending.put(node, network.now());
          offset += chunk.length;
        } while (offset < file.bytes());
      }
    }

    /** {@link DiskReserve#isLackOfSpace} knows a full disk by the first words. */
    private IOException tooFewNodes() {
      boolean full =
          failures.values().stream().anyMatch(it -> it.toString().contains("No space left"));
      return new IOException(
          "%s blob %d: %d nodes took it, and it needs %d. The others failed with %s"
              .formatted(
                  full ? "No space left for" : "Could not store",
                  file.id(),
                  stored.size(),
                  copies,
                  failures));
    }
  }
}
