package coref.store.backup;

import static java.util.concurrent.TimeUnit.SECONDS;

import coref.common.ThreadPools;
import coref.store.restore.EpochGap;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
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

  /** Another target may have been lost with the service, or may hang. */
  private static final int OTHER_TARGETS_TIMEOUT_SECONDS = 5;

  /**
   * The last epoch that a service may have used by now which was restored since that point, from
   * any target in reach, or 0. An earlier restore was a drill, since the old service went on after
   * it.
   */
  public static long lastPossiblyUsed(Backup backup, PointName newest, Instant now)
      throws IOException {
    List<CompletableFuture<Optional<LastRestore>>> others =
        backup.catalog().otherTargets().stream().map(LastRestore::readIfInReach).toList();
    return Stream.concat(
            read(backup).filter(it -> it.point >= newest.number()).stream(),
            others.stream()
                .flatMap(it -> it.join().stream())
                .filter(it -> it.time >= newest.takenAt()))
        .mapToLong(
            it ->
                EpochGap.lastPossiblyUsed(
                    it.epoch, Duration.between(Instant.ofEpochMilli(it.time), now)))
        .max()
        .orElse(0);
  }

  private static Optional<LastRestore> read(Backup backup) throws IOException {
    try {
      return Optional.of(Backup.JSON.readValue(backup.readPacked(FILE), LastRestore.class));
    } catch (BackupRefusedException absentOrDamaged) {
      return Optional.empty();
    }
  }

  private static CompletableFuture<Optional<LastRestore>> readIfInReach(String address) {
    Supplier<Optional<LastRestore>> read =
        () -> {
          try {
            return read(Backup.open(address));
          } catch (IOException | RuntimeException e) {
            LOG.warn("Whether {} was restored before is not known: {}", address, e.toString());
            return Optional.empty();
          }
        };
    return CompletableFuture.supplyAsync(
            read, task -> ThreadPools.background("last-restore").newThread(task).start())
        .completeOnTimeout(Optional.empty(), OTHER_TARGETS_TIMEOUT_SECONDS, SECONDS);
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
