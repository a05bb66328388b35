package coref.distributor.checkpoint;

import coref.distributor.disk.GarbageCollector;
import coref.store.lsm.SegmentCache;
import coref.store.snapshot.DistributorProgress;
import coref.store.snapshot.EpochPointer.DeposedException;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What attempts have stored for the next epoch. The checkpoint's part stays, and the rest goes. */
public record UnpublishedWork(
    DistributorProgress progress,
    Checkpoint checkpoint,
    GarbageCollector collector,
    SegmentCache segments) {
  private static final Logger LOG = LoggerFactory.getLogger(UnpublishedWork.class);

  public void onPublished(Manifest newest) throws IOException {
    collector.onPublished(newest);
    checkpoint.onPublished(newest.epoch());
  }

  /** No attempt may be under way, and no publish have an unknown outcome. */
  public void discard() throws DeposedException {
    try {
      segments.dropCopies(collector.discardAttempts(checkpoint.blobs()));
    } catch (IOException e) {
      LOG.warn("the failed attempt's blobs stay for now: {}", e.toString());
    }
  }

  /**
   * No long work is due, as after a restore was aborted. A loss that is still listed may only be
   * unconfirmed so far.
   */
  public void dropCheckpoint(Manifest newest) throws IOException, DeposedException {
    if (checkpoint.hasSteps() && progress.dataLoss().ofEpochsAfter(newest).ledgers().isEmpty()) {
      checkpoint.drop();
      discard();
    }
  }

  public void failed(Throwable failure) {
    try {
      checkpoint.failed(failure);
    } catch (IOException e) {
      LOG.warn("the failure is not counted against the checkpoint: {}", e.toString());
    }
  }
}
