package coref.distributor;

import coref.common.WallClock;
import coref.store.changelog.Publication;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.EpochPointer.DeposedException;
import coref.store.snapshot.Manifest;
import java.io.IOException;

/** Records the {@link Publication} of the newest snapshot, unless a distributor has done so. */
final class PublicationRecorder {
  private final EpochPointer pointer;
  private long recordedEpoch;

  PublicationRecorder(EpochPointer pointer) {
    this.pointer = pointer;
  }

  /** No epoch may be built on the snapshot until this has succeeded, since it copies the time. */
  void record(Manifest newest) throws IOException, DeposedException {
    if (newest.epoch() == recordedEpoch) {
      return;
    }
    if (pointer.progress().publication().of(newest.epoch(), newest.publishedAt()).isEmpty()) {
      // An earlier release recorded no such time, and may have published long ago.
      long time = newest.needsUpgrade() ? newest.publishedAt() : WallClock.OF_PROCESS.millis() + 1;
      pointer.progress().record(new Publication(newest.epoch(), newest.publishedAt(), time));
    }
    recordedEpoch = newest.epoch();
  }
}
