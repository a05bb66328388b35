package coref.store;

import coref.store.log.Cut;
import coref.store.log.IngestLog;
import coref.store.snapshot.EpochPointer;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/** All that is durable: on BookKeeper and ZooKeeper in a cluster, in one folder otherwise. */
public interface Storage extends AutoCloseable {
  /**
   * A blob, or a stream of the log, of which some part has no copy that can be read.
   *
   * @param downNodes the nodes that may have one: they are down, or their disk fails the read
   */
  record UnreadableData(long id, boolean isStream, List<String> downNodes) {}

  IngestLog log();

  BlobStore blobs();

  EpochPointer pointer();

  /** The users and the audit trail. Storage that serves only epochs need not have them. */
  default AccessStore access() {
    throw new UnsupportedOperationException("This storage keeps no audit trail");
  }

  /** Whether it is worth calling {@link #findUnreadable}. This is cheap. */
  default boolean suspectsDamage() throws IOException {
    return false;
  }

  /**
   * Those of the blobs, and of the streams between the two cuts, that are found unreadable. It need
   * not notice one before somebody has failed to read it. Only one thread may call it.
   */
  default List<UnreadableData> findUnreadable(Set<Long> blobs, Cut published, Cut cut)
      throws IOException {
    return List.of();
  }

  @Override
  void close();
}
