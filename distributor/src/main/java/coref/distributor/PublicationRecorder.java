package coref.distributor;

import coref.store.changelog.Publication;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.EpochPointer.DeposedException;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records the {@link Publication} of the newest snapshot, unless a distributor has done so. */
final class PublicationRecorder {
  private static final Logger LOG = LoggerFactory.getLogger(PublicationRecorder.class);

  private final EpochPointer pointer;
  private long recordedEpoch;

  PublicationRecorder(EpochPointer pointer) {
    this.pointer = pointer;
  }

  void record(Manifest newest) throws DeposedException {
    if (newest.epoch() == recordedEpoch) {
      return;
    }
    try {
      if (pointer.progress().publication().of(newest.epoch(), newest.publishedAt()).isEmpty()) {
        // An earlier release recorded no such time, and may have published long ago.
        long time = newest.needsUpgrade() ? newest.publishedAt() : System.currentTimeMillis() + 1;
        pointer.progress().record(new Publication(newest.epoch(), newest.publishedAt(), time));
      }
      recordedEpoch = newest.epoch();
    } catch (IOException e) {
      LOG.debug("The time of epoch {} is not recorded for now: {}", newest.epoch(), e.toString());
    }
  }
}
