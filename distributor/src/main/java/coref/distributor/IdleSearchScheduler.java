package coref.distributor;

import coref.distributor.PreemptibleWorkers.PreemptedException;
import coref.distributor.PreemptibleWorkers.PreemptionSignal;
import coref.inference.context.InferenceSettings;
import coref.inference.context.ShardOverflowException;
import coref.store.log.Cut;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.EpochPointer.DeposedException;
import coref.store.snapshot.IdleSearchProgress;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when the next slice of the {@link coref.inference.stages.idle.IdleSearch} runs, and keeps
 * its {@link IdleSearchProgress}.
 *
 * <p>Nobody waits for this work. So a slice that fails is no failed {@link AttemptLog attempt}: it
 * quarantines nothing and deposes nobody, and in the end it is skipped.
 */
final class IdleSearchScheduler {
  private static final Logger LOG = LoggerFactory.getLogger(IdleSearchScheduler.class);

  /** A pass sends about this many times the bytes of the stored entities and their indexes. */
  private static final int EXPANSION = 4;

  /** What a task may hold for a mention of a refit's slice, and so what all shards can at once. */
  private static final long BYTES_PER_SLICE_MENTION = 2 << 10;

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

  private long notBefore;
  private int failures;
  private boolean justFailed;

  /** With a null delay it never runs. */
  IdleSearchScheduler(
      EpochPointer pointer, EpochBuilder builder, Duration delay, InferenceSettings search) {
    this.pointer = pointer;
    this.builder = builder;
    this.delay = delay;
    sliceBytes = Math.min(search.taskBytes() / 4, search.sliceMentions() * BYTES_PER_SLICE_MENTION);
    postpone();
  }

  /** Says that there was other work. More is likely to follow it soon. */
  void postpone() {
    pause(delay == null ? Duration.ZERO : delay);
  }

  private void pause(Duration time) {
    notBefore = System.nanoTime() + time.toNanos();
  }

  /**
   * Searches a slice if one is due, and returns whether it did.
   *
   * @param cut taken after the base was published, and with nothing new in it
   */
  boolean advance(Manifest base, Cut cut, PreemptionSignal signal, SlicePublisher publisher)
      throws IOException, DeposedException, InterruptedException {
    if (delay == null || System.nanoTime() - notBefore < 0 || !base.resolution().settled()) {
      return false;
    }
    progress = progress == null ? pointer.progress().idleProgress() : progress;
    long score = base.resolution().score();
    if (!progress.hasWork(base.resolution())) {
      return false;
    }
    if (!progress.hasSlicesLeft()) {
      record(progress.nextPass(slicesFor(base), base.resolution()));
    }
    try {
      Optional<Manifest> next = builder.buildIdle(base, cut, progress, sliceBytes, signal);
      if (next.isPresent()) {
        publisher.publish(next.get());
      }
      finishSlice(next.map(built -> built.resolution().score() - score).orElse(0L));
    } catch (PreemptedException e) {
      LOG.info("idle search: the slice is abandoned for other work");
    } catch (NoDiskSpaceException e) {
      LOG.info("idle search: it waits for room on the disks");
      pause(NO_DISK_SPACE_BACKOFF);
    } catch (IOException | RuntimeException | VirtualMachineError e) {
      if (Thread.currentThread().isInterrupted()) {
        throw new InterruptedException();
      }
      failed(e);
    }
    return true;
  }

  /** Whether a slice has failed since the last call. It may have left blobs behind. */
  boolean takeFailure() {
    boolean failed = justFailed;
    justFailed = false;
    return failed;
  }

  private int slicesFor(Manifest base) {
    long bytes =
        base.segments().stream()
            .flatMap(stack -> stack.stream().filter(segment -> segment.family().isGeneration()))
            .mapToLong(Segment::bytes)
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
