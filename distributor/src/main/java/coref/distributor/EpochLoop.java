package coref.distributor;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import coref.distributor.disk.GarbageCollector;
import coref.distributor.rebuild.Purger;
import coref.distributor.rebuild.ReadableParts;
import coref.distributor.rebuild.SnapshotRebuilder;
import coref.inference.context.CounterNames;
import coref.inference.context.InferenceSettings;
import coref.model.mentions.BadInputException;
import coref.store.Storage;
import coref.store.ThreadPools;
import coref.store.log.Cut;
import coref.store.snapshot.DataLoss;
import coref.store.snapshot.EpochNumbers;
import coref.store.snapshot.EpochPointer.DeposedException;
import coref.store.snapshot.ErasureState;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.PurgeTracker;
import coref.store.worker.EpochWorkers;
import coref.store.worker.TaskEnvironment;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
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
  private static final long FIRST_PAUSE_MILLIS = 100;
  private static final int MAX_DOUBLINGS = 5;
  private static final String PURGE_FAILED = "PurgeFailed";

  /** After so long without progress, the status says that the epochs have stalled. */
  public static final Duration STALL_WARNING = Duration.ofSeconds(30);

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
   *     epochs are cheap
   * @param search how each epoch searches, and how much of a refit it takes on
   * @param idleDelay how long there has to be no other work before the idle search runs; null if it
   *     is switched off
   * @param erasureDeadline how long the bytes of an erased mention may stay on the disks
   */
  public record Settings(
      Duration retention,
      Duration idlePoll,
      Duration burstWindow,
      InferenceSettings search,
      Duration idleDelay,
      Duration erasureDeadline) {
    public static final Duration DEFAULT_ERASURE_DEADLINE = Duration.ofDays(30);

    /** The idle delay of a service, as {@link #parseIdleDelay} takes it. */
    public static final String DEFAULT_IDLE_DELAY = "30";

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
          DEFAULT_ERASURE_DEADLINE);
    }

    /** From a number of seconds, or null from "off". */
    public static Duration parseIdleDelay(String text) {
      if (!text.matches("off|[0-9]{1,9}")) {
        throw new BadInputException(
            "idle-search is \"%s\"; expected a number of seconds, or \"off\".".formatted(text));
      }
      return text.equals("off") ? null : Duration.ofSeconds(Long.parseLong(text));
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
  private final SnapshotRebuilder rebuilder;
  private final SnapshotLoader loader;
  private final Settings settings;
  private final CutDebouncer debouncer;
  private final AttemptLog attempts;
  private final QuarantineRetrySchedule retries;
  private final RefitRetrySchedule refits;
  private final IdleSearchScheduler idle;
  private final PurgeSchedule purges;
  private final Semaphore wakeUps = new Semaphore(0);
  private final EpochRateLimit rate = new EpochRateLimit(System::nanoTime);
  private final StallTimer stall = new StallTimer(this::progress, System::nanoTime);
  private final ReadableParts.RestartCounts salvageRestarts = new ReadableParts.RestartCounts();
  private volatile Thread runner;

  /** Whether the last turn of the loop published an epoch, so that none has begun on the next. */
  private boolean justPublished;

  /** Why this distributor's last step of a purge failed, or null. */
  private String purgeError;

  private volatile boolean closed;
  private volatile LoopStatus status = LoopStatus.IDLE;

  public EpochLoop(
      TaskEnvironment environment,
      EpochWorkers.Factory workers,
      SnapshotLoader loader,
      Settings settings) {
    this(
        environment.storage(),
        new EpochBuilder(
            environment,
            workers,
            settings.search(),
            models -> EpochBuilder.inference(models, settings.search())),
        loader,
        settings);
  }

  EpochLoop(Storage storage, EpochBuilder builder, SnapshotLoader loader, Settings settings) {
    this.storage = storage;
    this.builder = builder;
    this.rebuilder = builder.rebuilder();
    this.loader = loader;
    this.settings = settings;
    this.attempts = builder.attempts();
    this.retries = new QuarantineRetrySchedule(storage.pointer(), System::nanoTime);
    this.refits = new RefitRetrySchedule(storage.pointer(), builder.clock());
    this.purges =
        new PurgeSchedule(
            settings.erasureDeadline(),
            PurgeSchedule.uptimeNanos(Path.of("/proc/uptime")),
            System::currentTimeMillis);
    this.debouncer = new CutDebouncer(storage.log(), settings.burstWindow(), settings.search());
    this.idle =
        new IdleSearchScheduler(
            storage.pointer(), builder, settings.idleDelay(), settings.search());
  }

  /**
   * Runs until the loop is closed or this thread is interrupted. Failed attempts are repeated.
   *
   * @throws DeposedException if another distributor has taken over
   */
  public void run() throws DeposedException {
    synchronized (this) {
      runner = Thread.currentThread();
    }
    try (GarbageCollector collector =
            new GarbageCollector(
                storage, settings.retention(), settings.erasureDeadline(), System::nanoTime);
        DataLossMonitor monitor = new DataLossMonitor(storage)) {
      collector.start();
      monitor.start();
      while (!closed) {
        try {
          boolean worked = advance(collector, monitor);
          status = LoopStatus.IDLE;
          if (!worked) {
            awaitWakeUp();
          }
        } catch (IOException | RuntimeException | VirtualMachineError e) {
          if (closed || Thread.currentThread().isInterrupted()) {
            return;
          }
          LOG.warn("an attempt at an epoch failed, and will be repeated", e);
          pauseAfter(e);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      synchronized (this) {
        runner = null;
        notifyAll();
      }
    }
  }

  /** Publishes one epoch, or else searches an idle slice. Returns false if it did neither. */
  private boolean advance(GarbageCollector collector, DataLossMonitor monitor)
      throws IOException, DeposedException, InterruptedException {
    boolean firstAttempt = justPublished;
    justPublished = false;
    if (idle.takeFailure() || status.failuresInARow > 0) {
      discardAttempts(collector);
    }
    Manifest published = storage.pointer().latest();
    collector.onPublished(published);
    attempts.startEpoch(published.epoch() + 1);
    if (published.epoch() >= EpochNumbers.LAST) {
      attempts.blocked("NoEpochsLeft", "The service has used its last epoch number");
      return false;
    }
    DataLoss dataLoss = monitor.onPublished(published);
    if (!dataLoss.irreplaceable().isEmpty() && !storage.pointer().consent().covers(dataLoss)) {
      attempts.blocked("LostLedgers", dataLoss.advice());
      return false;
    }
    // Before the cut, which therefore holds every erasure that these requests are for.
    ErasureState requests = withNewRequests(published.erasures());
    Cut cut = storage.log().cut(published.cut());
    if (inheritsLongAttempt(published, cut)) {
      discardAttempts(collector);
    }
    boolean mentionsWait = !LogMentionInput.between(published.cut(), cut).isEmpty();
    Optional<SnapshotRebuilder.RebuildJob> rebuild =
        dataLoss.ledgers().isEmpty()
            ? rebuilder.jobFor(published, mentionsWait)
            : Optional.of(() -> builder.salvager().salvage(published, dataLoss));
    long refitRequests = refits.requests(published);
    boolean retry = retries.isDue(published.resolution().quarantine());
    boolean purgeDue = purges.isDue(published.erasures()) && !Purger.waitsForRefit(published);
    if (rebuild.isEmpty()
        && !purgeDue
        && requests.equals(published.erasures())
        && !retry
        && !mentionsWait
        && !builder.hasBackgroundWork(published)
        && refitRequests == published.refitRequests()) {
      debouncer.idle();
      if (published.erasures().purgeFailures() > 0 && purgeError != null) {
        attempts.blocked(PURGE_FAILED, purgeError);
      } else {
        attempts.idle();
      }
      status = LoopStatus.IDLE;
      return idle.advance(published, cut, () -> isWorkWaiting(published), this::loadAndPublish);
    }
    // A failed attempt or idle slice, also a predecessor's, may have left erased bytes under this
    // epoch's number, so a purge waits for the next. That also keeps a failing purge from stopping
    // the epochs.
    boolean purging = purgeDue && rebuild.isEmpty() && firstAttempt;
    // That failure may have been the purge's, and may have ended the distributor.
    boolean purgeFailed =
        purgeDue
            && attempts.current().failures() > 0
            && !PURGE_FAILED.equals(attempts.current().cause());
    attempts.running(null);
    monitor.confirmForSalvage(dataLoss);
    ReadableParts readable = new ReadableParts(storage, dataLoss, published.cut(), cut);
    Manifest next;
    if (purging) {
      next = buildWithPurge(published, cut, refitRequests, collector);
    } else {
      next =
          build(published, rebuild.isEmpty() ? published : rebuild.get().run(), cut, refitRequests);
      ErasureState state = next.erasures();
      // A rebuild may keep the model and still switch the generation, so the purge begins again.
      next =
          next.with(
              next.provenance()
                  .with(
                      state.with(
                          rebuild.isEmpty() ? state.purge() : null,
                          state.purgeFailures() + (purgeFailed ? 1 : 0))));
    }
    monitor.confirmForSalvage(dataLoss);
    readable.requireNoMore(salvageRestarts);
    loadAndPublish(withErasuresCounted(builder.keepOrders(published, next), requests));
    debouncer.published(Duration.ofMillis(next.report().millis()));
    idle.postpone();
    justPublished = true;
    NANOSECONDS.sleep(rate.published());
    return true;
  }

  private Manifest buildWithPurge(
      Manifest published, Cut cut, long refitRequests, GarbageCollector collector)
      throws IOException, InterruptedException, DeposedException {
    try {
      if (published.erasures().purge() == null) {
        // Such as an aborted restore's, whose epoch may be far ahead.
        builder.segments().dropCopies(collector.discardAttempts());
      }
      return build(published, builder.purger().step(published), cut, refitRequests);
    } catch (IOException | RuntimeException | VirtualMachineError e) {
      purgeError = AttemptLog.describe(e);
      if (e instanceof Purger.NoRoomException) {
        collector.makeRoom();
      }
      throw e;
    }
  }

  /** The next snapshot, from the published one or from a rebuild of it. */
  private Manifest build(Manifest published, Manifest base, Cut cut, long refitRequests)
      throws IOException, InterruptedException {
    // A salvage has appended to the log, and a restore must hold all that it has let through.
    if (!base.equals(published)) {
      cut = storage.log().cut(base.cut());
    }
    cut =
        debouncer.awaitCut(base.cut(), base.resolution().mentions(), cut, base.sharding().shards());
    long expectedCorpus =
        debouncer.expectedCorpus(base.cut(), base.resolution(), cut, base.sharding().shards());
    status = new LoopStatus(cut.mentionsSince(base.cut()), status.failuresInARow, status.lastError);
    LOG.info("epoch {}: taking up {} mentions", base.epoch() + 1, status.backlog);
    return builder.build(base, cut, refitRequests, expectedCorpus);
  }

  private ErasureState withNewRequests(ErasureState published) throws IOException {
    PurgeTracker tracker = storage.pointer().purges();
    return published.afterEpoch(0, tracker.erasureRequests(), tracker.purgeRequests(), 0);
  }

  private static Manifest withErasuresCounted(Manifest next, ErasureState requests) {
    Map<String, Long> totals = next.report().totals();
    long applied =
        totals.getOrDefault(CounterNames.ERASED, 0L)
            + totals.getOrDefault(CounterNames.RESENT_ERASED, 0L);
    ErasureState counted =
        next.erasures()
            .afterEpoch(applied, requests.requests(), requests.purgeRequests(), next.publishedAt());
    return next.with(next.provenance().with(counted));
  }

  /**
   * Whether the previous distributor died in an epoch of many passes, whose segments the disks
   * cannot hold twice. What it leaves of a short epoch is not worth delaying the takeover for.
   */
  private boolean inheritsLongAttempt(Manifest published, Cut cut) {
    long waiting = cut.mentionsSince(published.cut());
    return status.failuresInARow == 0
        && attempts.current().failures() > 0
        && settings.search().passes(waiting, published.sharding().shards()) > 2;
  }

  private boolean isWorkWaiting(Manifest published) throws IOException {
    return !LogMentionInput.between(published.cut(), storage.log().cut(published.cut())).isEmpty()
        || storage.pointer().refitRequests() > published.refitRequests()
        || !withNewRequests(published.erasures()).equals(published.erasures());
  }

  private void loadAndPublish(Manifest next)
      throws IOException, DeposedException, InterruptedException {
    loader.load(next);
    rebuilder.claimRestore(next);
    LOG.info("epoch {}: publishing", next.epoch());
    publish(next);
    LOG.info(
        "epoch {}: published; built in {} ms, with {} mentions in {} entities",
        next.epoch(),
        next.report().millis(),
        next.resolution().mentions(),
        next.resolution().entities());
  }

  /**
   * A publish whose outcome is unknown may still take effect later. So the same snapshot is retried
   * until the outcome is known: a different one could lose to it, and that would look as if another
   * distributor had published.
   */
  private void publish(Manifest next) throws DeposedException, InterruptedException {
    for (boolean unknown = false; ; unknown = true) {
      try {
        try {
          storage.pointer().publish(next);
        } catch (DeposedException e) {
          if (!unknown || !storage.pointer().latest().equals(next)) {
            throw e;
          }
        }
        return;
      } catch (IOException e) {
        if (closed) {
          throw new InterruptedException();
        }
        LOG.warn("epoch {} may or may not be published: {}", next.epoch(), e.toString());
        pauseAfter(e);
      }
    }
  }

  private void discardAttempts(GarbageCollector collector) throws DeposedException {
    try {
      builder.segments().dropCopies(collector.discardAttempts());
    } catch (IOException e) {
      LOG.warn("the failed attempt's blobs stay for now: {}", e.toString());
    }
  }

  private void pauseAfter(Throwable failure) throws InterruptedException {
    attempts.failed(failure);
    status = new LoopStatus(status.backlog, status.failuresInARow + 1, failure.toString());
    Thread.sleep(FIRST_PAUSE_MILLIS << Math.min(status.failuresInARow - 1, MAX_DOUBLINGS));
  }

  private void awaitWakeUp() throws InterruptedException {
    if (wakeUps.tryAcquire(settings.idlePoll().toNanos(), NANOSECONDS)) {
      wakeUps.drainPermits();
    }
  }

  public LoopStatus status() {
    return status;
  }

  /**
   * For how long this call and earlier ones have seen nothing move. An epoch that computes makes
   * progress however long it takes, and so does a loop that looks for work and finds none.
   */
  public Duration sinceProgress() {
    return stall.sinceProgress();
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
