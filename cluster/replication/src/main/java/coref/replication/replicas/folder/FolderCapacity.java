package coref.replication.replicas.folder;

import com.google.common.primitives.Ints;
import coref.replication.replicas.ReplicaNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Decides whether a node is too full to be given more shards: one more has to fit beside those that
 * it has yet to fetch. Thread-safe.
 */
final class FolderCapacity {
  /** A full node needs this much to spare again, or the plan would change with every file. */
  private static final long MARGIN_BYTES = 128 << 20;

  /** With more than this part of its most files, a node warns, and stays full if it was. */
  private static final double CROWDED = 0.8;

  /**
   * A node that could not hold its shards gets room by losing them. If that brought them back at
   * once, they would be copied to and fro without end. So it stays full for this long, unless it
   * could now hold them all.
   */
  private static final Duration PAUSE_AFTER_OVERFLOW = Duration.ofHours(1);

  /** When the node last overflowed, and the most that it was asked to hold meanwhile. */
  private record Overflow(long at, long bytes, int files) {}

  private final ReplicaFolder folder;
  private final ReplicaNetwork network;
  private boolean full;
  private long toFetch;
  private long shardBytes;
  private Optional<Overflow> overflow = Optional.empty();

  FolderCapacity(ReplicaFolder folder, ReplicaNetwork network) {
    this.folder = folder;
    this.network = network;
  }

  /** How many more shards fit. The node overflows while it lacks a wanted file for want of room. */
  synchronized int spareShards(boolean overflows, WantedFiles wanted) {
    overflow =
        overflows ? Optional.of(overflowOf(wanted)) : overflow.filter(it -> !hasEnded(it, wanted));
    toFetch = wanted.bytes(id -> !folder.isVerified(id) && !folder.holds(id));
    shardBytes = wanted.largestShard();
    full = overflow.isPresent() || lacksBytes() || (full ? isCrowded() : folder.hasTooManyFiles());
    return full
        ? 0
        : Ints.saturatedCast(
            Math.max(1, (folder.disk().spareBytes() - toFetch) / (shardBytes + 1)));
  }

  private Overflow overflowOf(WantedFiles wanted) {
    return new Overflow(
        network.now(),
        Math.max(wanted.bytes(id -> true), overflow.map(Overflow::bytes).orElse(0L)),
        Math.max(wanted.all().size(), overflow.map(Overflow::files).orElse(0)));
  }

  private boolean hasEnded(Overflow last, WantedFiles wanted) {
    return network.hasPassed(PAUSE_AFTER_OVERFLOW, last.at)
        || (last.bytes + MARGIN_BYTES - wanted.bytes(folder::isVerified)
                <= folder.disk().spareBytes()
            && last.files <= CROWDED * folder.disk().maxFiles());
  }

  private boolean lacksBytes() {
    return folder.disk().spareBytes() < toFetch + shardBytes + (full ? MARGIN_BYTES : 0);
  }

  private boolean isCrowded() {
    return folder.fileCount() > CROWDED * folder.disk().maxFiles();
  }

  /** Never empty while the node counts as full. */
  synchronized List<String> warnings() {
    List<String> warnings = new ArrayList<>();
    if (lacksBytes()) {
      warnings.add(
          "Its disk is too full to take over copies from other nodes. Free some of it, or add nodes.");
    }
    if (isCrowded()) {
      warnings.add(
          "It holds %d files, and its bookie's heap allows %d. Lower the retention, add nodes, or raise the heap with bookie-java-options."
              .formatted(folder.fileCount(), folder.disk().maxFiles()));
    }
    if (warnings.isEmpty() && overflow.isPresent()) {
      warnings.add(
          "It had no room for its shards, and is given no others for an hour, or until it could hold them all. Free some of its disk, or add nodes.");
    }
    return warnings;
  }
}
