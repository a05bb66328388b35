package coref.distributor.disk;

import coref.store.log.Cut;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.util.Set;

/** What the collector has to leave for backups. A purge overrides all of it. */
public interface BackupHolds {
  BackupHolds NONE = new BackupHolds() {};

  /** The snapshots that are being copied, and have to stay whole. */
  default Set<Long> pinnedEpochs() {
    return Set.of();
  }

  /** Is called before the snapshots before this epoch are retired. */
  default void saveCutsBefore(long epoch) {}

  /**
   * How far the log may be trimmed: to the cut of this snapshot or of an earlier one.
   *
   * @param forPurge whether nothing may be held back
   */
  default Cut releaseLog(Manifest published, boolean forPurge) throws IOException {
    return published.cut();
  }
}
