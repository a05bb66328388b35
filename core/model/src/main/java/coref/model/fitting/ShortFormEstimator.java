package coref.model.fitting;

import coref.model.comparison.IdfKeys;
import coref.model.comparison.IdfTable;
import coref.model.factors.ValueWeighting;
import coref.model.factors.Weights;
import coref.model.features.Features;
import coref.model.features.ParsedName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongToDoubleFunction;

/**
 * Learns what a name of one word means in prose, from the fuller names that have the word. It may
 * be short for one of them, as "Kodak" is, or for any, as "Bank" is, or be a name of its own, as
 * "Senate" is. No partition can tell: a search cuts a frequent name into pieces by subject, and the
 * next estimate takes those for its bearers.
 *
 * <p>It compares counts of mentions, and not their documents, which a sparse sample tears apart.
 */
final class ShortFormEstimator {
  /** A word that stands for fewer equally frequent names than this mostly means one of them. */
  private static final double MANY_NAMES = 2;

  /** A word that stands alone this many times as often as a fuller name occurs needs none. */
  private static final double OWN_NAME_RATIO = 5;

  /** In nats: a full name that is too rare to be listed seldom has a namesake. */
  private static final double UNLISTED_CERTAINTY = 2;

  /** The uses of one word. */
  private static final class Uses {
    int alone;

    /** By {@link IdfKeys#wholeName}. */
    final Map<Long, Integer> fuller = new TreeMap<>();

    /** The most mentions that a fuller name which begins with the word has. */
    int mostBeginning;
  }

  private final Weights weights;
  private final Map<String, Uses> byWord = new HashMap<>();

  private ShortFormEstimator(Weights weights) {
    this.weights = weights;
  }

  /** The whole names and the documents' bonus have to be listed already. */
  static void list(List<SampledMention> sample, Weights weights) {
    if (!weights.namesPartiesAgain()) {
      return;
    }
    ShortFormEstimator estimator = new ShortFormEstimator(weights);
    for (SampledMention observation : sample) {
      Features features = observation.features();
      if (observation.uniform() && features.document() != null) {
        estimator.count(features.name());
      }
    }
    estimator.byWord.forEach(estimator::list);
  }

  private void count(ParsedName name) {
    List<String> words = name.words();
    Uses ofLast = usesOf(words.get(words.size() - 1));
    if (name.isOneBareWord()) {
      ofLast.alone++;
      return;
    }
    long whole = IdfKeys.wholeName(words, weights.person());
    if (weights.person() || words.size() > 1) {
      ofLast.fuller.merge(whole, 1, Integer::sum);
    }
    if (!weights.person()) {
      Uses ofFirst = usesOf(words.get(0));
      int count = ofFirst.fuller.merge(whole, 1, Integer::sum);
      ofFirst.mostBeginning = Math.max(ofFirst.mostBeginning, count);
    }
  }

  private Uses usesOf(String word) {
    return byWord.computeIfAbsent(word, absent -> new Uses());
  }

  private void list(String word, Uses uses) {
    double inFull = uses.fuller.values().stream().mapToInt(Integer::intValue).sum();
    if (uses.alone < FrequencyEstimator.MIN_LISTED_COUNT || inFull == 0) {
      return;
    }
    IdfTable idfTable = weights.idfTable();
    double unique = weights.uniqueIdf();
    double names = inFull * inFull / pairs(uses, name -> 1);
    // At this weight a word joins a bearer with the bonus of its document, and none without.
    double vague = unique - idfTable.get(IdfKeys.SAME_IN_DOCUMENT, 0) / 2;
    if (uses.alone > OWN_NAME_RATIO * inFull && (weights.person() || names < MANY_NAMES)) {
      // It seldom has a fuller name to follow, as "Reagan" and "IBM" show, and so keeps its text.
      if (weights.person()) {
        idfTable.put(IdfKeys.ownName(word), unique);
      }
    } else if (names < MANY_NAMES) {
      double others = inFull * inFull / pairs(uses, this::bearers) - 1;
      double certainty = Math.min(ValueWeighting.MAX_NAME_CERTAINTY, -StrictMath.log(others));
      idfTable.put(IdfKeys.shortForm(word), Math.max(vague, unique + certainty));
    } else if (weights.person() || 2 * uses.alone < inFull) {
      idfTable.put(IdfKeys.shortForm(word), vague);
    } else if (uses.alone > OWN_NAME_RATIO * uses.mostBeginning) {
      idfTable.put(IdfKeys.ownName(word), 0);
    }
  }

  /** The pairs of the fuller names' mentions that are of one party, if each name has so many. */
  private static double pairs(Uses uses, LongToDoubleFunction bearers) {
    double pairs = 0;
    for (Map.Entry<Long, Integer> name : uses.fuller.entrySet()) {
      pairs += (double) name.getValue() * name.getValue() / bearers.applyAsDouble(name.getKey());
    }
    return pairs;
  }

  private double bearers(long name) {
    double idf = weights.idfTable().get(name, weights.uniqueIdf() + UNLISTED_CERTAINTY);
    return 1 + (weights.person() ? StrictMath.exp(weights.uniqueIdf() - idf) : 0);
  }
}
