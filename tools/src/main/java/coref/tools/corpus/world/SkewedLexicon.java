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

  WordSpellings draw(SeededRandom dice) {
    return dice.chance(coinedShare) ? coin(dice) : dice.favoured(common);
  }

  /** A coined word in its usual spelling only, which costs much less. */
  String coinUsual(SeededRandom dice) {
    StringBuilder word = new StringBuilder();
    for (List<WordSpellings> choices : parts) {
      word.append(dice.favoured(choices).usual());
    }
    return word.toString();
  }

  private WordSpellings coin(SeededRandom dice) {
    WordSpellings word = dice.favoured(parts.get(0));
    for (int i = 1; i < parts.size(); i++) {
      word = word.plus("", dice.favoured(parts.get(i)));
    }
    return word;
  }
}
