package coref.inference.stages.fitting;

import coref.dataflow.Counters;
import coref.dataflow.codec.Hashes;
import coref.inference.context.ModelStore;
import coref.inference.schema.ResolutionState.ModelRef;
import coref.model.Model;
import coref.model.mentions.Mention;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Detects a kind of source that the model was not fitted to, or saw only the beginning of. Such a
 * source may be far too small to show in the growth of the corpus.
 *
 * <p>Any source has some mentions with a set of attributes that its sample lacked. So those are
 * counted by a cumulative sum (CUSUM) of their excess over the usual share, which never falls below
 * 0.
 */
public final class NewSourceDetector {
  private static final String ARRIVED = "arrived of kind ";

  /** Beside the model's kinds: a layout that the sample lacked, though it may be a likely one. */
  private static final int UNSEEN = -1;

  /** Also no kind of the model's: the mentions since the last pass of an unfinished base. */
  private static final int BESIDE_BASE = -2;

  /** The mentions that {@link Model#mayBeOfNewRegister}, since the last trial and before it. */
  private static final int OF_NEW_FEEDS = -4;

  private static final int OF_TRIED_FEEDS = -5;

  /** The shares of new mentions that may be unfamiliar, and unseen beyond what the fit expects. */
  private static final double USUALLY_UNFAMILIAR = 2e-3;

  private static final double USUALLY_UNSEEN = 0.1;

  /** One new mention in this many is classified. */
  private static final int SAMPLING_INTERVAL = 8;

  /** A smaller source would not be found in the sample, and is no reason to rescore the rest. */
  private static final double MIN_SHARE = 1e-3;

  private static final long MIN_MENTIONS = 250;

  private NewSourceDetector() {}

  /** Whether {@link #count} looks at this mention. */
  public static boolean isSampled(long handle) {
    return Hashes.of(handle, SAMPLING_INTERVAL) % SAMPLING_INTERVAL == 0;
  }

  /** Counts a new mention. */
  public static void count(long handle, Mention mention, Model model, Counters counters) {
    if (isSampled(handle)) {
      int kind = model.kindOf(mention);
      if (kind != Model.MAIN_SOURCE) {
        counters.add(ARRIVED + kind, SAMPLING_INTERVAL);
      }
      if (model.mayBeOfNewRegister(mention)) {
        counters.add(ARRIVED + OF_NEW_FEEDS, SAMPLING_INTERVAL);
      }
      if (!model.sources().hasSeen(mention)) {
        counters.add(ARRIVED + UNSEEN, SAMPLING_INTERVAL);
      }
    }
  }

  /** Adds an epoch's counts of new mentions to what has arrived since the fit. */
  public static ModelRef add(ModelRef fitted, Counters counters, long added, ModelStore models) {
    Map<Integer, Long> all = new TreeMap<>(fitted.arrived());
    counters
        .sums()
        .forEach(
            (name, count) -> {
              if (name.startsWith(ARRIVED)) {
                all.merge(Integer.valueOf(name.substring(ARRIVED.length())), count, Long::sum);
              }
            });
    double unseen = USUALLY_UNSEEN + models.load(fitted.address()).sources().unseenShare();
    all.computeIfPresent(UNSEEN, (kind, sum) -> sum - Math.round(unseen * added));
    all.computeIfPresent(
        Model.UNFAMILIAR, (kind, sum) -> sum - Math.round(USUALLY_UNFAMILIAR * added));
    all.values().removeIf(sum -> sum <= 0);
    return fitted.withArrived(all);
  }

  /** Counts mentions that are not of the awaited base. A pass of the base drops the count. */
  public static ModelRef addBesideBase(ModelRef fitted, long added) {
    Map<Integer, Long> all = new TreeMap<>(fitted.arrived());
    all.merge(BESIDE_BASE, added, Long::sum);
    return fitted.withArrived(all);
  }

  public static long besideBase(ModelRef fitted) {
    return fitted.arrived().getOrDefault(BESIDE_BASE, 0L);
  }

  /** What is left of earlier counts. A sum that falls loses its oldest part first. */
  public static Map<Integer, Long> stillCounted(Map<Integer, Long> earlier, ModelRef fitted) {
    Map<Integer, Long> left = new TreeMap<>(earlier);
    left.replaceAll((kind, sum) -> Math.min(sum, fitted.arrived().getOrDefault(kind, 0L)));
    return left;
  }

  /** What has been counted on top of the counts that a trial's sample has seen. */
  public static Map<Integer, Long> since(Map<Integer, Long> earlier, ModelRef fitted) {
    Map<Integer, Long> later = new TreeMap<>(fitted.arrived());
    later.replaceAll((kind, sum) -> sum - earlier.getOrDefault(kind, 0L));
    later.put(
        OF_TRIED_FEEDS,
        earlier.getOrDefault(OF_TRIED_FEEDS, 0L) + earlier.getOrDefault(OF_NEW_FEEDS, 0L));
    later.values().removeIf(sum -> sum <= 0);
    return later;
  }

  /**
   * The old model's unknown mentions may have come after the new one's sample, or had no review.
   */
  public static ModelRef inherit(ModelRef successor, ModelRef old) {
    Map<Integer, Long> unknown = new TreeMap<>(old.arrived());
    unknown.keySet().retainAll(Set.of(UNSEEN, Model.UNFAMILIAR));
    return successor.withArrived(unknown);
  }

  /**
   * The same, if the old model can be read. The two number their sources differently, so a lesser
   * source that has doubled goes on as unseen mentions, which call for a trial just as well.
   */
  public static ModelRef inherit(ModelRef successor, ModelRef old, ModelStore models) {
    Map<Integer, Long> all = new TreeMap<>(old.arrived());
    old.arrived()
        .forEach(
            (kind, sum) -> {
              if (kind > Model.UNFAMILIAR && hasDoubled(old, kind, models)) {
                all.merge(UNSEEN, sum, Long::sum);
              }
            });
    return inherit(successor, old.withArrived(all));
  }

  /** Whether notably many mentions cannot be of any source that the model knows. */
  public static boolean hasUnfamiliar(ModelRef fitted, long mentions) {
    return isNotable(fitted.arrived().getOrDefault(Model.UNFAMILIAR, 0L), mentions);
  }

  /** Whether new feeds call for a trial. They do so again each time that they have doubled. */
  public static boolean hasNewFeeds(ModelRef fitted, long mentions) {
    long arrived = fitted.arrived().getOrDefault(OF_NEW_FEEDS, 0L);
    return isNotable(arrived, mentions)
        && arrived >= fitted.arrived().getOrDefault(OF_TRIED_FEEDS, 0L);
  }

  /**
   * Whether there are such mentions, or may be, or a lesser source has at least doubled since the
   * fit.
   */
  public static boolean needsRefit(ModelRef fitted, ModelStore models, long mentions) {
    return hasNewFeeds(fitted, mentions)
        || fitted.arrived().entrySet().stream()
            .filter(kind -> kind.getKey() >= UNSEEN)
            .filter(kind -> isNotable(kind.getValue(), mentions))
            .anyMatch(
                kind ->
                    kind.getKey() <= Model.UNFAMILIAR || hasDoubled(fitted, kind.getKey(), models));
  }

  private static boolean hasDoubled(ModelRef fitted, int kind, ModelStore models) {
    return fitted.arrived().get(kind) >= models.load(fitted.address()).fittedOf(kind);
  }

  private static boolean isNotable(long arrived, long mentions) {
    return arrived >= Math.max(MIN_MENTIONS, MIN_SHARE * mentions);
  }
}
