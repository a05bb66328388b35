package coref.distributor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import coref.inference.context.InferenceSettings;
import coref.inference.schema.ResolutionState;
import coref.store.log.Cut;
import coref.store.log.IngestLog;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;

/**
 * Debounces the cut: lets a burst of mentions finish arriving before the log is cut. An epoch that
 * began with a day's first request, or without its last, would cost seconds however little it held.
 * The wait ends once a burst fills an epoch, and the rest arrives while that epoch runs.
 *
 * <p>A day's epoch begins before its last cut, and reads the day in parts while it arrives. See
 * journal/the-idle-core.md.
 */
final class CutDebouncer {
  /** More than this in one window is a burst. A steady feed stays below. */
  private static final int MENTIONS_PER_WINDOW = 500;

  /** A cluster of more shards than this has larger feeds, in proportion. */
  private static final int SHARDS = 32;

  /**
   * For each shard, in one window. That is more than twice what epochs can resolve, so it soon
   * fills the backlog, and waiting for that costs little beside the epoch to come.
   */
  private static final int OVERLOAD_MENTIONS = 250;

  static final int OVERLOAD_WINDOWS = 120;

  /** A request that a busy gateway holds can be this far behind the others. */
  private static final int QUIET_WINDOWS = 4;

  /** The wait after some mentions arrive at an idle service, to see whether they begin a burst. */
  private static final int FIRST_WINDOWS = 2;

  /** Not even that if they are so few: a burst begins with larger requests. */
  private static final int FEW_MENTIONS = 100;

  static final int MAX_WINDOWS = 40;

  /** What has not become a burst in so many windows is a feed, however unevenly it arrives. */
  private static final int WINDOWS_TO_BECOME_BURST = 6;

  /** Nearly all that the gateways take. */
  private static final double LOAD_EPOCHS = 1.75;

  /** For how many full epochs a load's first model is made: about half of what a disk holds. */
  private static final int EPOCHS_AHEAD = 12;

  /** A cut of a load adds at least this share to the corpus, and an ordinary day far less. */
  private static final double MIN_LOAD_GROWTH = 0.125;

  /** A load's log has many streams, and its rate varies from one window to the next. */
  private static final int WINDOWS_PER_LOAD_POLL = 10;

  private static final int MAX_LOAD_POLLS = 150;

  private static final int SHORT_WINDOW_MILLIS = 150;

  private static final int EPOCH_TO_WAIT = 25;
  private static final int RETRY_WINDOWS = 8;

  /** For each shard. A smaller burst's first stage is too short to be worth beginning early. */
  private static final int MIN_TENTATIVE_MENTIONS = 1000;

  /** Each that turns out too early costs a further stage. */
  static final int MAX_TENTATIVE_CUTS = 3;

  /** The least wait before an early cut. A faster day keeps the cores busy by itself. */
  static final int WINDOWS_PER_PART = 5;

  /** An early cut adds at least this share of the corpus, since each part costs a barrier. */
  private static final double MIN_PART_SHARE = IdleSearchScheduler.BURST_SHARE / 2;

  /** A feed sends in batches, so one window may have so many times its mean. */
  private static final int FEED_PEAK_FACTOR = 8;

  private final IngestLog log;
  private final Duration window;
  private final InferenceSettings search;
  private boolean wasBurst;

  /** Null unless the last cut was taken before its burst was known to have ended. */
  private TentativeCut tentative;

  private int tentativeCutsLeft;
  private int windowsLeft;
  private int extraWindows;
  private int windowsWaited;

  /** Whether the epoch may begin before its last cut. */
  private boolean mayExtend;

  /** The mentions up to the epoch's latest cut. */
  private long taken;

  /** Whether the last burst was cut before it paused. It is then a fast feed, and no slow day. */
  private boolean wasEndless;

  /**
   * A window with more arrivals than this is not quiet. It follows the feed that really runs, so
   * that the last few of a day's many clients do not pass for one, and cost a further epoch.
   */
  private long quietMentions;

  /** How long to wait for the feeds that the last epoch kept out. */
  private long retryMillis;

