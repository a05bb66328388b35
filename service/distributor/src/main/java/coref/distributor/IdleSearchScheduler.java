package coref.distributor;

import coref.distributor.PreemptibleWorkers.PreemptedException;
import coref.inference.context.InferenceSettings;
import coref.inference.context.ShardOverflowException;
import coref.query.index.PassPosition;
import coref.store.log.Cut;
import coref.store.log.IngestLog;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.EpochPointer.DeposedException;
import coref.store.snapshot.IdleSearchProgress;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.TableFamily;
import coref.store.worker.EpochWorkers;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when the next slice of the {@link coref.inference.stages.idle.IdleSearch} runs, and keeps
 * its {@link IdleSearchProgress}.
 *
 * <p>An idle service searches one slice after another, as {@link IdleWork}. Under a feed that
 * leaves no such time, an epoch now and then begins with a slice, within a strict share of the
 * time. A slice that keeps failing is skipped.
 */
final class IdleSearchScheduler {
  private static final Logger LOG = LoggerFactory.getLogger(IdleSearchScheduler.class);

  /** A pass sends about this many times the bytes of the stored entities and their indexes. */
  private static final int EXPANSION = 4;

  /**
   * A slice sends about as much as a day's heaviest stage. With four times that it filled the heaps
   * and the page cache, and small nodes fell silent for seconds.
   */
  private static final int SLICES_PER_TASK = 16;

  /** What a task may hold for a mention of a refit's slice, and so what all shards can at once. */
  private static final long BYTES_PER_SLICE_MENTION = 2 << 10;

  /**
   * A slice may hold a feed up for this share of the time since the last one, and is then
   * abandoned. So fewer than one mention in a hundred waits for it, however large the corpus.
   */
  private static final int FEED_TIME_PER_SLICE_TIME = 200;

  /** And for so long in any case. */
  private static final Duration MIN_SLICE_TIME = Duration.ofSeconds(1);

  /**
   * Even the smallest slice reads all entities, so none is begun with less time than that takes.
   */
  private static final long SCAN_NANOS_PER_MENTION = 2000;

  /** The next slice is allowed so many times what the last one has taken. */
  private static final int SLICE_TIME_MARGIN = 2;

  /** Still smaller slices would be hardly shorter, since each reads all entities. */
  private static final int FEED_SLICES_PER_SLICE = 2;

  /** More waiting mentions than this share of the corpus are a day or a load, and not a feed. */
  static final double BURST_SHARE = 0.01;

  private static final int MAX_FAILURES = 3;
  private static final int MAX_SLICES = 1 << 12;
  private static final Duration FAILURE_BACKOFF = Duration.ofSeconds(10);
  private static final Duration NO_DISK_SPACE_BACKOFF = Duration.ofMinutes(5);

  /** The disks have no space for a slice. */
  static final class NoDiskSpaceException extends IOException {
    private static final long serialVersionUID = 1L;
  }

  private final EpochPointer pointer;
  private final EpochBuilder builder;
  private final Duration delay;
  private final long sliceBytes;

  /** Null until the predecessor's record has been read. */
  private IdleSearchProgress progress;

  /** When the service has been without other work for long enough. */
  private long idleAt;

  /** When an epoch has to make room for a slice. */
  private long owedAt;

  /** When the last slice or burst ended. A feed has had all the time since. */
  private long feedSince;

  /** When the pause after a failure ends. */
  private long retryAt;

  /** Of the slice in the epoch under way, if it has one. */
  private Outcome unrecorded;

  private int failures;

  /** What a slice has gained, or else why it has ended early. */
  private record Outcome(long gain, Throwable failure) {}

  /** With a null delay it never runs. */
  IdleSearchScheduler(
      EpochPointer pointer, EpochBuilder builder, Duration delay, InferenceSettings search) {
    this.pointer = pointer;
    this.builder = builder;
    this.delay = delay;
    // A feed may have to wait for a slice, so more memory does not make it larger.
    long mentions = Math.min(search.sliceMentions(), InferenceSettings.STANDARD.sliceMentions());
    sliceBytes = Math.min(search.taskBytes() / SLICES_PER_TASK, mentions * BYTES_PER_SLICE_MENTION);
    retryAt = now();
    owedAt = retryAt;
    idleAt = retryAt + delayNanos();
    oweAfter(0);
  }

  /**
   * The next slice, if the service has been idle for long enough.
   *
   * @param cut taken after the base was published, and with nothing new in it
   */
  Optional<IdleWork.Job> nextSlice(Manifest base, Cut cut) throws IOException, DeposedException {
    if (!isDue(idleAt, base)) {
      return Optional.empty();
    }
    if (!progress.hasSlicesLeft()) {
      record(progress.nextPass(slicesFor(base, sliceBytes), base.resolution()));
    }
    divideInto(slicesFor(base, sliceBytes));
    long start = now();
    return Optional.of(
        new IdleWork.Job() {
          @Override
          public String name() {
            return "idle search";
          }

          @Override
          public Optional<Manifest> build(EpochWorkers.Factory workers) throws IOException {
            return builder.buildIdle(base, cut, progress, sliceBytes, workers);
          }

          @Override
          public void finished(Optional<Manifest> published) throws DeposedException {
            oweAfter((now() - start) / FEED_SLICES_PER_SLICE);
            long score = base.resolution().score();
            finishSlice(published.map(built -> built.resolution().score() - score).orElse(0L));
          }

          @Override
          public void failed(Throwable failure) throws DeposedException {
            endedEarly(failure);
          }
        });
  }

