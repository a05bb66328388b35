package coref.store.backup;

import com.fasterxml.jackson.annotation.JsonInclude;
import coref.store.export.SnapshotClaim;
import coref.store.log.Cut;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.util.Base64;
import java.util.List;

/**
 * One completed backup.
 *
 * @param epochs those since the previous point, as far as they are known. The last is its own
 * @param logSincePrevious what leads from the previous point's snapshot to this one's, or null if
 *     the service no longer had all of that
 * @param waiting what was acknowledged, and in no snapshot yet
 * @param auditEnd the audit trail is in the backup at least up to this record
 * @param tuning the one that was wanted, as {@link coref.store.snapshot.Provenance#tuning} has it.
 *     It may be newer than the snapshot's
 * @param wantsRefit whether one was requested that the snapshot had not begun
 * @param wantedShards how many were last asked for, or 0
 */
public record BackupPoint(
    PointName name,
    SnapshotClaim snapshot,
    List<PublishedCut> epochs,
    List<LogPiece> logSincePrevious,
    List<LogPiece> waiting,
    long auditEnd,
    String tuning,
    boolean wantsRefit,
    int wantedShards) {

  /**
   * When a snapshot was published, in milliseconds since 1970, what it covered, and which tuning it
   * wanted.
   *
   * @param lastSalvage its epoch, or 0
   * @param model the format of its model, or 0 if an earlier version has noted the cut
   */
  public record PublishedCut(
      long epoch,
      long publishedAt,
      Cut cut,
      @JsonInclude(JsonInclude.Include.NON_NULL) String tuning,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long lastSalvage,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) int model) {
    public static PublishedCut of(Manifest snapshot) {
      var salvage = snapshot.provenance().salvage();
      return new PublishedCut(
          snapshot.epoch(),
          snapshot.publishedAt(),
          snapshot.cut(),
          snapshot.provenance().tuning(),
          salvage == null ? 0 : salvage.epoch(),
          snapshot.provenance().format().model());
    }

    /** JSON in gzip, and that in Base64, since a single node stores its notes as text. */
    public static byte[] toBytes(List<PublishedCut> cuts) throws IOException {
      return Base64.getEncoder().encode(Backup.pack(Backup.JSON.writeValueAsBytes(cuts)));
    }

    public static List<PublishedCut> fromBytes(byte[] bytes) throws IOException {
      byte[] json = Backup.unpack(Base64.getDecoder().decode(bytes));
      return List.of(Backup.JSON.readValue(json, PublishedCut[].class));
    }
  }

  public PublishedCut ownEpoch() {
    return epochs.get(epochs.size() - 1);
  }
}
