package coref.model.fitting;

import coref.model.Mention;
import coref.model.factors.Marks;
import coref.model.features.Name;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * Finds the sources among a sample's mentions of one type: a mixture of {@link SourceProfile}s,
 * grown by one at a time and fitted by hard EM.
 *
 * <p>Layouts alone would also divide one register into filings with and without an address, and two
 * lists of the same people into two. Those are better fitted together, since their entities reach
 * across. So a new source must also keep to its own names.
 */
public final class SourceFit {
  /** Each source costs a sample, a fit and its bytes in the model. */
  public static final int MAX_SOURCES = 8;

  private static final int SEEDS = 8;
  private static final int ITERATIONS = 4;

  /** A source shares names with the rest at most this often, where 1 is a random part's rate. */
  private static final double MAX_MIXING = 0.3;

  /** By so many mentions it must stay below that, or it could be chance. */
  private static final double MIN_SEPARATION = 3;

  /** How many mentions have each layout. */
  private final Map<Long, Integer> layouts = new TreeMap<>();

  /** For each name of several mentions, their layouts. */
  private final List<List<Long>> namesakes;

  private SourceFit(List<Mention> sample, ToLongFunction<Mention> layoutOf) {
    Map<Long, List<Long>> byName = new LinkedHashMap<>();
    for (Mention mention : sample) {
      long layout = layoutOf.applyAsLong(mention);
      long name = Marks.wholeName(Name.of(mention).words(), mention.type() == Mention.Type.PERSON);
      layouts.merge(layout, 1, Integer::sum);
      byName.computeIfAbsent(name, absent -> new ArrayList<>(1)).add(layout);
    }
    namesakes = byName.values().stream().filter(group -> group.size() > 1).toList();
  }

  /** At least one, the largest first. */
  public static List<SourceProfile> profiles(
      List<Mention> sample, ToLongFunction<Mention> layoutOf) {
    SourceFit fit = new SourceFit(sample, layoutOf);
    List<SourceProfile> profiles = List.of(SourceProfile.of(fit.layouts));
    List<SourceProfile> more;
    while (profiles.size() < MAX_SOURCES && (more = fit.withAnother(profiles)) != null) {
      profiles = more;
    }
    return profiles.stream()
        .filter(profile -> profile.mentions() > 0 || sample.isEmpty())
        .sorted(Comparator.comparingLong(profile -> -profile.mentions()))
        .toList();
  }

  /**
   * The best mixture of one more source, or null if none is separate enough. It must explain the
   * layouts better by a nat for each of its mentions, which a split by one optional key does not.
   */
  private List<SourceProfile> withAnother(List<SourceProfile> known) {
    List<SourceProfile> best = null;
    double before = logLikelihood(known);
    double most = MIN_SEPARATION;
    for (long seed : worstExplained(known)) {
      List<SourceProfile> profiles = new ArrayList<>(known);
      int parent = SourceProfile.likeliest(known, seed);
      profiles.add(known.get(parent).near(seed, layouts.get(seed)));
      for (int i = 0; i < ITERATIONS; i++) {
        profiles = reestimate(profiles);
        double separation = separation(profiles, parent, known.size());
        long smaller =
            Math.min(profiles.get(parent).mentions(), profiles.get(known.size()).mentions());
        if (separation > most && logLikelihood(profiles) - before > smaller) {
          most = separation;
          best = profiles;
        }
      }
    }
    return best;
  }

  private double logLikelihood(List<SourceProfile> profiles) {
    double sum = 0;
    for (Map.Entry<Long, Integer> layout : layouts.entrySet()) {
      sum += layout.getValue() * logExpected(profiles, layout.getKey());
    }
    return sum;
  }

  private static double logExpected(List<SourceProfile> profiles, long layout) {
    return profiles.get(SourceProfile.likeliest(profiles, layout)).logExpected(layout);
  }

  /** The layouts that are most in excess of what the known sources predict. */
  private List<Long> worstExplained(List<SourceProfile> known) {
    Map<Long, Double> excess = new TreeMap<>();
    layouts.forEach(
        (layout, count) ->
            excess.put(layout, count * (StrictMath.log(count) - logExpected(known, layout))));
    return excess.keySet().stream()
        .sorted(Comparator.comparingDouble(layout -> -excess.get(layout)))
        .limit(SEEDS)
        .toList();
  }

  private List<SourceProfile> reestimate(List<SourceProfile> profiles) {
    List<Map<Long, Integer>> assigned = new ArrayList<>();
    profiles.forEach(profile -> assigned.add(new LinkedHashMap<>()));
    layouts.forEach(
        (layout, count) ->
            assigned.get(SourceProfile.likeliest(profiles, layout)).put(layout, count));
    return assigned.stream().map(SourceProfile::of).toList();
  }

  /**
   * Of the mentions of two sources, each takes a random other of its name. Returns by how many the
   * crossings stay below {@link #MAX_MIXING} of what they would be between random parts.
   */
  private double separation(List<SourceProfile> profiles, int one, int other) {
    double linked = 0;
    double crossings = 0;
    for (List<Long> name : namesakes) {
      double[] counts = new double[profiles.size()];
      name.forEach(layout -> counts[SourceProfile.likeliest(profiles, layout)]++);
      double both = counts[one] + counts[other];
      if (both > 1) {
        linked += both;
        crossings += 2 * counts[one] * counts[other] / (both - 1);
      }
    }
    double ones = (double) profiles.get(one).mentions();
    double share = ones / (ones + profiles.get(other).mentions());
    return MAX_MIXING * 2 * share * (1 - share) * linked - crossings;
  }
}
