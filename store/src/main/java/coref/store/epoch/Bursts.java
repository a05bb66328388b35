package coref.store.epoch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import coref.inference.rounds.Settings;
import coref.store.Cut;
import coref.store.IngestLog;
import java.io.IOException;
import java.time.Duration;

/**
 * Lets a burst of mentions arrive before the log is cut. An epoch that began with a day's first
 * request, or without its last, would cost seconds however little it held. A burst that fills an
 * epoch is not waited for any longer: the rest of it arrives while that epoch runs.
 */
final class Bursts {
  /** More than this in one window is a burst. A steady feed stays below. */
  private static final int MENTIONS_A_WINDOW = 500;

  /** A cluster of more shards than this has larger feeds, in proportion. */
  private static final int SHARDS = 32;

  /**
   * For each shard, in one window. That is more than twice what epochs can resolve, so it soon
   * fills the backlog, and waiting for that costs little beside the epoch to come.
   */
  private static final int FLOOD = 250;

  static final int FLOODED_WINDOWS = 120;

  /** A request that a busy gateway holds can be this far behind the others. */
  private static final int QUIET_WINDOWS = 4;

  /** After a few mentions out of the blue, to see whether they begin a burst. */
  private static final int FIRST_WINDOWS = 2;

  static final int MOST_WINDOWS = 40;

  /** Nearly all that the gateways take. */
  private static final double EPOCHS_OF_A_LOAD = 1.75;

  private static final int EPOCH_TO_WAIT = 25;
  private static final int WINDOWS_FOR_A_RETRY = 8;

  private final IngestLog log;
  private final Duration window;
  private final Settings search;
  private boolean wasBurst;

  /** How long to wait for the feeds that the last epoch kept out. */
  private long retryMillis;

  /**
   * How long the log has grown unwatched during the last epoch; zero once the loop has been idle.
   */
  private Duration unwatchedFor = Duration.ZERO;

  Bursts(IngestLog log, Duration window, Settings search) {
    this.log = log;
    this.window = window;
    this.search = search;
  }

  /**
   * After a burst's epoch, the next waits for the feeds that it kept out, which try again every
   * second or so. The longer it took, the likelier there are some, and the less a wait matters.
   */
  void published(Duration epoch) {
    unwatchedFor = epoch;
    long wanted = epoch.toMillis() / EPOCH_TO_WAIT - window.toMillis();
    retryMillis = wasBurst ? Math.min(wanted, WINDOWS_FOR_A_RETRY * window.toMillis()) : 0;
  }

  void idle() {
    unwatchedFor = Duration.ZERO;
    retryMillis = 0;
  }

  /**
   * Whether the cut is the first full epoch of a service, and most of another follows it. This
   * waits to see, since a model that is made for a load does not suit a corpus that ends here.
   */
  boolean beginsLoad(Cut published, long held, Cut cut, int shards)
      throws IOException, InterruptedException {
    if (search.isFull(held, shards) || !search.isFull(cut.mentionsSince(published), shards)) {
      return false;
    }
    retryMillis = WINDOWS_FOR_A_RETRY * window.toMillis();
    long all = awaitEnd(cut, log.cut(cut), shards).mentionsSince(published);
    return search.isFull((long) (all / EPOCHS_OF_A_LOAD), shards);
  }

  /** The cut to take: the one given if a steady feed goes on, or else one after a pause. */
  Cut awaitEnd(Cut published, Cut cut, int shards) throws IOException, InterruptedException {
    if (window.isZero()) {
      return cut;
    }
    if (search.isFull(cut.mentionsSince(published), shards)) {
      wasBurst = true;
      return cut;
    }
    MILLISECONDS.sleep(retryMillis);
    long unwatched = unwatchedFor.dividedBy(window);
    long steady = (long) MENTIONS_A_WINDOW * Math.max(shards, SHARDS) / SHARDS;
    boolean goesOn = unwatched > 0 && !wasBurst;
    wasBurst = cut.mentionsSince(published) > steady * Math.max(1, unwatched);
    int wanted = wasBurst ? QUIET_WINDOWS : goesOn ? 0 : FIRST_WINDOWS;
    int flooded = 0;
    for (int windows = 0; wanted > 0 && windows < MOST_WINDOWS + flooded; windows++) {
      Thread.sleep(window.toMillis());
      Cut before = cut;
      cut = log.cut(before);
      boolean quiet = cut.mentionsSince(before) <= steady;
      if (cut.mentionsSince(before) >= (long) FLOOD * shards) {
        flooded = Math.min(flooded + 1, FLOODED_WINDOWS);
      }
      wasBurst |= !quiet;
      wanted = quiet ? wanted - 1 : QUIET_WINDOWS;
      if (search.isFull(cut.mentionsSince(published), shards)) {
        break;
      }
    }
    return cut;
  }
}
