package coref.model.factors;

import coref.model.features.Nicknames;
import coref.model.features.Typos;
import coref.model.features.Words;

/** Tells how two different words of names may be one. */
final class Likeness {
  private Likeness() {}

  /** Null if they are unlike. */
  static Relation of(String word, String leaderWord, boolean person) {
    boolean adds = word.length() > leaderWord.length();
    String shorter = adds ? leaderWord : word;
    String longer = adds ? word : leaderWord;
    if (!person && Words.hasDigit(shorter) && Words.hasDigit(longer)) {
      return null;
    }
    boolean initial = shorter.length() == 1;
    if (longer.startsWith(shorter) && (initial ? person : longer.length() - shorter.length() > 1)) {
      return adds ? Relation.REFINEMENT : Relation.PART;
    }
    if (person && Nicknames.related(word, leaderWord)) {
      return Relation.PART;
    }
    if (person && initial && Nicknames.mayBeginWith(longer, shorter.charAt(0))) {
      return Relation.VARIANT;
    }
    return misspelling(shorter, longer, person);
  }

  private static Relation misspelling(String shorter, String longer, boolean person) {
    boolean soundAlike = longer.length() > 4 && Words.sound(shorter) == Words.sound(longer);
    int most = longer.length() < 3 ? 0 : longer.length() < 6 ? 1 : 2;
    int slips = Typos.between(shorter, longer, most);
    // The ending is what tells Daniela from Daniel and Maria from Mario.
    if (soundAlike && ending(shorter) == ending(longer) && (slips == 1 || longer.length() > 5)) {
      return Relation.SPELLING;
    }
    if (slips <= most) {
      return slips == 1 ? Relation.TYPO : Relation.TYPOS;
    }
    if (!person && isContraction(shorter, longer)) {
      return Relation.SPELLING;
    }
    boolean sameStem = longer.regionMatches(0, shorter, 0, Math.max(4, shorter.length() - 2));
    return shorter.length() > 3 && (sameStem || soundAlike) ? Relation.TYPOS : null;
  }

  /** Whether it keeps the first and last letters and some between, as "secs" of "secretaries". */
  private static boolean isContraction(String shorter, String longer) {
    if (shorter.length() < 3
        || 3 * shorter.length() > 2 * longer.length()
        || shorter.charAt(0) != longer.charAt(0)
        || ending(shorter) != ending(longer)) {
      return false;
    }
    int at = 0;
    for (int i = 1; i < shorter.length() && at >= 0; i++) {
      at = longer.indexOf(shorter.charAt(i), at + 1);
    }
    return at >= 0;
  }

  private static char ending(String word) {
    char last = word.charAt(word.length() - 1);
    return last == 'y' ? 'i' : last;
  }
}