  /**
   * How long the log has grown without being polled, during the last epoch; zero once the loop has
   * been idle.
   */
  private Duration unwatchedFor = Duration.ZERO;

  CutDebouncer(IngestLog log, Duration window, InferenceSettings search) {
    this.log = log;
    this.window = window;
    this.search = search;
  }

  /**
   * After a burst's epoch, the next one waits for the clients that were refused meanwhile, which
   * retry every second or so. The longer the epoch took, the likelier there are some, and the less
   * a wait matters.
   */
  void published(Duration epoch) {
    unwatchedFor = epoch;
    long wanted = epoch.toMillis() / EPOCH_TO_WAIT - window.toMillis();
    retryMillis = wasBurst ? Math.min(wanted, RETRY_WINDOWS * window.toMillis()) : 0;
  }

  void idle() {
    unwatchedFor = Duration.ZERO;
    retryMillis = 0;
    wasBurst = false;
    wasEndless = false;
  }

  /**
   * The size of corpus to make a new model for if this cut begins a load, and otherwise 0.
   *
   * <p>A load is recognised when the corpus first fills an epoch, in however many cuts, and its
   * feeds go on. This waits to see, since a model that is made for a load does not suit a corpus
   * that ends here. It must not depend on the feeds' speed: on a large cluster they cannot fill an
   * epoch before the log is cut.
   */
  long expectedCorpus(Cut published, ResolutionState held, Cut cut, int shards)
      throws IOException, InterruptedException {
    long added = cut.mentionsSince(published);
    boolean expected = held.model() != null && held.model().madeFor() > held.mentions();
    boolean begins =
        !expected
            && mayBeginLoad(added, held.mentions(), shards)
            && goesOn(cut, held.mentions() + added, shards);
    return begins ? EPOCHS_AHEAD * search.fullMentions() * shards : 0;
  }

  private boolean mayBeginLoad(long added, long held, int shards) {
    return search.passes(held, shards) == 1
        && search.isFull(held + added, shards)
        && added >= MIN_LOAD_GROWTH * held;
  }

  /** Whether the burst outlasts the wait, or brings the corpus to most of two full epochs. */
  private boolean goesOn(Cut cut, long corpus, int shards)
      throws IOException, InterruptedException {
    int quiet = 0;
    for (int windows = 0; windows < MAX_WINDOWS; windows++) {
      if (search.isFull((long) (corpus / LOAD_EPOCHS), shards)) {
        return true;
      }
      if (quiet == RETRY_WINDOWS + QUIET_WINDOWS) {
        return false;
      }
      Thread.sleep(window.toMillis());
      Cut before = cut;
      cut = log.cut(before);
      corpus += cut.mentionsSince(before);
      quiet = cut.mentionsSince(before) <= steady(shards) ? quiet + 1 : 0;
    }
    return true;
  }

  private static long steady(int shards) {
    return (long) MENTIONS_PER_WINDOW * Math.max(shards, SHARDS) / SHARDS;
  }

  /**
   * While the corpus is nearly empty, a full cut waits for as long as the feeds are fast, which the
   * gateways' limit ends. The first model is then fitted to more of the load.
   */
  private Cut awaitFastFeeds(long held, Cut cut, int shards)
      throws IOException, InterruptedException {
    boolean fast = !search.isFull(held, shards);
    for (int looks = 0; fast && looks < MAX_LOAD_POLLS; looks++) {
      Thread.sleep(WINDOWS_PER_LOAD_POLL * window.toMillis());
      Cut before = cut;
      cut = log.cut(before);
      fast = cut.mentionsSince(before) >= (long) WINDOWS_PER_LOAD_POLL * OVERLOAD_MENTIONS * shards;
    }
    return cut;
  }

