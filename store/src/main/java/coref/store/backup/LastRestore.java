package coref.store.backup;

import coref.store.restore.EpochGap;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a restore leaves in the target, so that the next one skips the epochs that its service may
 * have used. No backup needs the file, and a restore goes on if it cannot write it.
 *
 * @param point the number of the backup's newest point at that time
 * @param epoch the restored one
 * @param time in milliseconds since 1970
 */
public record LastRestore(long point, long epoch, long time) {
  private static final Logger LOG = LoggerFactory.getLogger(LastRestore.class);

  private static final String FILE = "last-restore";

  /**
   * The last epoch that a service may have used by now which was restored since that point, or 0.
   * An earlier restore was a drill, since the old service went on after it.
   */
  public static long lastPossiblyUsed(Backup backup, PointName newest, Instant now)
      throws IOException {
    LastRestore last;
    try {
      last = Backup.JSON.readValue(backup.readPacked(FILE), LastRestore.class);
    } catch (BackupRefusedException absentOrDamaged) {
      return 0;
    }
    return last.point < newest.number()
        ? 0
        : EpochGap.lastPossiblyUsed(
            last.epoch, Duration.between(Instant.ofEpochMilli(last.time), now));
  }

  /** An older version's target is left as it is, since that version may still be writing it. */
  public void writeTo(Backup backup) {
    try {
      if (backup.isListedFormat()) {
        return;
      }
      var unused = backup.putPacked(FILE, Backup.JSON.writeValueAsBytes(this));
    } catch (IOException e) {
      LOG.warn(
          "This restore cannot be noted in {}, so pass --above to the next: {}",
          backup.address(),
          e.toString());
    }
  }
}
