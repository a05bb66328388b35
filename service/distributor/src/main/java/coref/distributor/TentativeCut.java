package coref.distributor;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import coref.store.log.Cut;
import coref.store.log.IngestLog;
import java.io.IOException;
import java.time.Duration;
import java.util.function.ToLongFunction;

/**
 * A cut that was taken at a burst's first pause. The epoch's first stage, which stores nothing,
 * runs during the rest of the wait for late requests. Those are then read by a further stage. See
 * journal/a-feed-and-late-requests.md.
 */
final class TentativeCut {
  /** The burst has outgrown a day, so the attempt is repeated with this cut. It has not failed. */
  static final class BurstResumedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    final Cut cut;

    BurstResumedException(Cut cut) {
      this.cut = cut;
    }
  }

  private final IngestLog log;
  private final Cut cut;
  private final Duration wait;
  private final ToLongFunction<Duration> steadyMentions;
  private final long takenAt = System.nanoTime();

  /**
   * @param steadyMentions how many may arrive in a time without being a part of the burst
   */
  TentativeCut(IngestLog log, Cut cut, Duration wait, ToLongFunction<Duration> steadyMentions) {
    this.log = log;
    this.cut = cut;
    this.wait = wait;
    this.steadyMentions = steadyMentions;
  }

  /** Waits for the rest of the pause. Returns false if the burst has gone on. */
  boolean isFinal() throws IOException, InterruptedException {
    NANOSECONDS.sleep(wait.toNanos() - (System.nanoTime() - takenAt));
    long arrived = log.cut(cut).mentionsSince(cut);
    return arrived <= steadyMentions.applyAsLong(Duration.ofNanos(System.nanoTime() - takenAt));
  }
}
