package coref.store.backup;

import coref.store.export.SnapshotClaim;
import coref.store.log.Cut;
import coref.store.snapshot.Manifest;
import java.util.List;

/**
 * One completed backup.
 *
 * @param epochs those since the previous point, as far as they are known. The last is its own
 * @param logSincePrevious what leads from the previous point's snapshot to this one's, or null if
 *     the service no longer had all of that
 * @param waiting what was acknowledged, and in no snapshot yet
 * @param auditEnd the audit trail is in the backup at least up to this record
 */
public record BackupPoint(
    PointName name,
    SnapshotClaim snapshot,
    List<PublishedCut> epochs,
    List<LogPiece> logSincePrevious,
    List<LogPiece> waiting,
    long auditEnd) {

  /** What a snapshot covered, and when it was published, in milliseconds since 1970. */
  public record PublishedCut(long epoch, long publishedAt, Cut cut) {
    public static PublishedCut of(Manifest snapshot) {
      return new PublishedCut(snapshot.epoch(), snapshot.publishedAt(), snapshot.cut());
    }
  }

  public PublishedCut ownEpoch() {
    return epochs.get(epochs.size() - 1);
  }
}
