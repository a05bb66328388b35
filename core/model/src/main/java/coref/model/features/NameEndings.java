package coref.model.features;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The grammatical endings that a corpus's prose gives to names, as in "Nowaka" and "Nowakiem". */
public record NameEndings(Set<String> endings) {
  public static final NameEndings NONE = new NameEndings(Set.of());

  /** In letters. */
  public static final int MAX_LENGTH = 3;

  private static final int MIN_STEM = 3;

  /**
   * These endings, and the beginning of each that ends in another. With "a" and "na" but no "n",
   * "Exxona" would lose a letter that "Exxon" keeps.
   */
  public static NameEndings of(Set<String> found) {
    Set<String> endings = new HashSet<>(found);
    for (boolean grew = true; grew; ) {
      grew = false;
      for (String ending : List.copyOf(endings)) {
        for (int at = 1; at < ending.length(); at++) {
          grew |= endings.contains(ending.substring(at)) && endings.add(ending.substring(0, at));
        }
      }
    }
    return new NameEndings(Set.copyOf(endings));
  }

  /** The name with the stem of each word. */
  ParsedName strip(ParsedName name) {
    if (endings.isEmpty()) {
      return name;
    }
    List<String> stems = name.words().stream().map(this::stem).toList();
    return new ParsedName(stems, name.qualifier(), name.gender(), name.shape(), name.characters());
  }

  /** It strips again and again, since a word's plain form may itself end like a case. */
  private String stem(String word) {
    int end = word.length();
    for (int shorter; (shorter = startOfEnding(word, end)) < end; ) {
      end = shorter;
    }
    return word.substring(0, end);
  }

  /** Of the longest ending that stops at {@code end}; or {@code end} if there is none. */
  private int startOfEnding(String word, int end) {
    for (int at = Math.max(MIN_STEM, end - MAX_LENGTH); at < end; at++) {
      if (endings.contains(word.substring(at, end))) {
        return at;
      }
    }
    return end;
  }
}
