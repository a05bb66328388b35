package coref.model.comparison;

import coref.model.features.Nicknames;
import coref.model.text.Numerals;
import coref.model.text.WordList;
import coref.model.text.WordNormalizer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Knows words that look alike and yet are no typos of each other, such as Paul and Paula, or Import
 * and Export. The fit learns that only of given names, and only from a large corpus. See
 * journal/words-that-look-alike.md.
 */
public final class DistinctWords {
  /** What turns a man's name into a woman's, in place of a last o if it has one. */
  private static final Set<String> FEMININE_ENDINGS =
      Set.of("a", "ia", "ina", "ine", "ette", "etta", "ka");

  /** A shorter word is found inside others by chance. */
  private static final int MIN_PART = 4;

  /** From each form of a word to its first. */
  private static final Map<String, String> MEN = new HashMap<>();

  private static final Map<String, String> GIVEN_NAMES = new HashMap<>();
  private static final Map<String, String> CONTRASTING = new HashMap<>();

  static {
    for (List<String> line : WordList.lines("given-names.txt")) {
      addForms(line.subList(1, line.size()), line.get(0).equals("m") ? MEN : GIVEN_NAMES);
    }
    GIVEN_NAMES.putAll(MEN);
    WordList.lines("contrasting-words.txt").forEach(line -> addForms(line, CONTRASTING));
  }

  private DistinctWords() {}

  private static void addForms(List<String> words, Map<String, String> firstForms) {
    for (String word : words) {
      String[] forms = word.split("/", -1);
      for (String form : forms) {
        firstForms.put(form, forms[0]);
      }
    }
  }

  /** Whether they are two usual given names, or a man's and the woman's that is made of it. */
  public static boolean areGivenNames(String one, String other) {
    return (differIn(GIVEN_NAMES, one, other) || isFeminine(one, other) || isFeminine(other, one))
        && !Nicknames.related(one, other);
  }

  /** Whether it is a usual given name or a nickname. */
  static boolean isGivenName(String word) {
    return GIVEN_NAMES.containsKey(word) || Nicknames.isKnown(word);
  }

  /** Whether it is a usual given name of women alone. */
  static boolean isWomansName(String word) {
    return GIVEN_NAMES.containsKey(word) && !MEN.containsKey(word);
  }

  /** Whether it is a usual given name of men alone. */
  public static boolean isMansName(String word) {
    return MEN.containsKey(word);
  }

  private static boolean isFeminine(String name, String ofMan) {
    int stem = ofMan.length() - (ofMan.endsWith("o") ? 1 : 0);
    return name.regionMatches(0, ofMan, 0, stem)
        && MEN.containsKey(ofMan)
        && !MEN.containsKey(name)
        && FEMININE_ENDINGS.contains(name.substring(stem));
  }

  /** Whether two words of companies' names differ by a number, or by two contrasting words. */
  public static boolean areOfTwoCompanies(String one, String other) {
    if (contrast(one, other) || addsNumber(one, other) || addsNumber(other, one)) {
      return true;
    }
    // "Northeast" and "Northwest", or "Hundertdritte" and "Hundertvierte".
    int most = Math.min(one.length(), other.length()) - MIN_PART;
    for (int same = MIN_PART; same <= most; same++) {
      int mine = one.length() - same;
      int theirs = other.length() - same;
      if ((one.regionMatches(0, other, 0, same)
              && contrast(one.substring(same), other.substring(same)))
          || (one.regionMatches(mine, other, theirs, same)
              && contrast(one.substring(0, mine), other.substring(0, theirs)))) {
        return true;
      }
    }
    return false;
  }

  private static boolean contrast(String one, String other) {
    return differIn(CONTRASTING, one, other) || Numerals.areDifferent(one, other);
  }

  /** As "SPV2" does to "SPV". */
  private static boolean addsNumber(String word, String stem) {
    return word.length() > stem.length()
        && WordNormalizer.isDigit(word.charAt(stem.length()))
        && word.startsWith(stem);
  }

  private static boolean differIn(Map<String, String> firstForms, String one, String other) {
    String first = firstForms.get(one);
    return first != null && !first.equals(firstForms.getOrDefault(other, first));
  }
}
