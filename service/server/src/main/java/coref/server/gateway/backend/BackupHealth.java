package coref.server.gateway.backend;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import coref.store.backup.BackupState;
import coref.store.backup.TargetState;
import coref.store.snapshot.EpochPointer;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * What the status and the metrics say of the backups. Any user may read that, so it names no
 * target.
 *
 * @param ageSeconds since the newest backup was taken, or null if there is none
 * @param epoch of that backup, or null
 * @param overdueSeconds by how much a scheduled backup is older than its interval, or the newest of
 *     all than a day
 * @param failing the targets that could not be brought up to date
 * @param beforePurge the targets that still hold bytes which a purge has removed from the service
 */
public record BackupHealth(
    long targets,
    Long ageSeconds,
    Long epoch,
    long overdueSeconds,
    long failing,
    long beforePurge) {
  /** It blocks. */
  public static BackupHealth read(EpochPointer pointer) throws IOException {
    List<TargetState> targets =
        BackupState.read(pointer.requests()).targets().stream()
            .filter(TargetState::isInUse)
            .toList();
    long purged = targets.isEmpty() ? 0 : pointer.purges().collected();
    Optional<TargetState> newest =
        targets.stream()
            .filter(TargetState::hasBackup)
            .max(Comparator.comparingLong(it -> it.contents().takenAt()));
    return new BackupHealth(
        targets.size(),
        newest.map(BackupHealth::ageOf).orElse(null),
        newest.map(it -> it.contents().epoch()).orElse(null),
        targets.stream()
            .filter(it -> it.hasBackup() && it.request().everySeconds() > 0)
            .mapToLong(it -> ageOf(it) - it.request().everySeconds())
            .reduce(
                Math.max(
                    0, newest.map(BackupHealth::ageOf).orElse(0L) - Duration.ofDays(1).toSeconds()),
                Math::max),
        targets.stream().filter(it -> it.error() != null).count(),
        targets.stream()
            .filter(it -> it.contents() != null && it.contents().purged() < purged)
            .count());
  }

  private static long ageOf(TargetState target) {
    return MILLISECONDS.toSeconds(
        Math.max(0, System.currentTimeMillis() - target.contents().takenAt()));
  }
}
