package coref.distributor;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import coref.common.EpochOptions;
import coref.common.Periodic;
import coref.common.ThreadPools;
import coref.distributor.PreemptibleWorkers.PreemptedException;
import coref.distributor.backup.BackupScheduler;
import coref.distributor.backup.BackupSource;
import coref.distributor.checkpoint.UnpublishedWork;
import coref.distributor.disk.GarbageCollector;
import coref.distributor.maintenance.ExpansionSchedule;
import coref.distributor.maintenance.ExpansionSchedule.Waiting;
import coref.distributor.maintenance.Maintenance;
import coref.distributor.maintenance.MaintenanceTask;
import coref.distributor.maintenance.MaintenanceTask.NextEpoch;
import coref.distributor.maintenance.MaintenanceTask.Problem;
import coref.distributor.maintenance.MaintenanceTask.Turn;
import coref.distributor.maintenance.QuarantineRetrySchedule;
import coref.distributor.maintenance.RefitRetrySchedule;
import coref.distributor.maintenance.SplitTask;
import coref.distributor.maintenance.TuningWatch;
import coref.inference.context.InferenceSettings;
import coref.inference.stages.refit.BackgroundFit;
import coref.store.ExponentialBackoff;
import coref.store.Storage;
import coref.store.log.Cut;
import coref.store.snapshot.EpochNumbers;
import coref.store.snapshot.EpochPointer.DeposedException;
import coref.store.snapshot.Manifest;
import coref.store.worker.EpochInput;
import coref.store.worker.EpochWorkers;
import coref.store.worker.TaskEnvironment;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Publishes one snapshot after another, for as long as there is work: the distributor's main loop.
 *
 * <p>Each attempt reads the newest snapshot and only then cuts the log. So a mention acknowledged
 * while E is newest is in the cut of E+2 at the latest, which is promise 5.
 */
