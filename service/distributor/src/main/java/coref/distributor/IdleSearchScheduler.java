package coref.distributor;

import coref.distributor.PreemptibleWorkers.PreemptedException;
import coref.distributor.PreemptibleWorkers.PreemptionSignal;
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
 * <p>An idle service searches one slice after another, and abandons it for any other work. Under a
 * feed that leaves no such time, an epoch now and then begins with a slice.
 *
 * <p>Nobody has asked for this work. So a slice that fails is no failed {@link AttemptLog attempt}:
 * it quarantines nothing and deposes nobody, and in the end it is skipped.
 */
final class IdleSearchScheduler {
  private static final Logger LOG = LoggerFactory.getLogger(IdleSearchScheduler.class);

  /** A pass sends about this many times the bytes of the stored entities and their indexes. */
  private static final int EXPANSION = 4;

  /** What a task may hold for a mention of a refit's slice, and so what all shards can at once. */
  private static final long BYTES_PER_SLICE_MENTION = 2 << 10;

  /**
   * So the idle search gets a twentieth of a feed's time, and delays that share of its mentions.
   */
  private static final int FEED_TIME_PER_SLICE_TIME = 19;

  /** Still smaller slices would be hardly shorter, since each reads all entities. */
  private static final int FEED_SLICES_PER_SLICE = 8;

  /** More waiting mentions than this share of the corpus are a day or a load, and not a feed. */
  static final double BURST_SHARE = 0.01;

  private static final int MAX_FAILURES = 3;
  private static final int MAX_SLICES = 1 << 12;
  private static final Duration FAILURE_BACKOFF = Duration.ofSeconds(10);
  private static final Duration NO_DISK_SPACE_BACKOFF = Duration.ofMinutes(5);

  /** What the loop does with the outcome of a slice. */
  interface SlicePublisher {
    void publish(Manifest next) throws IOException, DeposedException, InterruptedException;
  }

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

  /** When the pause after a failure ends. */
  private long retryAt;

  /** Of the slice in the epoch under way, if it has one. */
  private Outcome unrecorded;

  private int failures;
  private boolean justFailed;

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
    sliceBytes = Math.min(search.taskBytes() / 4, mentions * BYTES_PER_SLICE_MENTION);
    retryAt = now();
    owedAt = retryAt;
    idleAt = retryAt + delayNanos();
    oweAfter(0);
  }

  /**
   * Searches a slice if the service is idle, and returns whether it did.
   *
   * @param cut taken after the base was published, and with nothing new in it
   */
  boolean advance(Manifest base, Cut cut, PreemptionSignal signal, SlicePublisher publisher)
      throws IOException, DeposedException, InterruptedException {
    if (!isDue(idleAt, base)) {
      return false;
    }
    if (!progress.hasSlicesLeft()) {
      record(progress.nextPass(slicesFor(base, sliceBytes), base.resolution()));
    }
    long start = now();
    try {
      Optional<Manifest> next = builder.buildIdle(base, cut, progress, sliceBytes, signal);
      if (next.isPresent()) {
        publisher.publish(next.get());
      }
      oweAfter(now() - start);
      long score = base.resolution().score();
      finishSlice(next.map(built -> built.resolution().score() - score).orElse(0L));
    } catch (IOException | RuntimeException | VirtualMachineError e) {
      if (Thread.currentThread().isInterrupted()) {
        throw new InterruptedException();
      }
      endedEarly(e);
    }
    return true;
  }

  /**
   * What the epoch of this cut does for the idle search: a slice, if a feed has long kept that out.
   * The slice cannot be an epoch of its own, since promise 5 gives the next one to the mentions
   * that wait. It yields only to a burst.
   *
   * @param ordinary false if the epoch has failed before, or does maintenance
   */
  BuildAttempt.Prelude shareOfEpoch(Manifest base, Cut cut, IngestLog log, boolean ordinary)
      throws IOException {
    unrecorded = null;
    if (isBurst(base, cut)) {
      oweAfter(0);
    }
    if (!ordinary || isBurst(base, cut) || !isDue(owedAt, base)) {
      return BuildAttempt.Prelude.NONE;
    }
    if (!progress.hasSlicesLeft()) {
      progress = progress.nextPass(slicesFor(base, sliceBytes), base.resolution());
    }
    while (2 * progress.slices() <= slicesFor(base, sliceBytes / FEED_SLICES_PER_SLICE)) {
      progress = progress.halved();
    }
    PreemptionSignal signal = () -> isBurst(base, log.cut(cut));
    return attempt -> {
      long start = now();
      try {
        long gain = attempt.searchSlice(progress, sliceBytes, signal, PassPosition.EARLIER);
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

  private boolean isDue(long time, Manifest base) throws IOException {
    if (delay == null || now() - time < 0 || now() - retryAt < 0 || !base.resolution().settled()) {
      return false;
    }
    progress = progress == null ? pointer.progress().idleProgress() : progress;
    return progress.hasWork(base.resolution());
  }

  /** A wait that is under way is never cut short. */
  private void oweAfter(long sliceNanos) {
    long time = now() + Math.max(2 * delayNanos(), FEED_TIME_PER_SLICE_TIME * sliceNanos);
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
      LOG.info("idle search: the slice is abandoned for other work");
    } else if (cause instanceof NoDiskSpaceException) {
      LOG.info("idle search: it waits for room on the disks");
      pause(NO_DISK_SPACE_BACKOFF);
    } else {
      failed(cause);
    }
  }

  /** Whether a slice has failed since the last call. It may have left blobs behind. */
  boolean takeFailure() {
    boolean failed = justFailed;
    justFailed = false;
    return failed;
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
    justFailed = true;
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
