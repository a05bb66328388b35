package coref.model.comparison;

import coref.model.features.Nicknames;
import coref.model.text.EditDistance;
import coref.model.text.Romanization;
import coref.model.text.WordNormalizer;

/** Tells how two different words of names may be one. */
public final class WordComparison {
  private WordComparison() {}

  /**
   * Null if the two are unlike. What the corpus says of them overrules their letters.
   *
   * @param mayResemble false if their letters rule out a typo, a short form and a nickname
   */
  static ComparisonLevel inNames(
      String word, String other, boolean mayResemble, NameVocabulary vocabulary) {
    boolean person = vocabulary.person();
    ComparisonLevel byLetters = mayResemble ? compare(word, other, person) : null;
    byLetters = byLetters == null ? withoutArticle(word, other) : byLetters;
    if (!person) {
      return byLetters == null || DistinctWords.areOfTwoCompanies(word, other) ? null : byLetters;
    }
    if (word.length() == 1 || other.length() == 1) {
      return byLetters;
    }
    if (byLetters != null && vocabulary.areOfTwoPersons(word, other)) {
      return null;
    }
    if (vocabulary.areAliases(word, other)) {
      return byLetters == null || byLetters.isNoise() ? ComparisonLevel.SPELLING : byLetters;
    }
    if (byLetters == null) {
      return mayBeDiminutive(word, other) ? ComparisonLevel.LOOKALIKE : null;
    }
    boolean distinct =
        byLetters.isNoise()
            ? vocabulary.areDistinct(word, other)
            : vocabulary.isCommon(word.length() < other.length() ? word : other);
    return distinct && !Nicknames.related(word, other) ? ComparisonLevel.LOOKALIKE : byLetters;
  }

  /** By their letters alone. Null if they are unlike. */
  static ComparisonLevel compare(String word, String leaderWord, boolean person) {
    boolean adds = word.length() > leaderWord.length();
    String shorter = adds ? leaderWord : word;
    String longer = adds ? word : leaderWord;
    if (!person && WordNormalizer.hasDigit(shorter) && WordNormalizer.hasDigit(longer)) {
      return null;
    }
    boolean initial = shorter.length() == 1;
    if (longer.startsWith(shorter) && (initial ? person : longer.length() - shorter.length() > 1)) {
      return adds ? ComparisonLevel.REFINEMENT : ComparisonLevel.PART;
    }
    if (person && Nicknames.related(word, leaderWord)) {
      return ComparisonLevel.PART;
    }
    if (person && initial && Nicknames.mayBeginWith(longer, shorter.charAt(0))) {
      return ComparisonLevel.VARIANT;
    }
    if (person && !initial && Romanization.lacksVowels(shorter) && soundAlike(shorter, longer)) {
      return ComparisonLevel.SPELLING;
    }
    ComparisonLevel misspelling = misspelling(shorter, longer, person);
    boolean mayBeRomanized =
        misspelling == null
            && shorter.length() >= (person ? 2 : 5)
            && 2 * longer.length() <= 3 * shorter.length();
    return mayBeRomanized && areRomanizations(shorter, longer)
        ? ComparisonLevel.TYPOS
        : misspelling;
  }

  /** Whether two words of letters may be one name that was put into Latin letters in two ways. */
  public static boolean maySoundAlike(String word, String other) {
    String shorter = word.length() > other.length() ? other : word;
    String longer = word.length() > other.length() ? word : other;
    return shorter.length() > 1
        && ((Romanization.lacksVowels(shorter) && soundAlike(shorter, longer))
            || (2 * longer.length() <= 3 * shorter.length() && areRomanizations(shorter, longer)));
  }

  /** Of two words of which just one has an article joined to it: Alhassan and Hasan. Or null. */
  static ComparisonLevel withoutArticle(String word, String other) {
    String bare = Romanization.withoutArticle(word);
    String otherBare = Romanization.withoutArticle(other);
    if ((bare.length() < word.length()) == (otherBare.length() < other.length())) {
      return null;
    }
    return bare.equals(otherBare)
        ? ComparisonLevel.SPELLING
        : soundAlike(bare, otherBare) ? ComparisonLevel.TYPOS : null;
  }

  /**
   * Whether the shorter is the longer's end, as Emeka of Chukwuemeka, or its beginning with a
   * diminutive's ending, as Gabi of Gabriele. Either may as well be someone else's own name.
   */
  static boolean mayBeDiminutive(String word, String other) {
    String shorter = word.length() < other.length() ? word : other;
    String longer = word.length() < other.length() ? other : word;
    return shorter.length() > 3
        && shorter.length() < longer.length()
        && (longer.endsWith(shorter)
            || (ending(shorter) == 'i'
                && longer.regionMatches(0, shorter, 0, shorter.length() - 1)));
  }

  /** Whether they have the same consonants, and at least two. */
  private static boolean soundAlike(String one, String other) {
    long sound = WordNormalizer.phoneticCode(one);
    return sound > Byte.MAX_VALUE && sound == WordNormalizer.phoneticCode(other);
  }

  /** Whether they are the same once folded, but for one typo in five letters. */
  private static boolean areRomanizations(String word, String other) {
    String one = Romanization.fold(word);
    String two = Romanization.fold(other);
    int most = Math.min(2, Math.min(one.length(), two.length()) / 5);
    return EditDistance.between(one, two, most) <= most;
  }

  private static ComparisonLevel misspelling(String shorter, String longer, boolean person) {
    boolean soundAlike =
        longer.length() > 4
            && WordNormalizer.phoneticCode(shorter) == WordNormalizer.phoneticCode(longer);
    int most = longer.length() < 3 ? 0 : longer.length() < 6 ? 1 : 2;
    int slips = EditDistance.between(shorter, longer, most);
    if (!person && shorter.length() > 5 && longer.startsWith(shorter)) {
      return ComparisonLevel.SPELLING; // A plural, or another language's ending.
    }
    // The ending is what tells Daniela from Daniel and Maria from Mario.
    if (soundAlike && ending(shorter) == ending(longer) && (slips == 1 || longer.length() > 5)) {
      return ComparisonLevel.SPELLING;
    }
    if (slips <= most) {
      return slips == 1 ? ComparisonLevel.TYPO : ComparisonLevel.TYPOS;
    }
    if (!person && isContraction(shorter, longer)) {
      return ComparisonLevel.SPELLING;
    }
    boolean sameStem = longer.regionMatches(0, shorter, 0, Math.max(4, shorter.length() - 2));
    return shorter.length() > 3 && (sameStem || soundAlike) ? ComparisonLevel.TYPOS : null;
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
