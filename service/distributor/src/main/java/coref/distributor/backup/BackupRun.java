package coref.distributor.backup;

import static java.util.concurrent.TimeUnit.SECONDS;

import coref.inference.schema.ResolutionState;
import coref.model.tuning.Tuning;
import coref.store.Storage;
import coref.store.backup.Backup;
import coref.store.backup.BackupCatalog;
import coref.store.backup.BackupPoint;
import coref.store.backup.BackupPoint.PublishedCut;
import coref.store.backup.BackupRefusedException;
import coref.store.backup.BackupRetention;
import coref.store.backup.BackupState;
import coref.store.backup.DamagedFileException;
import coref.store.backup.LogPiece;
import coref.store.backup.PointName;
import coref.store.backup.TargetState;
import coref.store.backup.TargetState.BackupContents;
import coref.store.backup.TargetState.BackupProgress;
import coref.store.backup.writing.BackupCheck;
import coref.store.backup.writing.BackupGarbage;
import coref.store.backup.writing.BackupInventory;
import coref.store.backup.writing.BackupWriter;
import coref.store.export.SnapshotClaim;
import coref.store.log.Cut;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.EpochPointer.DeposedException;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.OperatorRequests;
import coref.store.snapshot.Segment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to bring a target up to date. It deletes nothing that a kept point needs, and the
 * catalog names its own point last, so it may fail or die at any step. The next attempt keeps the
 * segments that this one has copied.
 */
final class BackupRun {
  private static final Logger LOG = LoggerFactory.getLogger(BackupRun.class);
  private static final int PROGRESS_SECONDS = 2;
  private static final int FILE_PROGRESS_SECONDS = 60;
  private static final int MAX_FINDINGS = 5;

  /**
   * @param isClosed whether another scheduler may have taken over in this process
   */
  record Supervisor(Runnable onProgress, BooleanSupplier isClosed) {}

  private final Storage storage;
  private final BackupSource source;
  private final HeldHistory held;
  private final Backup backup;
  private final BackupWriter writer;
  private final TargetState target;
  private final ErasureDeadline deadline;
  private final Supervisor supervisor;
  private final UploadDispatcher uploads;

  /** Files of the target that are missing or damaged, and could not be copied again. */
  private final List<String> findings = new ArrayList<>();

  private long checkedBytes;
  private long filesVisited;
  private BackupProgress reported = new BackupProgress(0, 0, 0);
  private long reportedAt = System.nanoTime();

  /** What this process has stored itself. */
  private long ownBytes;

  /** A time after its snapshot was read, and before the log was cut. */
  private long takenAt;

  private Cut acknowledged;

  BackupRun(
      Storage storage,
      BackupSource source,
      HeldHistory held,
      Backup backup,
      BackupWriter writer,
      TargetState target,
      ErasureDeadline deadline,
      Supervisor supervisor) {
    this.storage = storage;
    this.source = source;
    this.held = held;
    this.backup =
        new Backup(
            backup.address(), backup.owner(), new ProgressTarget(backup.target(), this::noteFiles));
    this.writer = writer;
    this.target = target;
    this.deadline = deadline;
    this.supervisor = supervisor;
    this.uploads = new UploadDispatcher(source.uploaders(), backup.address(), backup.owner());
  }

