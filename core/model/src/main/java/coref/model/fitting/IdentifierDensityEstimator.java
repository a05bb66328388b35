package coref.model.fitting;

import coref.model.comparison.IdfKeys;
import coref.model.comparison.IdfTable;
import coref.model.features.IdentifierParser;
import coref.model.text.IdentifierScope;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/**
 * Measures how dense each series of identifiers is. Where numbers are issued in order, one that is
 * a typo away belongs to another real entity, and often to one of the same place and age.
 *
 * <p>A sparse sample of a very large register hardly ever holds two neighbours. But the gaps
 * between its sorted identifiers are the true gaps divided by the sampling rate, so the estimate
 * holds at any size.
 */
final class IdentifierDensityEstimator {
  /**
   * A gap spans this many identifiers, so that one entity's typos are not taken for a dense series.
   */
  private static final int SPAN = 6;

  /** How many texts are one typo from an identifier, for each of its characters. */
  private static final int EDITS_PER_CHARACTER = 10;

  private static final int LISTED = 8;

  private static final class Mean {
    double sum;
    int count;

    void add(double value) {
      sum += value;
      count++;
    }
  }

  private IdentifierDensityEstimator() {}

  /** Lists, for each series and for all, how many others are a typo from one of its identifiers. */
  static void list(List<SampledMention> sample, PopulationEstimate population, IdfTable idfTable) {
    TreeSet<String> distinct =
        new TreeSet<>(Comparator.comparingInt(String::length).thenComparing(code -> code));
    int given = 0;
    for (SampledMention observation : sample) {
      String identifier = observation.features().identifier();
      if (observation.uniform() && identifier != null) {
        for (String code : identifier.split(";", -1)) {
          distinct.add(IdentifierScope.strip(code));
        }
        given++;
      }
    }
    double coded = given / (1.0 + sample.stream().filter(SampledMention::uniform).count());
    double thinness =
        Math.max(
            1,
            Math.min(1 / population.samplingRate(), coded * population.entities() / (given + 1)));
    distinct.removeIf(IdentifierParser::isMasked);
    List<String> codes = new ArrayList<>(distinct);
    Map<Long, Mean> crowds = new HashMap<>();
    for (int i = 0; i + SPAN < codes.size(); i++) {
      String code = codes.get(i);
      double taken = Math.min(1, thinness * SPAN / gap(code, codes.get(i + SPAN)));
      double neighbours =
          Math.min(IdfKeys.DENSE_SERIES, taken * EDITS_PER_CHARACTER * code.length());
      crowds.computeIfAbsent(IdfKeys.series(code), series -> new Mean()).add(neighbours);
      crowds.computeIfAbsent(IdfKeys.ANY_SERIES, series -> new Mean()).add(neighbours);
    }
    crowds.forEach(
        (series, crowd) -> {
          if (crowd.count >= LISTED) {
            idfTable.put(series, crowd.sum / crowd.count);
          }
        });
  }

  /** How many identifiers could lie from one to a later one. */
  private static double gap(String from, String to) {
    if (from.length() != to.length()) {
      return Double.MAX_VALUE;
    }
    double gap = 0;
    for (int i = 0; i < from.length(); i++) {
      int radix = from.charAt(i) <= '9' && to.charAt(i) <= '9' ? 10 : 26;
      gap = gap * radix + (Character.digit(to.charAt(i), 36) - Character.digit(from.charAt(i), 36));
    }
    return Math.max(1, Math.abs(gap));
  }
}
