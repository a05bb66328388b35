package coref.model.reading;

import coref.model.features.NameEndings;
import coref.model.features.ParsedName;
import coref.model.mentions.Mention;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Learns the {@link NameEndings} from words of one document's names that differ only in them. */
final class NameEndingEstimator {
  /** In letters: words that begin alike for so long may be forms of one. */
  private static final int SHARED_BEGINNING = 4;

  /** More words of one beginning in one document are no cases of one name. */
  private static final int MAX_FORMS = 16;

  // An ending has to occur with so many stems, and with this share of all words.
  private static final int MIN_STEMS = 8;
  private static final double MIN_SHARE = 0.002;

  /** Typos, and the feminine forms of relatives' names, touch fewer words than grammar does. */
  private static final double MIN_SHARE_OF_ALL = 0.05;

  /** By document and beginning. */
  private final Map<List<String>, Set<String>> forms = new HashMap<>();

  private final Set<String> words = new HashSet<>();
  private long sampled;

  private NameEndingEstimator() {}

  /** Takes a uniform sample of so many mentions. */
  static NameEndings estimate(Stream<Mention> sample, long corpusSize) {
    NameEndingEstimator estimator = new NameEndingEstimator();
    sample.forEach(estimator::add);
    return estimator.endings(corpusSize);
  }

  private void add(Mention mention) {
    sampled++;
    for (String word : ParsedName.of(mention).words()) {
      if (mention.hasFiling()
          && word.length() >= SHARED_BEGINNING
          && word.chars().noneMatch(Character::isDigit)) {
        words.add(word);
        List<String> block = List.of(mention.doc(), word.substring(0, SHARED_BEGINNING));
        forms.computeIfAbsent(block, absent -> new HashSet<>()).add(word);
      }
    }
  }

  private NameEndings endings(long corpusSize) {
    Map<String, Set<String>> stems = new HashMap<>();
    forms.values().stream()
        .filter(alike -> alike.size() <= MAX_FORMS)
        .forEach(alike -> addStems(alike, stems));
    // A sampled word shows its other form only if that was sampled too.
    double seen = words.size() * Math.min(1, (double) sampled / Math.max(1, corpusSize));
    stems.values().removeIf(own -> own.size() < Math.max(MIN_STEMS, MIN_SHARE * seen));
    int touched = stems.values().stream().mapToInt(Set::size).sum();
    return touched < MIN_SHARE_OF_ALL * seen ? NameEndings.NONE : NameEndings.of(stems.keySet());
  }

  private static void addStems(Set<String> alike, Map<String, Set<String>> stemsByEnding) {
    for (String word : alike) {
      for (String other : alike) {
        int stem = Arrays.mismatch(word.toCharArray(), other.toCharArray());
        int longer = Math.max(word.length(), other.length());
        if (stem > 0 && stem < word.length() && longer - stem <= NameEndings.MAX_LENGTH) {
          stemsByEnding
              .computeIfAbsent(word.substring(stem), absent -> new HashSet<>())
              .add(word.substring(0, stem));
        }
      }
    }
  }
}
