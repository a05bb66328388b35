package coref.model.comparison;

import java.util.Arrays;

/**
 * How the pairs of words compare that one thread met last, in a direct-mapped cache. The forms of a
 * name have the same few words, and so have strangers' names. An entry holds both words exactly, as
 * their {@linkplain #code codes}, so no score depends on what the cache holds.
 */
final class WordPairCache {
  /** The code of a word that has a digit or too many letters. */
  static final long NO_CODE = 0;

  private static final int LETTER_BITS = 5;
  private static final int MAX_LETTERS = 12;

  /** What is left of a long beside a code. */
  private static final int SPARE_BITS = Long.SIZE - LETTER_BITS * MAX_LETTERS;

  private static final int SPARE = (1 << SPARE_BITS) - 1;
  private static final int INDEX_BITS = 13;
  private static final ComparisonLevel[] LEVELS =
      Arrays.copyOf(ComparisonLevel.values(), SPARE + 1);
  private static final ThreadLocal<WordPairCache> OF_THREAD =
      ThreadLocal.withInitial(WordPairCache::new);

  /** In twos: a code above its vocabulary's number, and the other code above their level. */
  private final long[] entries = new long[2 << INDEX_BITS];

  private final NameVocabulary[] vocabularies = new NameVocabulary[SPARE + 1];

  private WordPairCache() {}

  static WordPairCache get() {
    return OF_THREAD.get();
  }

  /** Five bits for each letter. */
  static long code(String word) {
    long code = 0;
    int digits = 0;
    for (int i = 0; i < word.length(); i++) {
      int letter = word.charAt(i) - ('a' - 1);
      digits |= letter;
      code = code << LETTER_BITS | letter;
    }
    return digits < 0 || word.length() > MAX_LETTERS ? NO_CODE : code;
  }

  /** The same as {@link WordComparison#inNames}, for two words that may resemble each other. */
  ComparisonLevel compare(
      String word, long code, String other, long otherCode, NameVocabulary vocabulary) {
    if (code == NO_CODE || otherCode == NO_CODE) {
      return WordComparison.inNames(word, other, true, vocabulary);
    }
    long first = code << SPARE_BITS | numberOf(vocabulary);
    long mixed = (first * 0x9E3779B97F4A7C15L + otherCode) * 0xC2B2AE3D27D4EB4FL;
    int at = 2 * (int) (mixed >>> (Long.SIZE - INDEX_BITS));
    if (entries[at] != first || entries[at + 1] >>> SPARE_BITS != otherCode) {
      ComparisonLevel level = WordComparison.inNames(word, other, true, vocabulary);
      entries[at] = first;
      entries[at + 1] = otherCode << SPARE_BITS | (level == null ? SPARE : level.ordinal());
    }
    return LEVELS[(int) entries[at + 1] & SPARE];
  }

  /** Forgets all pairs when the numbers run out. */
  @SuppressWarnings("ReferenceEquality") // Comparing two vocabularies would take far longer.
  private int numberOf(NameVocabulary vocabulary) {
    for (int number = 0; number < vocabularies.length; number++) {
      if (vocabularies[number] == null) {
        vocabularies[number] = vocabulary;
      }
      if (vocabularies[number] == vocabulary) {
        return number;
      }
    }
    Arrays.fill(entries, 0);
    Arrays.fill(vocabularies, null);
    return numberOf(vocabulary);
  }
}
