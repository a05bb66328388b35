package coref.replication.replicas.folder;

import coref.replication.replicas.ReplicaNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/** Decides whether a node is too full to be given more shards. Thread-safe. */
final class FolderCapacity {
  /** A full node needs this much to spare again, or the plan would change with every file. */
  private static final long MARGIN_BYTES = 128 << 20;

  /** With more than this part of its most files, a node warns, and stays full if it was. */
  private static final double CROWDED = 0.8;

  /**
   * A node that could not hold its shards gets room by losing them. If that brought them back at
   * once, they would be copied to and fro without end.
   */
  private static final Duration PAUSE_AFTER_OVERFLOW = Duration.ofHours(1);

  private final ReplicaFolder folder;
  private final ReplicaNetwork network;
  private boolean full;
  private OptionalLong overflowedAt = OptionalLong.empty();

  FolderCapacity(ReplicaFolder folder, ReplicaNetwork network) {
    this.folder = folder;
    this.network = network;
  }

  /** The node overflows while it lacks a wanted file for want of room. */
  synchronized boolean isFull(boolean overflows) {
    if (overflows) {
      overflowedAt = OptionalLong.of(network.now());
    }
    full =
        overflowedAt.stream().anyMatch(it -> !network.hasPassed(PAUSE_AFTER_OVERFLOW, it))
            || folder.disk().spareBytes() < (full ? MARGIN_BYTES : 0)
            || (full ? isCrowded() : folder.hasTooManyFiles());
    return full;
  }

  private boolean isCrowded() {
    return folder.fileCount() > CROWDED * folder.disk().maxFiles();
  }

  List<String> warnings() {
    List<String> warnings = new ArrayList<>();
    if (folder.disk().spareBytes() < 0) {
      warnings.add(
          "Its disk is too full to take over copies from other nodes. Free some of it, or add nodes.");
    }
    if (isCrowded()) {
      warnings.add(
          "It holds %d files, and its bookie's heap allows %d. Lower the retention, add nodes, or raise the heap with bookie-java-options."
              .formatted(folder.fileCount(), folder.disk().maxFiles()));
    }
    return warnings;
  }
}
