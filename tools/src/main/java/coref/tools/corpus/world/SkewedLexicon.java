package coref.tools.corpus.world;

import java.util.Arrays;
import java.util.List;

/**
 * Words with a heavy tail: a short list of real, common ones, and tens of thousands of rare ones
 * that are coined from parts.
 */
record SkewedLexicon(List<Word> common, double coinedShare, List<List<Word>> parts) {

  /** Reads lists that are separated by semicolons. */
  static List<List<Word>> lists(String text) {
    return Arrays.stream(text.split(";")).map(Word::list).toList();
  }

  Word draw(Dice dice) {
    return dice.chance(coinedShare) ? coin(dice) : dice.favoured(common);
  }

  /** A coined word in its usual spelling only, which costs much less. */
  String coinUsual(Dice dice) {
    StringBuilder word = new StringBuilder();
    for (List<Word> choices : parts) {
      word.append(dice.favoured(choices).usual());
    }
    return word.toString();
  }

  private Word coin(Dice dice) {
    Word word = dice.favoured(parts.get(0));
    for (int i = 1; i < parts.size(); i++) {
      word = word.plus("", dice.favoured(parts.get(i)));
    }
    return word;
  }
}
