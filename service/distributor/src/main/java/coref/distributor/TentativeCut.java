package coref.distributor;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import coref.store.log.Cut;
import coref.store.log.IngestLog;
import java.io.IOException;
import java.time.Duration;
import java.util.function.ToLongFunction;

/**
 * A cut that was taken before its burst was known to have ended. The epoch's first stage, which
 * stores nothing, runs during the rest of the wait. What comes meanwhile is read by a further
 * stage. See journal/a-feed-and-late-requests.md.
 */
interface TentativeCut {
  /** One in the middle of a day. */
  TentativeCut EARLY = () -> false;

  /** The burst has outgrown a day, so the attempt is repeated with this cut. It has not failed. */
  final class BurstResumedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    final Cut cut;

    BurstResumedException(Cut cut) {
      this.cut = cut;
    }
  }

  /** Waits for the rest of the pause, if any. Returns false if the burst has gone on. */
  boolean isFinal() throws IOException, InterruptedException;

  /**
   * One that was taken just now, as a pause began.
   *
   * @param steadyMentions how many may arrive in a time without being a part of the burst
   */
  static TentativeCut atPause(
      IngestLog log, Cut cut, Duration wait, ToLongFunction<Duration> steadyMentions) {
    long takenAt = System.nanoTime();
    return () -> {
      NANOSECONDS.sleep(wait.toNanos() - (System.nanoTime() - takenAt));
      long arrived = log.cut(cut).mentionsSince(cut);
      return arrived <= steadyMentions.applyAsLong(Duration.ofNanos(System.nanoTime() - takenAt));
    };
  }
}
