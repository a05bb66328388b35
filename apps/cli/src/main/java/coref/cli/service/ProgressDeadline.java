package coref.cli.service;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/** Ends a command's wait for work that the cluster does, once that work has stopped advancing. */
final class ProgressDeadline {
  static final Duration TIMEOUT = Duration.ofHours(1);

  private final Stopwatch sinceProgress;
  private final Set<Object> seen = new HashSet<>();

  ProgressDeadline(Ticker clock) {
    sinceProgress = Stopwatch.createStarted(clock);
  }

  /** Only a state that the work has not been in before counts as progress. */
  void reached(Object state) {
    if (seen.add(state)) {
      restart();
    }
  }

  void restart() {
    sinceProgress.reset().start();
  }

  boolean hasPassed() {
    return sinceProgress.elapsed().compareTo(TIMEOUT) > 0;
  }

  void check(String cause) throws IOException {
    if (hasPassed()) {
      throw new IOException(
          "No progress for %d minutes. The request stands, and `coref status` may tell more. %s"
              .formatted(TIMEOUT.toMinutes(), cause));
    }
  }
}
