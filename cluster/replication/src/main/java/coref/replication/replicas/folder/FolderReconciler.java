package coref.replication.replicas.folder;

import coref.config.NodeAddress;
import coref.replication.replicas.BlobFile;
import coref.replication.replicas.PlanStamp;
import coref.replication.replicas.ReplicaNetwork;
import coref.replication.replicas.ReplicaOrders;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one loop that makes a node's folder match its orders. It is repair, scrubbing, drain, the
 * spreading over zones, and rebalancing: those differ only in how the plan or the disk has changed.
 *
 * <p>It deletes a file only if it is garbage, or if three other nodes have vouched for it under the
 * plan that this node follows. Each of those follows plans in order, and so can give its copy up
 * only under a later plan, for which three have to vouch again. So however stale some nodes' plans
 * are, the three that vouched under the latest still have the file. Where derived tables have two
 * copies, the same holds for them with two. A damaged copy stays until an intact one takes its
 * place, since a salvage may need it.
 */
final class FolderReconciler {
  private static final Logger LOG = LoggerFactory.getLogger(FolderReconciler.class);

  /** After this, a kind of work makes way for the others, and goes on in the next pass. */
  private static final Duration SLICE = Duration.ofSeconds(2);

  /** Every file is read after a start, and then once in this time. */
  private static final Duration SCRUB_INTERVAL = Duration.ofDays(1);

  /** An incoming file that has not grown for so long has lost its writer. */
  private static final Duration ABANDONED = Duration.ofSeconds(100);

  /** How much an owner is asked to read for one answer, beyond the first file. */
  private static final long VOUCH_BYTES = 64 << 20;

  private static final int VOUCH_FILES = 512;

  private record Growth(long bytes, long since) {}

  private final ReplicaFolder folder;
  private final StandingOrders orders;
  private final ReplicaNetwork network;
  private final NodeAddress self;
  private final MissingFileFetcher fetcher;
  private final Deque<BlobFile> toScrub = new ArrayDeque<>();
  private Map<Path, Growth> incoming = Map.of();
  private long scrubbedAt;
  private int nextSurplus;

  FolderReconciler(
      ReplicaFolder folder,
      StandingOrders orders,
      ReplicaNetwork network,
      NodeAddress self,
      MissingFileFetcher fetcher) {
    this.folder = folder;
    this.orders = orders;
    this.network = network;
    this.self = self;
    this.fetcher = fetcher;
    this.scrubbedAt = network.now();
  }

  /** Returns whether it has added a file, so that the next pass should follow at once. */
  boolean pass() throws IOException {
    deleteAbandoned();
    Optional<StandingOrders.InForce> inForce = orders.get();
    if (inForce.isEmpty()) {
      return false;
    }
    ReplicaOrders last = inForce.get().orders();
    WantedFiles wanted = inForce.get().wanted();
    for (long id : last.verdicts().garbage()) {
      orders.deleteGarbage(id);
    }
    wanted.all().forEach(it -> folder.forgetIfChanged(it.file()));
    scrub(wanted);
    boolean added = fetcher.verifyOrFetch(wanted, SLICE, last.epochIsLarge());
    handOver(last.stamp(), last.verdicts().surplus());
    return added;
  }

  private void scrub(WantedFiles wanted) {
    long start = network.now();
    if (toScrub.isEmpty() && network.hasPassed(SCRUB_INTERVAL, scrubbedAt)) {
      wanted.all().forEach(it -> toScrub.add(it.file()));
      scrubbedAt = start;
    }
    // For a short time only, since queries and epochs need the disk.
    while (!toScrub.isEmpty() && !network.hasPassed(SLICE.dividedBy(10), start)) {
      folder.verify(toScrub.remove());
    }
  }

  /** The shards take turns, so that one with a silent owner does not hold up the others. */
  private void handOver(PlanStamp stamp, List<ReplicaOrders.Surplus> surplus) {
    long start = network.now();
    for (int left = surplus.size(); left > 0 && !network.hasPassed(SLICE, start); left--) {
      ReplicaOrders.Surplus shard = surplus.get(Math.floorMod(nextSurplus++, surplus.size()));
      List<NodeAddress> others =
          shard.owners().stream().filter(it -> !it.equals(self)).distinct().toList();
      if (others.size() >= shard.copies()) {
        for (long id : vouchedByAll(others, stamp, shard.ids())) {
          orders.deleteSurplus(stamp, id);
        }
      }
    }
  }

  private List<Long> vouchedByAll(List<NodeAddress> owners, PlanStamp stamp, List<Long> ids) {
    List<Long> vouched = new ArrayList<>();
    try {
      // This is cheap, and spares two owners reading a file that the third has yet to fetch.
      List<Long> arrived = ids.stream().filter(folder::holds).toList();
      for (NodeAddress owner : owners) {
        arrived = arrived.isEmpty() ? arrived : network.at(owner).holding(arrived);
      }
      for (List<Long> batch : batchesOf(arrived)) {
        for (NodeAddress owner : owners) {
          batch = network.at(owner).vouch(stamp, batch);
        }
        vouched.addAll(batch);
      }
    } catch (IOException e) {
      LOG.debug("Files stay until {} have verified them: {}", owners, e.toString());
    }
    return vouched;
  }

  private List<List<Long>> batchesOf(List<Long> ids) {
    List<List<Long>> batches = new ArrayList<>();
    int from = 0;
    long bytes = 0;
    for (int end = 1; end <= ids.size(); end++) {
      bytes += folder.bytesOf(ids.get(end - 1));
      if (bytes >= VOUCH_BYTES || end - from == VOUCH_FILES || end == ids.size()) {
        batches.add(ids.subList(from, end));
        from = end;
        bytes = 0;
      }
    }
    return batches;
  }

  private void deleteAbandoned() throws IOException {
    Map<Path, Growth> now = new HashMap<>();
    for (Path file : folder.listIncoming()) {
      long bytes = file.toFile().length();
      Growth before = incoming.get(file);
      if (before == null || before.bytes != bytes) {
        now.put(file, new Growth(bytes, network.now()));
      } else if (network.hasPassed(ABANDONED, before.since)) {
        folder.delete(file);
      } else {
        now.put(file, before);
      }
    }
    incoming = now;
  }
}
