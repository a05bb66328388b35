package coref.replication.replicas.coordinator;

import coref.replication.replicas.BlobFile;
import java.io.IOException;
import java.util.Map;
import java.util.Set;

/** What the {@link ReplicaCoordinator} needs of ZooKeeper. */
public interface ReplicaMetadata {
  /**
   * The blobs that are no segments: models, uploads and archives. Each is registered before its
   * first byte is sent, and is garbage once it no longer is.
   *
   * @param pending those whose bytes are not known: they are being written, or are still ledgers
   */
  record Registered(Map<Long, BlobFile> complete, Set<Long> pending) {
    boolean contains(long id) {
      return complete.containsKey(id) || pending.contains(id);
    }
  }

  /** Adds a term to the history if the caller leads, and returns that once it is on three disks. */
  TermHistory beginTerm(long term, long epoch) throws IOException;

  /** Fails unless the caller still leads, and all that was committed before is on three disks. */
  void confirm() throws IOException;

  /** It has every blob that was registered before the last {@link #confirm} began. */
  Registered registered() throws IOException;

  /** How many erasures the shared storage has been purged of. It may lag. */
  long purged() throws IOException;
}
