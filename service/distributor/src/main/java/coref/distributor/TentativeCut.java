package coref.distributor;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import coref.dataflow.Counters;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.store.log.Cut;
import coref.store.log.IngestLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.function.ToLongFunction;

/**
 * A cut that was taken at a burst's first pause. The epoch's first stage, which stores nothing,
 * runs during the rest of the wait for late requests. See journal/a-day-on-a-cluster.md.
 */
final class TentativeCut {
  /** The attempt is to be repeated with a later cut. It has not failed. */
  static final class BurstResumedException extends RuntimeException {
    private static final long serialVersionUID = 1L;
  }

  private final IngestLog log;
  private final Cut cut;
  private final Duration wait;
  private final ToLongFunction<Duration> steadyMentions;
  private final long takenAt = System.nanoTime();
  private boolean confirmed;

  /**
   * @param steadyMentions how many may arrive in a time without being a part of the burst
   */
  TentativeCut(IngestLog log, Cut cut, Duration wait, ToLongFunction<Duration> steadyMentions) {
    this.log = log;
    this.cut = cut;
    this.wait = wait;
    this.steadyMentions = steadyMentions;
  }

  /** Workers whose first stage ends in a {@link BurstResumedException} if the burst has gone on. */
  Workers confirmingAfterFirstStage(Workers workers) {
    return new Workers() {
      @Override
      public Sharding sharding() {
        return workers.sharding();
      }

      @Override
      public Counters run(Stage stage) {
        Counters counters = workers.run(stage);
        if (!confirmed) {
          confirm();
        }
        return counters;
      }
    };
  }

  private void confirm() {
    try {
      NANOSECONDS.sleep(wait.toNanos() - (System.nanoTime() - takenAt));
      long arrived = log.cut(cut).mentionsSince(cut);
      if (arrived > steadyMentions.applyAsLong(Duration.ofNanos(System.nanoTime() - takenAt))) {
        throw new BurstResumedException();
      }
      confirmed = true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted");
    }
  }
}
