package coref.query.names;

import coref.model.features.NameWords;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Picks the names under a sound that are worth scoring against a sought one. Most are strangers,
 * and have the same few words, so it judges each word once. For one thread.
 */
public final class SoundFilter {
  /** A name with its spaces elsewhere is about as long. */
  private static final int MAX_EXTRA_LETTERS = 6;

  /**
   * A stored word.
   *
   * @param like whether one of the sought words is this one, but for a typo or the romanization
   * @param shared whether one is this very word, or its abbreviation
   */
  private record Word(boolean like, boolean shared, int letters) {}

  private final SearchName name;
  private final boolean underPair;
  private final boolean hasPrefix;
  private final int letters;
  private final Map<String, Word> judged = new HashMap<>();

  public SoundFilter(SearchName name, boolean underPair) {
    this.name = name;
    this.underPair = underPair;
    this.hasPrefix = name.words().stream().anyMatch(NameSound::beginsWithPrefix);
    this.letters = name.words().stream().mapToInt(SoundFilter::lettersOf).sum();
  }

  public boolean mayMatch(SearchName other) {
    List<String> theirWords = other.words();
    boolean mayJoin = !underPair || hasPrefix;
    int like = 0;
    int theirLetters = 0;
    boolean shared = false;
    for (int i = 0; i < theirWords.size(); i++) {
      if (!mayJoin && like + theirWords.size() - i < 2) {
        return false;
      }
      Word word = judge(theirWords.get(i));
      like += word.like ? 1 : 0;
      shared |= word.shared;
      theirLetters += word.letters;
    }
    int words = name.majorWords().size();
    if (like >= Math.min(2, words) || shared) {
      return true;
    }
    // Words may be run together, which under a pair is only that of an Arabic prefix.
    if (underPair) {
      return like > 0 && hasPrefix;
    }
    int extra = Math.abs(theirLetters - letters);
    int theirs = extra > MAX_EXTRA_LETTERS ? words : other.majorWords().size();
    return theirs != words && (extra == 0 || like > 0 || hasPrefix || Math.min(theirs, words) == 1);
  }

  /** Under a pair, only likeness counts. */
  private Word judge(String text) {
    Word word = judged.get(text);
    if (word == null) {
      word =
          new Word(
              name.hasWordLike(text),
              !underPair && !Collections.disjoint(NameWords.synonyms(text), name.words()),
              underPair ? 0 : lettersOf(text));
      judged.put(text, word);
    }
    return word;
  }

  private static int lettersOf(String word) {
    return NameWords.MINOR.contains(word) || NameWords.isParticle(word) ? 0 : word.length();
  }
}