  /**
   * Where epochs are cheap, only a burst that finds the service idle waits, and only briefly. A
   * burst that is large beside the corpus is a load, which takes many epochs anyway.
   */
  private Cut awaitRestOfDay(Cut published, long held, Cut cut, int shards)
      throws IOException, InterruptedException {
    long arrived = unwatchedFor.isZero() ? cut.mentionsSince(published) : 0;
    for (int windows = 0; windows < MAX_WINDOWS && arrived > MENTIONS_PER_WINDOW; windows++) {
      long waiting = cut.mentionsSince(published);
      if (waiting > MIN_LOAD_GROWTH * held || search.isFull(waiting, shards)) {
        break;
      }
      Thread.sleep(SHORT_WINDOW_MILLIS);
      Cut before = cut;
      cut = log.cut(before);
      arrived = cut.mentionsSince(before);
    }
    return cut;
  }

  /**
   * Whether a burst has arrived while the last epoch ran. The clients of a base send their next
   * names once that epoch is published, so a wait would let in only some parts' mentions of those.
   */
  boolean cameDuringLastEpoch(Cut published, Cut cut, int shards) {
    return !unwatchedFor.isZero() && cut.mentionsSince(published) > steady(shards);
  }

  /** Whether the waiting mentions have come while the last epoch ran, and epochs are not cheap. */
  boolean lagsBehindFeed() {
    return !unwatchedFor.isZero() && !window.isZero();
  }

  /** Whether the last cut was taken in the middle of a day, so that another has to follow. */
  boolean isEarly() {
    return tentative == TentativeCut.EARLY;
  }

  /** Goes on with a day of which a predecessor has taken so many mentions, in an early cut. */
  void continueDay(long mentions) {
    beginWait(MENTIONS_PER_WINDOW, /* mayBeTentative= */ true);
    wasBurst = true;
    taken = mentions;
    tentative = TentativeCut.EARLY;
  }

  /** What has yet to confirm the last cut, if anything. It is handed out once. */
  Optional<TentativeCut> takeTentative() {
    Optional<TentativeCut> last = Optional.ofNullable(tentative);
    tentative = null;
    return last;
  }

  /**
   * The cut to take: the one given if a steady feed goes on, or else one after a pause. It may be
   * {@linkplain #takeTentative tentative}, if the caller allows that.
   */
  Cut awaitCut(Cut published, long held, Cut cut, int shards, boolean mayBeTentative)
      throws IOException, InterruptedException {
    tentative = null;
    if (window.isZero()) {
      return awaitRestOfDay(published, held, cut, shards);
    }
    if (search.isFull(cut.mentionsSince(published), shards)) {
      wasBurst = true;
      return awaitFastFeeds(held, cut, shards);
    }
    MILLISECONDS.sleep(retryMillis);
    long unwatched = unwatchedFor.dividedBy(window);
    long steady = steady(shards);
    boolean goesOn = !wasBurst && (!unwatchedFor.isZero() || isFew(cut.mentionsSince(published)));
    wasBurst = cut.mentionsSince(published) > steady * Math.max(1, unwatched);
    int wanted = wasBurst ? QUIET_WINDOWS : goesOn ? 0 : FIRST_WINDOWS;
    long feed = unwatched == 0 ? 0 : cut.mentionsSince(published) / unwatched;
    beginWait(
        Math.max(MENTIONS_PER_WINDOW, Math.min(steady, FEED_PEAK_FACTOR * feed)), mayBeTentative);
    return awaitPause(published, held, cut, shards, wanted);
  }

  private void beginWait(long quiet, boolean mayBeTentative) {
    quietMentions = quiet;
    mayExtend = mayBeTentative;
    tentativeCutsLeft = MAX_TENTATIVE_CUTS;
    taken = 0;
    windowsLeft = MAX_WINDOWS;
    extraWindows = 0;
    windowsWaited = 0;
  }

  private static boolean isFew(long mentions) {
    return mentions > 0 && mentions <= FEW_MENTIONS;
  }

  /**
   * The cut that follows the last one, if that was tentative and its burst has gone on.
   *
   * @throws TentativeCut.BurstResumedException if that is no longer a day's cut
   */
  Optional<Cut> extend(Cut published, long held, Cut last, int shards)
      throws IOException, InterruptedException {
    boolean wasEarly = isEarly();
    Optional<TentativeCut> open = takeTentative();
    if (open.isEmpty()) {
      return Optional.empty();
    }
    if (open.get().isFinal()) {
      wasEndless = false;
      return Optional.empty();
    }
    Cut later =
        wasEarly
            ? awaitPause(published, held, log.cut(last), shards, QUIET_WINDOWS)
            : awaitLaterCut(published, held, last, shards);
    long waiting = later.mentionsSince(published);
    if (!isDay(waiting, held, shards)
        || search.isFull(waiting, shards)
        || mayBeginLoad(waiting, held, shards)) {
      throw new TentativeCut.BurstResumedException(later);
    }
    return Optional.of(later);
  }

