package coref.store.backup.timeline;

import coref.store.backup.Backup;
import coref.store.backup.BackupCatalog;
import coref.store.backup.BackupPoint;
import coref.store.backup.BackupPoint.PublishedCut;
import coref.store.backup.BackupRefusedException;
import coref.store.backup.ListedCatalog;
import coref.store.backup.LogPiece;
import coref.store.backup.PointName;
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
   * What a service stores until the restore is published. Its checksum names the restore, so a new
   * field would keep a repeated command from finding one that an earlier release has begun.
   */
  private record StagedPlan(
      String address, PointName base, List<LogPiece> log, PointName newest, long time) {}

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
    return ofAllIn(backup, newest);
  }

  private static RestorePlan ofAllIn(Backup backup, PointName name) throws IOException {
    BackupPoint point = backup.point(name);
    return new RestorePlan(backup.address(), name, point.waiting(), name, NEWEST, point.ownEpoch());
  }

  public byte[] toBytes() throws IOException {
    return Backup.JSON.writeValueAsBytes(new StagedPlan(address, base, log, newest, time));
  }

  /** Plans a staged restore again, since an earlier release may have followed other rules. */
  public static RestorePlan ofStaged(byte[] bytes) throws IOException {
    StagedPlan staged = Backup.JSON.readValue(bytes, StagedPlan.class);
    Backup backup = Backup.open(staged.address);
    return staged.time == NEWEST
        ? ofAllIn(backup, staged.newest)
        : new BackupTimeline(backup, backup.catalog(), staged.newest).planFor(staged.time);
  }
}
