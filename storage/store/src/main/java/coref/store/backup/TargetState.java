package coref.store.backup;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What a service knows of one of its backups' targets. Times are milliseconds since 1970.
 *
 * @param contents null until the service has claimed the target
 * @param progress null unless a backup is under way
 * @param accessError why the users and the audit trail could not be brought up to date, or null
 * @param heldLog the service has all of its log since this epoch. Null if it holds none back
 * @param lastCommit null until the service has accepted a catalog there
 * @param owner that of its {@link BackupMarker} when it was last opened, or null
 */
public record TargetState(
    String address,
    BackupRequest request,
    BackupOutcome outcome,
    BackupContents contents,
    BackupProgress progress,
    String accessError,
    BackupPoint.PublishedCut heldLog,
    LastCommit lastCommit,
    String owner) {

  /**
   * The catalog that the target is known to have had last.
   *
   * @param folders the identities of the folders on which the service ran lately, the newest first
   */
  public record LastCommit(BackupCatalog.CommitId id, List<Long> folders) {
    private static final int MAX_FOLDERS = 16;
  }

  /**
   * What an administrator last asked for.
   *
   * @param everySeconds 0 if backups are made on request only
   * @param lastCheck the number of the last request that all files be read and checked
   * @param inheritsKeep whether no period was asked for, so that an adopted backup keeps its own
   */
  public record BackupRequest(
      long number, long everySeconds, long keepSeconds, long lastCheck, boolean inheritsKeep) {
    public static final BackupRequest DEFAULT =
        new BackupRequest(0, 0, Duration.ofDays(7).toSeconds(), 0, true);

    /** The same for a target whose backup has had this period so far. */
    public BackupRequest inheriting(long seconds) {
      return inheritsKeep && seconds > keepSeconds
          ? new BackupRequest(number, everySeconds, seconds, lastCheck, true)
          : this;
    }
  }

  /**
   * How the last attempt ended.
   *
   * @param request the last one that had been made when it began
   * @param at from when the wait for the next is counted
   * @param error null if it succeeded
   * @param refused whether no retry would mend that
   */
  public record BackupOutcome(long request, long at, String error, boolean refused) {}

  /**
   * The newest completed backup.
   *
   * @param takenAt 0 if there is none
   * @param bytes of its snapshot's segments
   * @param copiedBytes what it added to the target
   * @param purged how many of the service's erasures have left no byte in the whole target
   * @param lastPoint the service has written no point there with a higher number
   */
  public record BackupContents(
      long request,
      long takenAt,
      long epoch,
      long mentions,
      long bytes,
      long copiedBytes,
      long purged,
      long lastPoint) {
    public static final BackupContents NONE = new BackupContents(0, 0, 0, 0, 0, 0, 0, 0);

    public BackupContents withLastPoint(long number) {
      return new BackupContents(
          request,
          takenAt,
          epoch,
          mentions,
          bytes,
          copiedBytes,
          purged,
          Math.max(lastPoint, number));
    }

    public BackupContents withPurged(long erasures) {
      return new BackupContents(
          request, takenAt, epoch, mentions, bytes, copiedBytes, erasures, lastPoint);
    }
  }

  /**
   * Of the segments that the backup under way has to copy.
   *
   * @param filesVisited how many of the target's files it has listed, read or deleted
   */
  public record BackupProgress(long bytesDone, long bytes, long filesVisited) {}

  public static TargetState unused(String address) {
    return new TargetState(
        address,
        BackupRequest.DEFAULT,
        new BackupOutcome(0, 0, null, false),
        null,
        null,
        null,
        null,
        null,
        null);
  }

  public boolean hasBackup() {
    return contents != null && contents.takenAt != 0;
  }

  /** Also true if the service has adopted a backup there, and has completed none since. */
  public boolean mayHaveBackup() {
    return hasBackup() || (contents != null && contents.lastPoint > 0);
  }

  public boolean isRequested() {
    return request.number > outcome.request;
  }

  /** Whether it has a schedule, and no backup within the last interval. */
  public boolean hasMissedSchedule(long now) {
    long every = Duration.ofSeconds(request.everySeconds).toMillis();
    return every > 0 && (!hasBackup() || Math.abs(now - contents.takenAt) >= every);
  }

  public boolean isCheckRequested() {
    return request.lastCheck > outcome.request;
  }

  /**
   * False if it only tells why a request has failed that left nothing behind, as with a mistyped
   * name.
   */
  public boolean isInUse() {
    return contents != null || isRequested() || (request.everySeconds > 0 && !outcome.refused);
  }

  /** Why the target is not up to date, or null. */
  public String error() {
    return outcome.error != null ? outcome.error : accessError;
  }

  public TargetState with(BackupRequest other) {
    return new TargetState(
        address, other, outcome, contents, progress, accessError, heldLog, lastCommit, owner);
  }

  /** The attempt under way has ended. */
  public TargetState with(BackupOutcome other) {
    return new TargetState(
        address,
        request,
        other,
        contents,
        null,
        accessError,
        hasBackup() ? heldLog : null,
        lastCommit,
        owner);
  }

  public TargetState with(BackupContents other) {
    return new TargetState(
        address, request, outcome, other, progress, accessError, heldLog, lastCommit, owner);
  }

  public TargetState with(BackupProgress other) {
    return new TargetState(
        address, request, outcome, contents, other, accessError, heldLog, lastCommit, owner);
  }

  /** The target has this catalog, and the service runs on these folders. */
  public TargetState at(BackupCatalog.CommitId catalog, Set<Long> folders) {
    Stream<Long> earlier = lastCommit == null ? Stream.empty() : lastCommit.folders.stream();
    LastCommit other =
        new LastCommit(
            catalog,
            Stream.concat(folders.stream(), earlier)
                .distinct()
                .limit(LastCommit.MAX_FOLDERS)
                .toList());
    return new TargetState(
        address, request, outcome, contents, progress, accessError, heldLog, other, owner);
  }

  public TargetState withOwner(String other) {
    return new TargetState(
        address, request, outcome, contents, progress, accessError, heldLog, lastCommit, other);
  }

  public TargetState withAccessError(String error) {
    return new TargetState(
        address, request, outcome, contents, progress, error, heldLog, lastCommit, owner);
  }

  public TargetState holdingLog(BackupPoint.PublishedCut since) {
    return new TargetState(
        address, request, outcome, contents, progress, accessError, since, lastCommit, owner);
  }
}
