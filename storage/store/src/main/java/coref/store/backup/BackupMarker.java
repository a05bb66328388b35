package coref.store.backup;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.CharConversionException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.UUID;

/**
 * The file that makes a target a backup. It is written first.
 *
 * @param owner names the service and its history. Since format 2 a random part follows, which tells
 *     apart the targets of one service, whatever their paths are
 */
public record BackupMarker(int format, String owner) {
  /** Backups of this format have no catalog. */
  static final int LISTED_FORMAT = 1;

  /**
   * It rises with each release whose files an earlier one cannot read. The users and the trail are
   * copied between backups, so the format of the snapshots does not keep that release out.
   */
  public static final int FORMAT = 3;

  private static final String CLAIM = " #";

  public static BackupMarker newClaimOf(String service) {
    return new BackupMarker(FORMAT, service + CLAIM + UUID.randomUUID());
  }

  public static boolean isClaimOf(String service, String owner) {
    return owner.equals(service) || owner.startsWith(service + CLAIM);
  }

  static BackupMarker read(BackupTarget target) throws IOException {
    BackupMarker marker;
    try {
      marker = Backup.JSON.readValue(target.read(Backup.MARKER), BackupMarker.class);
    } catch (NoSuchFileException e) {
      throw DamagedFileException.absent(Backup.MARKER, e);
    } catch (JsonProcessingException | CharConversionException e) {
      throw DamagedFileException.corrupt(Backup.MARKER, e);
    }
    if (marker != null && marker.format > FORMAT) {
      throw new BackupRefusedException("The backup was made by a newer version of coref.");
    }
    if (marker == null || marker.owner == null || marker.format < LISTED_FORMAT) {
      throw DamagedFileException.corrupt(Backup.MARKER, null);
    }
    return marker;
  }

  /** Whether the target has this marker, intact. */
  public boolean isIn(BackupTarget target) throws IOException {
    try {
      return equals(read(target));
    } catch (DamagedFileException e) {
      return false;
    }
  }

  public byte[] toBytes() throws IOException {
    return Backup.JSON.writeValueAsBytes(this);
  }
}
