package coref.tools.corpus.filings;

import coref.tools.corpus.world.SeededRandom;
import java.util.List;

/** The forms of a name in an invented language, whose endings are like those of Polish. */
enum GrammaticalCase {
  NOMINATIVE("", "a"),
  GENITIVE("a", "y"),
  DATIVE("owi", "ie"),
  INSTRUMENTAL("em", "ou");

  private final String afterConsonant;
  private final String inPlaceOfA;

  GrammaticalCase(String afterConsonant, String inPlaceOfA) {
    this.afterConsonant = afterConsonant;
    this.inPlaceOfA = inPlaceOfA;
  }

  static GrammaticalCase draw(SeededRandom random) {
    return random.chance(0.33) ? NOMINATIVE : random.pick(List.of(values()));
  }

  /** A word that ends in another vowel, or in a full stop, stays as it is. */
  String inflect(String word) {
    if (word.endsWith("a")) {
      return word.substring(0, word.length() - 1) + inPlaceOfA;
    }
    return word.matches(".*[a-z&&[^eiouy]]") ? word + afterConsonant : word;
  }
}