  /** The cut to take in place of a tentative one whose burst has gone on. */
  Cut awaitLaterCut(Cut published, long held, Cut tooEarly, int shards)
      throws IOException, InterruptedException {
    windowsLeft -= QUIET_WINDOWS;
    return awaitPause(published, held, log.cut(tooEarly), shards, QUIET_WINDOWS);
  }

  /** Waits for so many quiet windows, or for more if a burst arrives. */
  private Cut awaitPause(Cut published, long held, Cut cut, int shards, int wanted)
      throws IOException, InterruptedException {
    long steady = steady(shards);
    for (int windows = 1; wanted > 0; windows++) {
      if (windowsLeft <= 0 && !extendsForSlowDay(cut.mentionsSince(published), held)) {
        break;
      }
      windowsLeft = Math.max(0, windowsLeft - 1);
      windowsWaited++;
      Thread.sleep(window.toMillis());
      Cut before = cut;
      cut = log.cut(before);
      long arrived = cut.mentionsSince(before);
      long waiting = cut.mentionsSince(published);
      boolean quiet = arrived <= quietMentions;
      boolean flood = arrived >= (long) OVERLOAD_MENTIONS * shards;
      boolean endOfDay = !quiet && arrived <= steady && isDay(waiting, held, shards);
      if ((flood || endOfDay) && extraWindows++ < OVERLOAD_WINDOWS) {
        windowsLeft++;
      }
      wasBurst |= arrived > steady;
      wanted = quiet ? wanted - 1 : QUIET_WINDOWS;
      if (search.isFull(waiting, shards)) {
        break;
      }
      if (windows >= WINDOWS_TO_BECOME_BURST && waiting <= steady) {
        wanted = 0;
      } else if (mayExtend && isDay(waiting, held, shards)) {
        boolean isPart = windows >= WINDOWS_PER_PART && isPart(waiting, held, shards);
        if (wanted == QUIET_WINDOWS - 1 && (isPart || tentativeCutsLeft-- > 0)) {
          Duration rest = window.multipliedBy(wanted);
          tentative =
              TentativeCut.atPause(
                  log, cut, rest, time -> quietMentions + arrived * time.dividedBy(window));
        } else if (isPart && arrived > steady) {
          tentative = TentativeCut.EARLY;
        }
        if (tentative != null) {
          taken = waiting;
          return cut;
        }
      }
    }
    wasEndless = wanted > 0;
    return cut;
  }

  /**
   * Whether what has come since the epoch's latest cut is worth a stage, and may still be a day.
   */
  private boolean isPart(long waiting, long held, int shards) {
    return waiting - taken
            >= Math.max((double) MIN_TENTATIVE_MENTIONS * shards, MIN_PART_SHARE * held)
        && waiting < MIN_LOAD_GROWTH * held;
  }

  /**
   * Grants one more window to a burst that is fast enough to become a day within the longest wait.
   * A feed at that rate gets them only once, until it pauses.
   */
  private boolean extendsForSlowDay(long waiting, long held) {
    return !wasEndless
        && waiting < MIN_LOAD_GROWTH * held
        && waiting * (MAX_WINDOWS + OVERLOAD_WINDOWS)
            > IdleSearchScheduler.BURST_SHARE * held * windowsWaited
        && extraWindows++ < OVERLOAD_WINDOWS;
  }

  /** It is neither a load, nor so small that its epoch may begin with the idle search. */
  static boolean isDay(long waiting, long held, int shards) {
    return waiting >= (long) MIN_TENTATIVE_MENTIONS * shards
        && waiting > IdleSearchScheduler.BURST_SHARE * held
        && waiting <= held;
  }
}
