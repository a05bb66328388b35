package coref.coordination.placement;

import coref.store.backup.UploadTask;
import coref.store.snapshot.Manifest;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** How the distributor reaches the shard servers. */
public interface SegmentLoadClient {
  /**
   * Has a node fetch and open these shards' segments. The manifest may not be published yet, and
   * may never be. Completes once the node can answer from them; fails if the node is out of reach.
   */
  CompletableFuture<Void> load(String node, Set<Integer> shards, Manifest manifest);

  /** Has a node put files into a backup. */
  default CompletableFuture<UploadTask.Progress> upload(String node, UploadTask task) {
    throw new UnsupportedOperationException("This client only loads segments");
  }

  /** The node's time of day, in milliseconds since 1970. */
  default CompletableFuture<Long> wallClock(String node) {
    return CompletableFuture.failedFuture(new UnsupportedOperationException());
  }
}
