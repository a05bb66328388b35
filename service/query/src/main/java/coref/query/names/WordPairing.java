package coref.query.names;

import java.util.List;
import java.util.function.BiPredicate;

/** The words of two names, and a bit for each word that has found its partner. */
final class WordPairing {
  private static final int MAX_JOINED = 4;

  /** Words that are run together are hardly longer than the one word that they are compared to. */
  private static final int MAX_EXTRA_LETTERS = 3;

  private final List<List<String>> words;
  private final long[] paired = new long[2];

  WordPairing(List<String> myWords, List<String> theirWords) {
    words = List.of(myWords, theirWords);
  }

  long mine() {
    return paired[0];
  }

  long theirs() {
    return paired[1];
  }

  /** Pairs single words, and returns the number of new pairs. */
  int pairOff(BiPredicate<String, String> alike) {
    int pairs = 0;
    for (int i = 0; i < words.get(0).size(); i++) {
      if ((paired[0] >>> i & 1) == 0 && pair(0, 1L << i, words.get(0).get(i), alike)) {
        pairs++;
      }
    }
    return pairs;
  }

  /**
   * Pairs a few words in a row, run together, with one of the other name. The first word counts as
   * following the last, since the index rotates names.
   */
  int pairOffJoined(BiPredicate<String, String> alike) {
    BiPredicate<String, String> fits =
        (joined, word) ->
            Math.abs(joined.length() - word.length()) <= MAX_EXTRA_LETTERS
                && alike.test(joined, word);
    int pairs = 0;
    for (int side = 0; side < 2; side++) {
      List<String> own = words.get(side);
      for (int from = 0; from < own.size() && hasUnpaired(1 - side); from++) {
        String joined = "";
        long bits = 0;
        for (int count = 0; count < Math.min(MAX_JOINED, own.size()); count++) {
          int at = (from + count) % own.size();
          if ((paired[side] >>> at & 1) == 1) {
            break;
          }
          joined += own.get(at);
          bits |= 1L << at;
          if (count > 0 && pair(side, bits, joined, fits)) {
            pairs++;
            break;
          }
        }
      }
    }
    return pairs;
  }

  private boolean hasUnpaired(int side) {
    return Long.bitCount(paired[side]) < words.get(side).size();
  }

  /** Pairs some words of one side with the first free word of the other that is like their text. */
  private boolean pair(int side, long bits, String text, BiPredicate<String, String> alike) {
    List<String> others = words.get(1 - side);
    for (int j = 0; j < others.size(); j++) {
      if ((paired[1 - side] >>> j & 1) == 0 && alike.test(text, others.get(j))) {
        paired[side] |= bits;
        paired[1 - side] |= 1L << j;
        return true;
      }
    }
    return false;
  }
}