  /** Returns false if a purge has taken away what it was copying, so that it has to begin again. */
  boolean run() throws IOException, InterruptedException, DeposedException {
    BackupCatalog catalog = writer.currentCatalog(backup);
    Optional<PointName> previous = catalog.newest();
    long number =
        BackupState.update(storage.pointer().requests(), BackupState::withNextNumber).counter();
    HeldHistory.Moment present = held.pinPresent(backup.address(), storage.log());
    HeldHistory.Pinned pinned = present.pinned();
    Manifest snapshot = pinned.snapshot();
    takenAt = present.time();
    acknowledged = present.acknowledged();
    boolean followsFailure = target.outcome().error() != null || target.progress() != null;
    boolean listsTarget =
        followsFailure || previous.isEmpty() || isListingDue(previous.get(), snapshot);
    BackupInventory stored;
    try {
      if (followsFailure) {
        // What the last attempt has left may be what fills the target.
        deleteLeftovers(catalog, snapshot, number);
      }
      stored =
          listsTarget
              ? BackupInventory.listed(backup)
              : BackupInventory.of(backup.manifest(previous.get().epoch()));
      copy(number, pinned, catalog, stored);
    } catch (IOException | UncheckedIOException e) {
      if (hasLost(snapshot)) {
        return false;
      }
      throw e;
    } finally {
      held.release(snapshot);
    }
    if (listsTarget) {
      expire(snapshot, number, stored);
    }
    return true;
  }

  /**
   * Listing a large target and reading its manifests can cost more than the copying. So a schedule
   * looks for missing and expired files only once an hour, and when erased bytes are due.
   */
  private boolean isListingDue(PointName previous, Manifest snapshot) {
    long step =
        Math.max(
            1,
            Math.min(
                Duration.ofHours(1).toMillis(), SECONDS.toMillis(target.request().keepSeconds())));
    return target.isRequested()
        || !target.hasBackup()
        || target.contents().purged() < deadline.dueErasures(snapshot.erasures())
        || previous.takenAt() / step != takenAt / step;
  }

  /**
   * Takes what has expired out of the catalog, and then deletes its files. On request it first
   * looks for files that the earlier backups lack. Only a check gives those backups up, since the
   * files may yet be put back.
   */
  private void expire(Manifest snapshot, long number, BackupInventory stored)
      throws IOException, DeposedException {
    EpochPointer pointer = storage.pointer();
    if (!pointer.progress().dataLoss().ifCurrentAt(pointer.latest()).irreplaceable().isEmpty()) {
      throw new BackupRefusedException(
          "Nothing expires while the service has lost files, since a salvage may need the earlier backups.");
    }
    boolean checks = target.isCheckRequested();
    BackupCatalog before = writer.currentCatalog(backup);
    BackupCheck check =
        new BackupCheck(backup, checks ? BackupInventory.empty() : stored, this::noteChecked);
    BackupCatalog sound = target.isRequested() ? check.run(before, snapshot) : before;
    findings.addAll(check.findings());
    BackupCatalog left = checks || findings.isEmpty() ? sound : before;
    // An adopted backup has brought its period along since this attempt began.
    Duration period = Duration.ofSeconds(changed(it -> it).request().keepSeconds());
    long due = deadline.dueErasures(snapshot.erasures());
    BackupCatalog kept =
        left.retaining(BackupRetention.of(left.points(), left.snapshots()::contains, period, due));
    try {
      BackupGarbage garbage = new BackupGarbage(backup, kept, snapshot);
      garbage.addExpired(before);
      garbage.addLeftovers(number);
      requireLead();
      writer.replacePoints(backup, before, kept);
      garbage.delete();
      garbage.requireWholeListing();
      change(it -> it.with(it.contents().withPurged(kept.points().get(0).purged())));
    } catch (DamagedFileException e) {
      findings.add((findings.isEmpty() ? e.getMessage() + " " : "") + "Nothing expires meanwhile.");
    } catch (IOException e) {
      // The catalog may have dropped them already, and then no retry finds them again.
      requireNoFindings(checks);
      throw e;
    }
    requireNoFindings(checks);
  }

  private void noteChecked(long bytes) throws IOException {
    checkedBytes += bytes;
    supervisor.onProgress.run();
    if (System.nanoTime() - reportedAt >= SECONDS.toNanos(PROGRESS_SECONDS)) {
      long done = uploads.finishedSegmentBytes() + checkedBytes;
      report(done, done);
    }
  }

