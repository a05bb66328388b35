package coref.distributor;

import coref.distributor.EpochLoop.SnapshotLoader;
import coref.distributor.maintenance.Maintenance;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.EpochPointer.DeposedException;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The one way in which a built snapshot becomes the newest. */
record SnapshotPublisher(
    EpochPointer pointer,
    SnapshotLoader loader,
    Maintenance maintenance,
    PublicationRecorder times,
    Backoff backoff) {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotPublisher.class);

  /** Waits before the next try. */
  interface Backoff {
    void pauseAfter(Throwable failure) throws InterruptedException;
  }

  void publish(Manifest next) throws IOException, DeposedException, InterruptedException {
    loader.load(next);
    maintenance.beforePublishing(next);
    LOG.info("epoch {}: publishing", next.epoch());
    commit(next);
    try {
      times.record(next);
    } catch (IOException e) {
      LOG.debug("epoch {}: the next turn will record its time: {}", next.epoch(), e.toString());
    }
    LOG.info(
        "epoch {}: published; built in {} ms, with {} mentions in {} entities",
        next.epoch(),
        next.report().millis(),
        next.resolution().mentions(),
        next.resolution().entities());
  }

  /**
   * A commit whose outcome is unknown may still take effect later. So the same snapshot is retried
   * until the outcome is known: a different one could lose to it, and that would look as if another
   * distributor had published.
   */
  private void commit(Manifest next) throws DeposedException, InterruptedException {
    for (boolean unknown = false; ; unknown = true) {
      try {
        try {
          pointer.publish(next);
        } catch (DeposedException e) {
          if (!unknown || !pointer.latest().equals(next)) {
            throw e;
          }
        }
        return;
      } catch (IOException e) {
        LOG.warn("epoch {} may or may not be published: {}", next.epoch(), e.toString());
        backoff.pauseAfter(e);
      }
    }
  }
}
