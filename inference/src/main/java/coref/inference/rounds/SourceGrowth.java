package coref.inference.rounds;

import coref.inference.rows.Resolution.Fitted;
import coref.inference.stage.Tally;
import coref.model.Hashes;
import coref.model.Mention;
import coref.model.Model;
import java.util.Map;
import java.util.TreeMap;

/**
 * Notices a kind of source that the model was not fitted to, or only to the beginning of. Such a
 * source may be far too small to show in the growth of the corpus.
 */
final class SourceGrowth {
  private static final String ARRIVED = "arrived of kind ";

  /** One new mention in so many is classified. */
  private static final int ONE_IN = 8;

  /** A smaller source would not be found in the sample, and is no reason to rescore the rest. */
  private static final double MIN_SHARE = 1e-3;

  private static final long MIN_MENTIONS = 250;

  private SourceGrowth() {}

  /** Tallies a new mention. */
  static void count(long handle, Mention mention, Model model, Tally tally) {
    if (Hashes.of(handle, ONE_IN) % ONE_IN == 0) {
      int kind = model.kindOf(mention);
      if (kind != Model.MAIN_SOURCE) {
        tally.add(ARRIVED + kind, ONE_IN);
      }
    }
  }

  /** The mentions of each {@linkplain Model#kindOf kind} so far, and those of the tally. */
  static Map<Integer, Long> add(Map<Integer, Long> arrived, Tally tally) {
    Map<Integer, Long> all = new TreeMap<>(arrived);
    tally
        .sums()
        .forEach(
            (name, count) -> {
              if (name.startsWith(ARRIVED)) {
                all.merge(Integer.valueOf(name.substring(ARRIVED.length())), count, Long::sum);
              }
            });
    return all;
  }

  /**
   * Whether notably many mentions are of no source that the model knows. Any source has a few that
   * are laid out as none in its sample was, so the bar rises with what has come since the fit.
   */
  static boolean hasUnfamiliar(Fitted fitted, long mentions) {
    long since = mentions - fitted.corpusSize();
    return isNotable(fitted.arrived().getOrDefault(Model.UNFAMILIAR, 0L), mentions + since);
  }

  /** Whether a notable source, other than the main one, has at least doubled since the fit. */
  static boolean hasDoubled(Fitted fitted, Models models, long mentions) {
    return fitted.arrived().entrySet().stream()
        .filter(kind -> kind.getKey() != Model.UNFAMILIAR && isNotable(kind.getValue(), mentions))
        .anyMatch(kind -> kind.getValue() >= models.load(fitted.address()).fittedOf(kind.getKey()));
  }

  private static boolean isNotable(long arrived, long mentions) {
    return arrived >= Math.max(MIN_MENTIONS, MIN_SHARE * mentions);
  }
}