  private void noteFiles(int files) {
    filesVisited += files;
    supervisor.onProgress.run();
    if (System.nanoTime() - reportedAt >= SECONDS.toNanos(FILE_PROGRESS_SECONDS)) {
      try {
        report(reported.bytesDone(), reported.bytes());
      } catch (IOException e) {
        LOG.info("The backup's progress is not recorded: {}", e.toString());
      }
    }
  }

  private void report(long bytesDone, long bytes) throws IOException {
    reportedAt = System.nanoTime();
    reported = new BackupProgress(bytesDone, bytes, filesVisited);
    change(it -> it.with(reported));
  }

  private void requireNoFindings(boolean givenUp) throws IOException {
    if (findings.isEmpty()) {
      return;
    }
    findings.forEach(finding -> LOG.warn("{}: {}", backup.address(), finding));
    List<String> sentences = new ArrayList<>(findings.stream().limit(MAX_FINDINGS).toList());
    if (findings.size() > MAX_FINDINGS) {
      sentences.add(
          "The distributor's log names %d more.".formatted(findings.size() - MAX_FINDINGS));
    }
    sentences.add(
        givenUp
            ? "The service has no copy, so that can no longer be restored."
            : "The service has no copy. Put it back, or give up what needs it with `coref backup --check`.");
    throw new BackupRefusedException(String.join(" ", sentences));
  }

  private void requireLead() throws IOException, DeposedException {
    if (supervisor.isClosed.getAsBoolean()) {
      throw new DeposedException("this scheduler of backups is closed");
    }
    storage.pointer().retireBefore(0);
    supervisor.onProgress.run();
  }

  private void deleteLeftovers(BackupCatalog catalog, Manifest snapshot, long number)
      throws DeposedException {
    try {
      BackupGarbage garbage = new BackupGarbage(backup, catalog, snapshot);
      garbage.addLeftovers(number);
      requireLead();
      var unusedStillOurs = writer.currentCatalog(backup);
      garbage.delete();
    } catch (IOException e) {
      LOG.warn(
          "What a failed backup has left in {} stays for now: {}", backup.address(), e.toString());
    }
  }

  private boolean hasLost(Manifest snapshot) throws IOException {
    return storage.pointer().at(snapshot.epoch()).isEmpty()
        || BackupState.read(storage.pointer().requests())
            .target(backup.address())
            .map(TargetState::heldLog)
            .isEmpty();
  }

