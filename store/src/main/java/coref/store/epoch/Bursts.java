package coref.store.epoch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import coref.store.Cut;
import coref.store.IngestLog;
import java.io.IOException;
import java.time.Duration;

/**
 * Lets a burst of mentions arrive before the log is cut. An epoch that began with a day's first
 * request would cost seconds however little it held, and the rest of the day would wait for it.
 */
final class Bursts {
  /** More than this in one window is a burst. A steady feed stays below, and waits one window. */
  private static final int MENTIONS_A_WINDOW = 1_000;

  static final int MOST_WINDOWS = 20;

  private static final int EPOCH_TO_WAIT = 25;
  private static final int WINDOWS_FOR_A_RETRY = 4;

  private Bursts() {}

  /**
   * Waits after an epoch for the feeds that it kept out, which try again every second or so. The
   * longer it took, the likelier there are some, and the less a wait matters.
   */
  static void awaitRefused(Duration epoch, Duration window) throws InterruptedException {
    long wanted = epoch.toMillis() / EPOCH_TO_WAIT - window.toMillis();
    MILLISECONDS.sleep(Math.min(wanted, WINDOWS_FOR_A_RETRY * window.toMillis()));
  }

  /** The first cut after the one given that was preceded by a quiet window, or the last allowed. */
  static Cut awaitEnd(IngestLog log, Cut cut, Duration window)
      throws IOException, InterruptedException {
    for (int windows = 0; windows < MOST_WINDOWS && !window.isZero(); windows++) {
      Thread.sleep(window.toMillis());
      Cut before = cut;
      cut = log.cut(before);
      if (cut.mentionsSince(before) <= MENTIONS_A_WINDOW) {
        break;
      }
    }
    return cut;
  }
}