  /**
   * What the epoch of this cut does for the idle search: a slice, if a feed has long kept that out.
   * The slice cannot be an epoch of its own, since promise 5 gives the next one to the mentions
   * that wait. It yields to a burst, and when its time is up.
   *
   * @param ordinary false if the epoch has failed before, or does maintenance
   */
  BuildAttempt.Prelude shareOfEpoch(Manifest base, Cut cut, IngestLog log, boolean ordinary)
      throws IOException {
    unrecorded = null;
    if (isBurst(base, cut)) {
      oweAfter(0);
    }
    long allowed =
        Math.max(MIN_SLICE_TIME.toNanos(), (now() - feedSince) / FEED_TIME_PER_SLICE_TIME);
    if (!ordinary
        || isBurst(base, cut)
        || allowed < leastSliceNanos(base)
        || !isDue(owedAt, base)) {
      return BuildAttempt.Prelude.NONE;
    }
    if (!progress.hasSlicesLeft()) {
      progress = progress.nextPass(slicesFor(base, sliceBytes), base.resolution());
    }
    divideInto(slicesFor(base, sliceBytes / FEED_SLICES_PER_SLICE));
    return attempt -> {
      long start = now();
      EpochWorkers.Factory workers =
          new PreemptibleWorkers(
              builder.workers(), () -> now() - start > allowed || isBurst(base, log.cut(cut)));
      try {
        long gain = attempt.searchSlice(progress, sliceBytes, workers, PassPosition.EARLIER);
        unrecorded = new Outcome(gain, null);
      } catch (IOException | RuntimeException | VirtualMachineError e) {
        if (Thread.currentThread().isInterrupted()) {
          throw new InterruptedIOException();
        }
        unrecorded = new Outcome(0, e);
      }
      oweAfter(now() - start);
    };
  }

  /** Says that there was other work. More is likely to follow it soon. */
  void epochPublished() throws DeposedException {
    idleAt = now() + delayNanos();
    Outcome outcome = unrecorded;
    unrecorded = null;
    if (outcome != null && outcome.failure == null) {
      finishSlice(outcome.gain);
    } else if (outcome != null) {
      endedEarly(outcome.failure);
    }
  }

  /** For a new number of shards, since a slice is a share of each shard's keys. */
  void restartPass() throws IOException, DeposedException {
    IdleSearchProgress last = progress == null ? pointer.progress().idleProgress() : progress;
    if (last.hasSlicesLeft()) {
      record(last.restarted());
    }
  }

  static boolean isBurst(Manifest base, Cut cut) {
    return cut.mentionsSince(base.cut()) > BURST_SHARE * base.resolution().mentions();
  }

  /** The rest of the pass gets up to so many, in proportion. */
  private void divideInto(int slices) {
    while (2 * progress.slices() <= slices) {
      progress = progress.halved();
    }
  }

  private long leastSliceNanos(Manifest base) {
    int cores = builder.workers().cores();
    return SCAN_NANOS_PER_MENTION
        * base.resolution().mentions()
        / (cores > 0 ? cores : base.sharding().shards());
  }

  private boolean isDue(long time, Manifest base) throws IOException {
    if (delay == null || now() - time < 0 || now() - retryAt < 0 || !base.resolution().settled()) {
      return false;
    }
    progress = progress == null ? pointer.progress().idleProgress() : progress;
    return progress.hasWork(base.resolution());
  }

  /** A wait that is under way is never cut short. */
  private void oweAfter(long sliceNanos) {
    feedSince = now();
    long earning = SLICE_TIME_MARGIN * FEED_TIME_PER_SLICE_TIME * sliceNanos;
    long time = feedSince + Math.max(2 * delayNanos(), earning);
    owedAt = time - owedAt > 0 ? time : owedAt;
  }

  private long delayNanos() {
    return delay == null ? 0 : delay.toNanos();
  }

  private long now() {
    return builder.clock().getAsLong();
  }

  private void pause(Duration time) {
    retryAt = now() + time.toNanos();
  }

  private void endedEarly(Throwable cause) throws DeposedException {
    if (cause instanceof PreemptedException) {
      LOG.info("idle search: abandoned for other work");
    } else if (cause instanceof NoDiskSpaceException) {
      LOG.info("idle search: it waits for room on the disks");
      pause(NO_DISK_SPACE_BACKOFF);
    } else {
      failed(cause);
    }
  }

  private static int slicesFor(Manifest base, long sliceBytes) {
    long bytes =
        Stream.of(TableFamily.values())
            .filter(TableFamily::isGeneration)
            .mapToLong(base.stacks()::bytes)
            .sum();
    return (int)
        Math.min(MAX_SLICES, 1 + EXPANSION * bytes / base.sharding().shards() / sliceBytes);
  }

  private void finishSlice(long gained) throws DeposedException {
    failures = 0;
    record(progress.nextSlice(gained));
    LOG.info("idle search: {}", progress);
  }

  private void failed(Throwable failure) throws DeposedException {
    LOG.warn("idle search: a slice failed: {}", failure.toString());
    if (++failures == MAX_FAILURES) {
      finishSlice(0);
    } else if (failure instanceof ShardOverflowException && progress.slices() < MAX_SLICES) {
      record(progress.halved());
      return;
    }
    pause(FAILURE_BACKOFF);
  }

  private void record(IdleSearchProgress next) throws DeposedException {
    progress = next;
    try {
      pointer.progress().record(next);
    } catch (IOException e) {
      LOG.warn("idle search: could not record its progress: {}", e.toString());
    }
  }
}