public final class EpochLoop implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(EpochLoop.class);
  private static final ExponentialBackoff BACKOFF =
      new ExponentialBackoff(Duration.ofMillis(100), 5);
  private static final Problem NO_EPOCHS_LEFT =
      new Problem(
          "NoEpochsLeft", "The service has used its last epoch number", /* stopsEpochs= */ true);

  /** After so long without progress, the status says that the epochs have stalled. */
  public static final Duration STALL_WARNING = Duration.ofSeconds(30);

  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(1);

  /** Readies the serving copies for a snapshot that is about to be published. */
  public interface SnapshotLoader {
    /**
     * Returns once a serving copy of each shard has its segments. The snapshot may never be
     * published, and another with the same epoch may follow.
     */
    void load(Manifest candidate) throws IOException, InterruptedException;
  }

  /**
   * @param retention how long a snapshot is kept after the next one was published
   * @param idlePoll how often an idle loop looks for new mentions, unless it is woken
   * @param burstWindow how often the log is looked at while a burst may be arriving; zero where
   *     epochs are cheap, so that only a day's burst is waited for
   * @param search how each epoch searches, and how much of a refit it takes on
   * @param idleDelay how long there has to be no other work before the idle search runs; null if it
   *     is switched off
   * @param erasureDeadline how long the bytes of an erased mention may stay on the disks
   * @param autoSplitMentions how many mentions a shard must have to be split unasked
   */
  public record Settings(
      Duration retention,
      Duration idlePoll,
      Duration burstWindow,
      InferenceSettings search,
      Duration idleDelay,
      Duration erasureDeadline,
      long autoSplitMentions) {
    public static final Settings DEFAULT =
        new Settings(Duration.ofMinutes(10), Duration.ofMillis(250), Duration.ZERO);

    /** With the standard search, and no idle search. */
    public Settings(Duration retention, Duration idlePoll, Duration burstWindow) {
      this(
          retention,
          idlePoll,
          burstWindow,
          InferenceSettings.STANDARD,
          null,
          EpochOptions.DEFAULT_ERASURE_DEADLINE,
          EpochOptions.DEFAULT_AUTO_SPLIT_MENTIONS);
    }
  }

  /**
   * How the loop is doing.
   *
   * @param backlog the mentions of the epoch under way, or 0
   * @param lastError why the last attempt failed, or null if it did not
   */
  public record LoopStatus(long backlog, int failuresInARow, String lastError) {
    static final LoopStatus IDLE = new LoopStatus(0, 0, null);
  }

  private final Storage storage;
  private final EpochBuilder builder;
  private final SnapshotLoader loader;
  private final Settings settings;
  private final CutDebouncer debouncer;
  private final AttemptLog attempts;
  private final QuarantineRetrySchedule retries;
  private final RefitRetrySchedule refits;
  private final ExpansionSchedule expansions;
  private final EpochStarter epochs;
  private final IdleSearchScheduler idle;
  private final Semaphore wakeUps = new Semaphore(0);
  private final BackgroundFit fit = BackgroundFit.besideEpochs(this::wake);
  private final EpochRateLimit rate = new EpochRateLimit(System::nanoTime);
  private final LoopHealth health = new LoopHealth(this::progress);
  private volatile Thread runner;
  private volatile BackupSource backupSource;
  private volatile IntPredicate givesUp = failuresInARow -> false;

  /** Whether the last turn of the loop published an epoch, so that none has begun on the next. */
  private boolean justPublished;

  private volatile boolean closed;

  public EpochLoop(
      TaskEnvironment environment,
      EpochWorkers.Factory workers,
      SnapshotLoader loader,
      Settings settings) {
    this(
        environment.storage(),
        fit ->
            new EpochBuilder(
                environment,
                workers,
                settings.search(),
                models -> EpochBuilder.inference(models, settings.search(), fit)),
        loader,
        settings);
  }

  EpochLoop(Storage storage, EpochBuilder builder, SnapshotLoader loader, Settings settings) {
    this(storage, fit -> builder, loader, settings);
  }

  private EpochLoop(
      Storage storage,
      Function<BackgroundFit, EpochBuilder> builders,
      SnapshotLoader loader,
      Settings settings) {
    this.storage = storage;
    this.builder = builders.apply(fit);
    this.loader = loader;
    this.settings = settings;
    this.attempts = builder.attempts();
    this.retries = new QuarantineRetrySchedule(storage.pointer(), System::nanoTime);
    this.refits = new RefitRetrySchedule(storage.pointer(), builder.clock());
    this.expansions = new ExpansionSchedule(builder.clock(), storage.pointer().requests());
    this.debouncer = new CutDebouncer(storage.log(), settings.burstWindow(), settings.search());
    this.idle =
        new IdleSearchScheduler(
            storage.pointer(), builder, settings.idleDelay(), settings.search());
    this.epochs = new EpochStarter(storage, builder, debouncer, idle, expansions, health::takeUp);
  }

  /**
   * Runs until the loop is closed or this thread is interrupted. Failed attempts are repeated.
   *
   * @throws DeposedException if another distributor has taken over
   */
  public void run() throws DeposedException {
    runWhile(() -> true);
  }

  /** The same, but it also returns between two epochs once the condition is false. */
  public void runWhile(BooleanSupplier condition) throws DeposedException {
    synchronized (this) {
      runner = Thread.currentThread();
    }
    Thread watch = Periodic.start("epochs-watch", PROGRESS_INTERVAL, health::sinceProgress);
    try (GarbageCollector collector =
            new GarbageCollector(
                storage, settings.retention(), settings.erasureDeadline(), System::nanoTime);
        BackupScheduler backups =
            new BackupScheduler(storage, backupSource, settings.erasureDeadline());
        Maintenance maintenance =
            new Maintenance(
                storage,
                builder.salvagers(),
                builder.rebuilder(),
                builder::purger,
                collector,
                builder.segments(),
                settings.erasureDeadline(),
                new SplitTask(
                    storage.pointer().requests(),
                    builder.workers()::cores,
                    settings.autoSplitMentions()))) {
      backups.start(collector);
      collector.start();
      SnapshotPublisher publisher =
          new SnapshotPublisher(
              storage.pointer(),
              loader,
              maintenance,
              new PublicationRecorder(storage.pointer()),
              this::pauseAfter);
      UnpublishedWork stored =
          new UnpublishedWork(
              storage.pointer().progress(), builder.checkpoint(), collector, builder.segments());
      while (!closed && condition.getAsBoolean()) {
        try {
          boolean worked;
          try {
            worked = advance(stored, maintenance, publisher);
          } finally {
            health.endAttempt();
            builder.workers().release();
          }
          health.succeeded();
          if (!worked) {
            awaitWakeUp();
          }
        } catch (PreemptedException e) {
          LOG.info("The attempt is abandoned: a day has come, or the lost files have returned");
          debouncer.idle();
          stored.discard();
        } catch (IOException | RuntimeException | VirtualMachineError e) {
          if (closed || Thread.currentThread().isInterrupted()) {
            return;
          }
          LOG.warn("an attempt at an epoch failed, and will be repeated", e);
          stored.failed(e);
          pauseAfter(e);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      fit.forget();
      watch.interrupt();
      synchronized (this) {
        runner = null;
        notifyAll();
      }
    }
  }

  /** Publishes one epoch, or else does a piece of idle work. Returns false if it did neither. */
  private boolean advance(
      UnpublishedWork stored, Maintenance maintenance, SnapshotPublisher publisher)
      throws IOException, DeposedException, InterruptedException {
    boolean followsOwnEpoch = justPublished;
    justPublished = false;
    Manifest published = beginTurn(stored);
    publisher.times().record(published);
    Optional<Problem> problem = problemOf(published, maintenance);
    if (problem.filter(Problem::stopsEpochs).isPresent()) {
      report(problem);
      return false;
    }
    ErasureRequests erasures = ErasureRequests.read(storage.pointer().purges());
    Cut cut = storage.log().cut(published.cut());
    if (inheritsLongAttempt(published, cut)) {
      stored.discard();
    }
    Turn turn =
        new Turn(published, cut, mentionsWait(published, cut), attempts.current(), followsOwnEpoch);
    Optional<MaintenanceTask> task = nextTask(turn, maintenance);
    if (task.isEmpty()) {
      TuningWatch.requestRefitIfDue(published, storage);
      stored.dropCheckpoint(published);
    } else {
      stored.checkpoint().beginAttempt();
      health.beginAttempt();
    }
    long refitRequests = refits.requests(published);
    if (!needsEpoch(turn, erasures, refitRequests) && task.isEmpty()) {
      debouncer.idle();
      report(problem);
      health.succeeded();
      return new IdleWork(builder, expansions, idle, publisher, stored::discard)
          .advance(published, cut, () -> isWorkWaiting(published));
    }
    Optional<EpochInput> unfinished =
        task.isEmpty() ? epochs.unfinished(published, cut) : Optional.empty();
    attempts.running(null);
    if (unfinished.isPresent()) {
      Manifest next = epochs.resume(published, unfinished.get(), refitRequests);
      publisher.publish(next);
      endTurn(published, next);
      return true;
    }
    // A salvage's base skips what is lost of the log.
    NextEpoch epoch =
        base ->
            builder.keepOrders(
                published.covering(base.cut().streams()),
                epochs.build(published, base, cut, refitRequests, erasures));
    Manifest next = task.isPresent() ? task.get().step(turn, epoch) : epoch.buildOn(published);
    publisher.publish(erasures.countedIn(next));
    endTurn(published, next);
    if (next.sharding().shards() != published.sharding().shards()) {
      idle.restartPass();
    }
    return true;
  }

  private Optional<MaintenanceTask> nextTask(Turn turn, Maintenance maintenance)
      throws IOException {
    Manifest base = turn.published();
    long waiting = turn.cut().mentionsSince(base.cut());
    DayPrecedence precedence = builder.precedence();
    precedence.beginTurn(base, maintenance.nearsDeadline());
    return maintenance
        .nextDue(turn)
        .filter(task -> !(task.yieldsToDays() && precedence.postpones(base, waiting)));
  }

  /** Clears away what a failed attempt has left, and returns the newest snapshot. */
  private Manifest beginTurn(UnpublishedWork stored) throws IOException, DeposedException {
    Manifest published = storage.pointer().latest();
    stored.onPublished(published);
    if (status().failuresInARow > 0 || storage.blobs().catalogue().takeDiscardRequest()) {
      stored.discard();
    }
    attempts.startEpoch(published.epoch() + 1);
    return published;
  }

  private void endTurn(Manifest base, Manifest published)
      throws InterruptedException, DeposedException {
    health.endAttempt();
    debouncer.published(Duration.ofMillis(published.report().millis()));
    idle.epochPublished();
    expansions.epochPublished(base, EpochStarter.waiting(base, published.cut()), published);
    justPublished = true;
    NANOSECONDS.sleep(rate.published());
  }

  private static Optional<Problem> problemOf(Manifest published, Maintenance maintenance)
      throws IOException {
    return published.epoch() < EpochNumbers.LAST
        ? maintenance.status(published)
        : Optional.of(NO_EPOCHS_LEFT);
  }

  /** Tells the service's status why no epoch is being built. */
  private void report(Optional<Problem> problem) throws IOException, DeposedException {
    if (problem.isPresent()) {
      attempts.blocked(problem.get().cause(), problem.get().advice());
    } else {
      attempts.idle();
    }
  }

  /** The schedule of retries comes first, since it has to see every turn. */
  private boolean needsEpoch(Turn turn, ErasureRequests erasures, long refitRequests)
      throws IOException {
    Manifest published = turn.published();
    return retries.isDue(published.resolution().quarantine())
        || turn.mentionsWait()
        || erasures.areNewTo(published)
        || refitRequests != published.refitRequests()
        || (builder.hasBackgroundWork(published) && !fit.isAllThatIsLeft(published.resolution()))
        || (expansions.hasFailedAlone() && expansions.isDue(published, Waiting.NOTHING));
  }

  private static boolean mentionsWait(Manifest published, Cut cut) {
    return !LogMentionInput.between(published.cut(), cut).isEmpty();
  }

  /**
   * Whether the previous distributor died in an epoch of many passes, whose segments the disks
   * cannot hold twice. What it leaves of a short epoch is not worth delaying the takeover for.
   */
  private boolean inheritsLongAttempt(Manifest published, Cut cut) {
    long waiting = cut.mentionsSince(published.cut());
    return status().failuresInARow == 0
        && attempts.current().failures() > 0
        && settings.search().passes(waiting, published.sharding().shards()) > 2;
  }

  private boolean isWorkWaiting(Manifest published) throws IOException {
    return mentionsWait(published, storage.log().cut(published.cut()))
        || storage.pointer().requests().refitRequests() > published.refitRequests()
        || ErasureRequests.read(storage.pointer().purges()).areNewTo(published);
  }

  private void pauseAfter(Throwable failure) throws InterruptedException {
    if (closed) {
      throw new InterruptedException();
    }
    attempts.failed(failure);
    int failuresInARow = health.failed(failure);
    if (givesUp.test(failuresInARow)) {
      throw new InterruptedException();
    }
    Thread.sleep(BACKOFF.after(failuresInARow - 1).toMillis());
  }

  private void awaitWakeUp() throws InterruptedException {
    if (wakeUps.tryAcquire(settings.idlePoll().toNanos(), NANOSECONDS)) {
      wakeUps.drainPermits();
    }
  }

  /** Has backups made beside the epochs. Call it before {@link #run}. */
  public void makeBackupsOf(BackupSource source) {
    backupSource = source;
  }

  /**
   * Has {@link #run} return after a failure, if the test holds for the number of failures in a row.
   * It is asked after each, and never while an attempt is computing.
   */
  public void giveUpIf(IntPredicate test) {
    givesUp = test;
  }

  /** For how long the attempt under way has been at work, with its maintenance; or zero. */
  public Duration timeInAttempt() {
    return health.timeInAttempt();
  }

  public LoopStatus status() {
    return health.status();
  }

  /**
   * For how long nothing has moved. An epoch that computes makes progress however long it takes,
   * and so does a loop that looks for work and finds none.
   */
  public Duration sinceProgress() {
    return health.sinceProgress();
  }

  private long progress() {
    Thread thread = runner;
    return thread == null
        ? System.nanoTime()
        : builder.workers().remoteProgress().orElseGet(() -> ThreadPools.cpuNanosWith(thread));
  }

  /** Says that there are new mentions, or a request for a refit. */
  public void wake() {
    if (wakeUps.availablePermits() == 0) {
      wakeUps.release();
    }
  }

  /** Abandons the epoch under way, and waits for {@link #run} to return. */
  @Override
  public synchronized void close() {
    closed = true;
    try {
      while (runner != null && runner != Thread.currentThread()) {
        runner.interrupt();
        wait(1000);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
