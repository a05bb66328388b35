package coref.store.lsm;

import static java.util.concurrent.TimeUnit.MINUTES;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import coref.common.ThreadPools;
import coref.store.segment.SegmentBytes.Salt;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges that this process makes in the background, for the next epoch to adopt. Among thousands of
 * shards one nearly always has a merge to make, and all others would wait for it.
 *
 * <p>It is only a cache, in memory. A task that finds nothing here makes the same merge itself, so
 * tasks stay pure, and neither the collector nor a purge has a file to know of. See
 * journal/merges-in-the-background.md. Thread-safe.
 */
public final class PreparedMerges {
  private static final Logger LOG = LoggerFactory.getLogger(PreparedMerges.class);
  private static final long MAX_BYTES = Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 32);

  /** All that decides what a merge writes. */
  public record Inputs(List<Segment> merged, List<Segment> beneath, long firstKey, long lastKey) {}

  /** A segment's file, before it is stored. */
  public static final class Output {
    final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    final int salt = Salt.draw();
    OptionalInt checksum;
  }

  /** Finds the merges that an epoch is likely to make, and calls {@link #prepare} for each. */
  public interface Forecast {
    void run() throws IOException;
  }

  private final Executor thread =
      new ThreadPoolExecutor(
          0, 1, 1, MINUTES, new LinkedBlockingQueue<>(), ThreadPools.daemons("merges"));
  private final Cache<Inputs, Output> finished =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .expireAfterWrite(Duration.ofMinutes(2))
          .softValues()
          .maximumWeight(MAX_BYTES)
          .<Inputs, Output>weigher((inputs, output) -> output.bytes.size())
          .build();

  private volatile long epochUnderWay;
  private Inputs running;

  PreparedMerges() {}

  /** Says that an epoch is being written. Forecasts for it that have not begun come too late. */
  public void onWriting(long epoch) {
    epochUnderWay = epoch;
  }

  public void forecast(long epoch, Forecast forecast) {
    thread.execute(
        () -> {
          try {
            if (epoch > epochUnderWay) {
              forecast.run();
            }
          } catch (IOException | RuntimeException e) {
            LOG.info("A merge is left to epoch {} itself: {}", epoch, e.getClass().getName());
          }
        });
  }

  /** Completes once the forecasts so far have ended. */
  public CompletableFuture<Void> whenIdle() {
    return CompletableFuture.runAsync(() -> {}, thread);
  }

  /** Makes a merge on the caller's thread, unless it reads more than could be kept. */
  public void prepare(Inputs inputs, long inputBytes, SegmentCache.SegmentContents contents)
      throws IOException {
    if (inputBytes > MAX_BYTES) {
      return;
    }
    setRunning(inputs);
    try {
      Output output = new Output();
      TableFamily family = inputs.merged.get(0).family();
      output.checksum = SegmentCache.encode(family, output.salt, contents, output.bytes);
      finished.put(inputs, output);
    } finally {
      setRunning(null);
    }
  }

  private synchronized void setRunning(Inputs inputs) {
    running = inputs;
    notifyAll();
  }

  /** The outcome of this very merge. It waits for one that is under way. */
  public synchronized Optional<Output> take(Inputs inputs) throws InterruptedException {
    while (inputs.equals(running)) {
      wait();
    }
    return Optional.ofNullable(finished.asMap().remove(inputs));
  }

  /** How many wait to be adopted. */
  public long size() {
    return finished.estimatedSize();
  }
}
