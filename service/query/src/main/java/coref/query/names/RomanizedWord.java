package coref.query.names;

import coref.model.text.EditDistance;

/**
 * Tells two romanizations of one word from two words that merely have consonants of the same kinds.
 * The model may take either for weak evidence, since it weighs other facts too. A search has only
 * the name, so it asks for like letters as well.
 */
final class RomanizedWord {
  /** In pairs, in the order of use: letters, and another way to write the very same sound. */
  private static final String[] SAME_SOUNDS = {
    "shch", "sh", "tsch", "sh", "sch", "sh", "tch", "sh", "ch", "sh", "dzh", "j", "dj", "j", "zh",
    "j", "kh", "h", "gh", "g", "ph", "f", "th", "t", "dh", "d", "tz", "ts", "x", "ks", "q", "k",
    "ou", "u", "oo", "u", "ee", "i", "y", "i", "w", "v"
  };

  private static final int LETTERS_PER_EDIT = 4;

  private RomanizedWord() {}

  /** Whether about one letter in four differs at most. The first letter counts twice. */
  static boolean areSpelledAlike(String word, String other) {
    String one = respelled(word);
    String two = respelled(other);
    int edits = 1 + (Math.min(one.length(), two.length()) - 1) / LETTERS_PER_EDIT;
    int most = one.charAt(0) == two.charAt(0) ? edits : edits - 1;
    return EditDistance.between(one, two, most) <= most;
  }

  /** With one spelling for each sound, no doubled letter, and no silent "h" at its end. */
  static String respelled(String word) {
    for (int i = 0; i < SAME_SOUNDS.length; i += 2) {
      word = word.replace(SAME_SOUNDS[i], SAME_SOUNDS[i + 1]);
    }
    int end = word.length() - (word.endsWith("ah") || word.endsWith("eh") ? 1 : 0);
    StringBuilder once = new StringBuilder(end);
    for (int i = 0; i < end; i++) {
      if (i == 0 || word.charAt(i) != word.charAt(i - 1)) {
        once.append(word.charAt(i));
      }
    }
    return once.toString();
  }
}
