package coref.distributor.backup;

import static java.util.concurrent.TimeUnit.SECONDS;

import coref.common.Periodic;
import coref.common.ThreadPools;
import coref.common.WallClock;
import coref.distributor.disk.GarbageCollector;
import coref.store.Storage;
import coref.store.backup.Backup;
import coref.store.backup.BackupBranch;
import coref.store.backup.BackupPoint.PublishedCut;
import coref.store.backup.BackupRefusedException;
import coref.store.backup.BackupState;
import coref.store.backup.ForkedBackupException;
import coref.store.backup.TargetState;
import coref.store.backup.TargetState.BackupOutcome;
import coref.store.backup.writing.BackupWriter;
import coref.store.snapshot.EpochPointer.DeposedException;
import coref.store.snapshot.ErasureState;
import coref.store.snapshot.OperatorRequests;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks after each target that an administrator has named. It makes a backup on request, on the
 * target's schedule, and after each purge. In between it copies changes of the users and of the
 * audit trail, so that a restore knows of later erasures and revocations.
 *
 * <p>Each of these has a thread of its own, so no epoch and no other target waits for one that
 * hangs. What is due follows from the stored {@link BackupState} alone, so the next distributor
 * goes on.
 */
public final class BackupScheduler implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BackupScheduler.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration ACCESS_INTERVAL = Duration.ofSeconds(2);
  private static final Duration RETRY_DELAY = Duration.ofMinutes(1);

  /** Work that has shown no progress for so long counts as failed. */
  private static final Duration STALL_LIMIT = Duration.ofMinutes(30);

  /** The last run of one kind of work for one target. */
  private static final class Job {
    private volatile Thread thread;
    private volatile long progressAt = System.nanoTime() - ACCESS_INTERVAL.toNanos();

    /** When the first of the failures in a row was, or null. */
    private volatile Long failingSince;

    boolean isRunning() {
      return thread != null && thread.isAlive();
    }

    boolean isQuietFor(Duration time) {
      return System.nanoTime() - progressAt >= time.toNanos();
    }

    void noteProgress() {
      progressAt = System.nanoTime();
    }

    void start(Runnable work) {
      noteProgress();
      thread = ThreadPools.background("backup").newThread(work);
      thread.start();
    }

    /** Notes a failure, and returns how long they have lasted. */
    Duration noteFailure() {
      long now = System.nanoTime();
      long since = Objects.requireNonNullElse(failingSince, now);
      failingSince = since;
      return Duration.ofNanos(now - since);
    }

    void forgetFailures() {
      failingSince = null;
    }

    /** Returns whether it had stalled. */
    boolean interruptIfStalled() {
      boolean stalled = isRunning() && isQuietFor(STALL_LIMIT);
      if (stalled) {
        noteProgress();
        thread.interrupt();
      }
      return stalled;
    }
  }

  private record TargetJobs(Job backup, Job access) {}

  private final Storage storage;
  private final OperatorRequests requests;
  private final BackupSource source;
  private final HeldHistory held;
  private final ErasureDeadline deadline;
  private final Map<String, TargetJobs> jobs = new ConcurrentHashMap<>();

  /** By the owner and the address. */
  private final Map<List<String>, BackupWriter> writers = new ConcurrentHashMap<>();

  private final Thread thread = Periodic.thread("backup-scheduler", POLL_INTERVAL, this::poll);
  private volatile boolean closed;

  /** It does nothing if the source is null. */
  public BackupScheduler(Storage storage, BackupSource source, Duration erasureDeadline) {
    this.storage = storage;
    this.requests = storage.pointer().requests();
    this.source = source;
    this.deadline = new ErasureDeadline(erasureDeadline);
    this.held = new HeldHistory(storage.pointer());
  }

  /** Call it before the collector is started. */
  public void start(GarbageCollector collector) {
    if (source != null) {
      collector.leaveFor(held);
      thread.start();
    }
  }

  private void poll() {
    try {
      startDueWork(BackupState.read(requests));
    } catch (IOException | RuntimeException e) {
      LOG.info("Backups wait: {}", e.toString());
    }
    if (closed) {
      thread.interrupt(); // A library may have swallowed the interrupt of `close`.
    }
  }

  private void startDueWork(BackupState state) throws IOException {
    for (TargetState target : state.targets()) {
      String address = target.address();
      TargetJobs running =
          jobs.computeIfAbsent(address, absent -> new TargetJobs(new Job(), new Job()));
      String stalled =
          "The target has not answered for %d minutes.".formatted(STALL_LIMIT.toMinutes());
      if (running.backup.interruptIfStalled()) {
        record(
            address,
            it ->
                it.with(
                    new BackupOutcome(
                        it.request().number(), WallClock.OF_PROCESS.millis(), stalled, false)));
      } else if (!running.backup.isRunning() && isDue(target)) {
        running.backup.start(() -> backUp(address, running.backup));
      }
      if (running.access.interruptIfStalled()) {
        record(address, it -> it.withAccessError(stalled));
      } else if (target.mayHaveBackup()
          && !running.access.isRunning()
          && running.access.isQuietFor(ACCESS_INTERVAL)) {
        running.access.start(() -> copyAccess(state, target, running.access));
      }
    }
    Optional<PublishedCut> heldSince = state.oldestHold();
    if (heldSince.isPresent()) {
      held.rememberSince(heldSince.get().epoch());
    }
  }

  private boolean isDue(TargetState target) throws IOException {
    return isDue(target, isBehindPurge(target), WallClock.OF_PROCESS.millis());
  }

  /** Whether its newest backup is from before the last purge, or it has bytes that are due. */
  private boolean isBehindPurge(TargetState target) throws IOException {
    long collected = storage.pointer().purges().collected();
    if (target.contents() == null || target.contents().purged() >= collected) {
      return false;
    }
    ErasureState erasures = storage.pointer().latest().erasures();
    return target.contents().purged() < deadline.dueErasures(erasures)
        || (erasures.rewritten() == collected
            && target.contents().epoch() < erasures.purgedEpoch());
  }

  /**
   * The wall clock lets a schedule outlast restarts. A wrong one only makes a backup come early.
   */
  private static boolean isDue(TargetState target, boolean isBehindPurge, long now) {
    long waited = Math.abs(now - target.outcome().at());
    long every = SECONDS.toMillis(target.request().everySeconds());
    boolean failed = target.outcome().error() != null;
    boolean retries = failed && waited >= RETRY_DELAY.toMillis();
    return target.isRequested()
        || (isBehindPurge && (!failed || retries))
        || (target.isInUse() && every > 0 && (waited >= every || retries));
  }

  private void backUp(String address, Job job) {
    try {
      // The state that made it due may be from before the end of the last backup.
      BackupState state = BackupState.read(requests);
      TargetState target = state.target(address).orElse(null);
      if (target != null && isDue(target)) {
        Optional<BackupOutcome> outcome = attempt(state, target, job);
        if (outcome.isPresent()) {
          job.forgetFailures();
          record(address, it -> it.with(outcome.get()));
        }
      }
    } catch (IOException | InterruptedException | DeposedException e) {
      job.forgetFailures();
      LOG.info("The backup to {} is left for later: {}", address, e.toString());
    }
  }

  /** Empty if it is to begin again at once. */
  private Optional<BackupOutcome> attempt(BackupState state, TargetState target, Job job)
      throws IOException, InterruptedException, DeposedException {
    long request = target.request().number();
    long began = WallClock.OF_PROCESS.millis();
    try {
      BackupWriter writer = writerOf(state, target.address());
      Backup backup = open(writer, target);
      return new BackupRun(
                  storage,
                  source,
                  held,
                  backup,
                  writer,
                  target,
                  deadline,
                  new BackupRun.Supervisor(job::noteProgress, () -> closed))
              .run()
          ? Optional.of(new BackupOutcome(request, began, null, false))
          : Optional.empty();
    } catch (IOException | RuntimeException | VirtualMachineError e) {
      LOG.warn("The backup to {} failed", target.address(), e);
      storage
          .pointer()
          .retireBefore(0); // A deposed distributor leaves the request to its successor.
      if (mayBeFailover(e, job)) {
        return Optional.empty();
      }
      return Optional.of(
          new BackupOutcome(
              request,
              WallClock.OF_PROCESS.millis(),
              describe(e),
              e instanceof BackupRefusedException));
    }
  }

  /** A purge alone begins no branch, so a clone that only tries one leaves no trace. */
  private Backup open(BackupWriter writer, TargetState target) throws IOException {
    try {
      return writer.open(target.isRequested());
    } catch (ForkedBackupException e) {
      if (target.isRequested() || target.hasMissedSchedule(WallClock.OF_PROCESS.millis())) {
        BackupBranch.begin(target.address());
        var unused = BackupState.update(requests, all -> all.withBranchOf(target));
      }
      throw e;
    }
  }

  /** A node's failure reaches a backup in too many forms to be told from the target's. */
  private boolean mayBeFailover(Throwable failure, Job job) {
    return !(failure instanceof BackupRefusedException)
        && job.noteFailure().compareTo(source.failoverTime()) < 0;
  }

  private void copyAccess(BackupState state, TargetState target, Job job) {
    String address = target.address();
    try {
      writerOf(state, address).followAccess();
      job.forgetFailures();
      if (target.accessError() != null) {
        record(address, it -> it.withAccessError(null));
      }
    } catch (IOException | RuntimeException e) {
      if (!mayBeFailover(e, job) && target.accessError() == null) {
        LOG.warn("The users and the audit trail cannot be copied to {}: {}", address, e.toString());
        record(address, it -> it.withAccessError(describe(e)));
      }
    }
  }

  private BackupWriter writerOf(BackupState state, String address) throws IOException {
    String owner = ownerOf(state);
    return writers.computeIfAbsent(
        List.of(owner, address),
        absent -> new BackupWriter(address, storage, owner, source.folders(), source.issuer()));
  }

  private String ownerOf(BackupState state) throws IOException {
    return (state.ownerPrefix(storage.pointer().latest().provenance()) + " " + source.location())
        .strip();
  }

  /** The message of a file system's exception may be just a path. */
  private static String describe(Throwable failure) {
    boolean speaksForItself =
        failure instanceof IOException
            && !(failure instanceof FileSystemException)
            && failure.getMessage() != null;
    return speaksForItself
        ? failure.getMessage()
        : failure.getClass().getSimpleName() + ": " + failure.getMessage();
  }

  /** Once it is closed it records nothing, since a failure may then be just its own interrupt. */
  private void record(String address, UnaryOperator<TargetState> change) {
    try {
      if (!closed) {
        var unused = BackupState.update(requests, all -> all.changing(address, change));
      }
    } catch (IOException e) {
      LOG.warn("What became of the backup to {} is not recorded: {}", address, e.toString());
    }
  }

  @Override
  public void close() {
    closed = true;
    boolean interrupted = Thread.interrupted();
    try {
      stop(thread);
      for (TargetJobs running : List.copyOf(jobs.values())) {
        stop(running.backup.thread);
        stop(running.access.thread);
      }
    } catch (InterruptedException e) {
      interrupted = true;
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private static void stop(Thread running) throws InterruptedException {
    if (running != null) {
      running.interrupt();
      running.join(POLL_INTERVAL.toMillis());
    }
  }
}
