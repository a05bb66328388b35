package coref.tools.corpus.world;

import java.util.Arrays;
import java.util.List;

/**
 * Words with a heavy tail: a short list of real, common ones, and tens of thousands of rare ones
 * that are coined from parts.
 */
record SkewedLexicon(
    List<WordSpellings> common, double coinedShare, List<List<WordSpellings>> parts) {

  /** Reads lists that are separated by semicolons. */
  static List<List<WordSpellings>> lists(String text) {
    return Arrays.stream(text.split(";")).map(WordSpellings::list).toList();
  }

  WordSpellings draw(SeededRandom random) {
    return random.chance(coinedShare) ? coin(random) : random.pickSkewed(common);
  }

  /** A coined word in its usual spelling only, which costs much less. */
  String coinUsual(SeededRandom random) {
    StringBuilder word = new StringBuilder();
    for (List<WordSpellings> choices : parts) {
      word.append(random.pickSkewed(choices).usual());
    }
    return word.toString();
  }

  private WordSpellings coin(SeededRandom random) {
    WordSpellings word = random.pickSkewed(parts.get(0));
    for (int i = 1; i < parts.size(); i++) {
      word = word.plus("", random.pickSkewed(parts.get(i)));
    }
    return word;
  }
}
