package coref.replication.replicas.folder;

import coref.replication.replicas.BlobFile;
import coref.replication.replicas.ReplicaOrders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Tells when a folder holds nothing that a purge has deleted. Each file that it had when it heard
 * of the purge must have gone, or be named by orders that were made after the purge. Thread-safe.
 */
final class PurgeWatch {
  private final ReplicaFolder folder;
  private long erasures;
  private List<Path> incoming = List.of();
  private volatile List<Long> unexplained = List.of();

  PurgeWatch(ReplicaFolder folder) {
    this.folder = folder;
  }

  synchronized boolean isClean(long purged, Optional<StandingOrders.InForce> inForce)
      throws IOException {
    if (erasures != purged) {
      // In this order, so that a file which is moved meanwhile is in one of the two lists.
      incoming = folder.listIncoming();
      Stream<Long> arriving = incoming.stream().map(ReplicaFolder::idOfIncoming);
      unexplained = Stream.concat(arriving, Arrays.stream(folder.list()).boxed()).toList();
      erasures = purged;
    }
    if (inForce.isEmpty()
        || inForce.get().orders().wanted().purged() < purged
        || incoming.stream().anyMatch(Files::exists)) {
      return false;
    }
    ReplicaOrders.Verdicts verdicts = inForce.get().orders().verdicts();
    Set<Long> kept = new HashSet<>(verdicts.spared());
    verdicts.surplus().forEach(shard -> kept.addAll(shard.ids()));
    unexplained =
        unexplained.stream()
            .filter(id -> !inForce.get().wanted().contains(id) && !kept.contains(id))
            .filter(folder::holds)
            .toList();
    return unexplained.isEmpty();
  }

  /** Whether it waits for a file that was written for an epoch after this one. */
  boolean awaitsFileAfter(long epoch) {
    return unexplained.stream().anyMatch(id -> BlobFile.isAfter(id, epoch) && folder.holds(id));
  }
}