  private void copy(
      long number, HeldHistory.Pinned pinned, BackupCatalog catalog, BackupInventory stored)
      throws IOException, InterruptedException, DeposedException {
    Manifest snapshot = pinned.snapshot();
    Optional<PointName> previous = catalog.newest();
    PointName name =
        new PointName(number, takenAt, snapshot.epoch(), snapshot.erasures().rewritten());
    List<LogPiece> waiting = LogPiece.between(number, snapshot.cut(), acknowledged);
    await(uploads.uploadLog(waiting), 0);
    // The log from before a purge has the erased bytes.
    Optional<PointName> continued =
        previous.filter(it -> it.epoch() >= pinned.logSince() && it.purged() == name.purged());
    List<LogPiece> logSince =
        continued.isPresent() ? copyLogSince(continued.get(), number, snapshot) : null;
    List<PublishedCut> epochs = held.cutsBetween(previous.orElse(name).epoch(), snapshot);

    Set<Long> blobs = new HashSet<>();
    List<Segment> files =
        snapshot.segments().stream()
            .flatMap(List::stream)
            .filter(it -> blobs.add(it.blob()))
            .toList();
    boolean checks = target.isCheckRequested();
    List<Segment> wanted = files.stream().filter(it -> checks || !stored.has(it)).toList();
    await(uploads.uploadSegments(wanted, checks), UploadDispatcher.bytesOf(wanted));
    ResolutionState resolution = snapshot.resolution();
    for (String model : resolution.modelAddresses()) {
      ownBytes += backup.addModel(model, storage.blobs());
    }
    long auditEnd = storage.access().auditEnd();
    BackupWriter.AccessOutcome access = writer.updateAccess(backup, checks);
    ownBytes += access.bytes();
    findings.addAll(access.findings());

    change(it -> it.with(it.contents().withLastPoint(number)));
    requireLead();
    SnapshotClaim claim =
        new SnapshotClaim(
            snapshot.epoch(),
            resolution.mentions(),
            resolution.entities(),
            resolution.score(),
            resolution.model() == null ? null : resolution.model().version());
    OperatorRequests requests = storage.pointer().requests();
    BackupPoint point =
        new BackupPoint(
            name,
            claim,
            epochs,
            logSince,
            waiting,
            auditEnd,
            requests.tuningFor(snapshot).map(Tuning::toText).orElse(null),
            requests.refitRequests() > snapshot.refitRequests(),
            requests.shardsFor(snapshot));
    ownBytes += backup.addPoint(point, snapshot);
    writer.replacePoints(backup, catalog, catalog.plus(name));
    BackupContents contents =
        new BackupContents(
            target.request().number(),
            name.takenAt(),
            snapshot.epoch(),
            resolution.mentions(),
            UploadDispatcher.bytesOf(files),
            ownBytes + uploads.storedBytes(),
            0,
            number);
    change(
        it ->
            it.with(
                    contents
                        .withPurged(it.contents().purged())
                        .withLastPoint(it.contents().lastPoint()))
                .withAccessError(null)
                .holdingLog(it.heldLog() == null ? null : PublishedCut.of(snapshot)));
    LOG.info(
        "epoch {}: backed up to {}, with {} more bytes",
        snapshot.epoch(),
        backup.address(),
        contents.copiedBytes());
  }

  /**
   * Null if the previous point or the service's log is damaged. The snapshot has all that this log
   * held, so no backup waits for it.
   */
  private List<LogPiece> copyLogSince(PointName previous, long number, Manifest snapshot)
      throws IOException, InterruptedException {
    List<LogPiece> pieces = List.of();
    try {
      pieces = LogPiece.between(number, backup.point(previous).ownEpoch().cut(), snapshot.cut());
      await(uploads.uploadLog(pieces), 0);
      return pieces;
    } catch (IOException e) {
      if (!(e instanceof DamagedFileException) && pieces.stream().allMatch(this::isInLog)) {
        throw e;
      }
      LOG.warn(
          "{} goes without the log since epoch {}: {}",
          backup.address(),
          previous.epoch(),
          e.toString());
      return null;
    }
  }

  private boolean isInLog(LogPiece piece) {
    try {
      storage.log().read(piece.stream(), piece.first(), piece.end(), entry -> {});
      supervisor.onProgress.run();
      return true;
    } catch (IOException | RuntimeException e) {
      return false;
    }
  }

  private void await(CompletableFuture<Void> tasks, long segmentBytes)
      throws IOException, InterruptedException {
    try {
      for (long seen = -1; ; ) {
        long done = uploads.storedBytes() + uploads.finishedSegmentBytes();
        if (done > seen) {
          seen = done;
          supervisor.onProgress.run();
        }
        try {
          tasks.get(PROGRESS_SECONDS, SECONDS);
          return;
        } catch (TimeoutException e) {
          report(uploads.finishedSegmentBytes(), segmentBytes);
        }
      }
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause
          ? cause
          : new IOException("A node could not copy its files: " + e.getCause(), e);
    } finally {
      tasks.cancel(false);
    }
  }

  private void change(UnaryOperator<TargetState> change) throws IOException {
    var unused = changed(change);
  }

  private TargetState changed(UnaryOperator<TargetState> change) throws IOException {
    return BackupState.update(
            storage.pointer().requests(), all -> all.changing(backup.address(), change))
        .target(backup.address())
        .orElseThrow(() -> new BackupRefusedException("The target was forgotten meanwhile."));
  }
}
