package coref.store.backup;

import coref.store.backup.BackupPoint.PublishedCut;
import java.io.IOException;
import java.util.List;

/**
 * What a restore takes from a backup: one snapshot, and the log that is replayed on it.
 *
 * @param newest the backup's last point
 * @param time the moment that was asked for, in milliseconds since 1970, or {@link #NEWEST}
 * @param reached the last epoch that was published by then
 */
public record RestorePlan(
    String address,
    PointName base,
    List<LogPiece> log,
    PointName newest,
    long time,
    PublishedCut reached) {
  public static final long NEWEST = Long.MAX_VALUE;

  /**
   * All that the newest backup holds, or else the mentions and decisions of the last snapshot that
   * was published by that time. It is refused if the backup cannot give exactly those.
   */
  public static RestorePlan of(Backup backup, long time) throws IOException {
    BackupCatalog catalog = backup.catalog();
    PointName newest =
        catalog
            .newest()
            .orElseThrow(
                () ->
                    new BackupRefusedException(
                        "No backup in %s was ever completed.".formatted(backup.address())));
    if (time != NEWEST) {
      return new BackupTimeline(backup, catalog, newest).planFor(time);
    }
    if (backup.isListedFormat()) {
      ListedCatalog.requireNoLaterSnapshot(backup, newest);
    }
    BackupPoint point = backup.point(newest);
    return new RestorePlan(
        backup.address(), newest, point.waiting(), newest, time, point.ownEpoch());
  }

  public byte[] toBytes() throws IOException {
    return Backup.JSON.writeValueAsBytes(this);
  }

  public static RestorePlan fromBytes(byte[] bytes) throws IOException {
    return Backup.JSON.readValue(bytes, RestorePlan.class);
  }
}
