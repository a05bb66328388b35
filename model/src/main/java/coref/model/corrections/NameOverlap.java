package coref.model.corrections;

import coref.model.features.NameWords;
import coref.model.features.Nicknames;
import coref.model.features.ParsedName;
import coref.model.text.EditDistance;
import coref.model.text.Romanization;
import coref.model.text.WordNormalizer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** How much two names have in common, without regard to how rare their words are. Ascending. */
enum NameOverlap {
  NONE,
  /** As relatives have, or companies of one trade. */
  LATER_WORD,
  /** It may be a title, a legal form, or a family name that is written first. */
  COMMON_FIRST_WORD,
  /** As after a marriage. */
  FIRST_WORD,
  /** They differ only in spelling, in order, or by words that one of them leaves out. */
  WHOLE;

  private static final int MIN_LENGTH_FOR_TYPO = 3;
  private static final int MIN_LENGTH_FOR_TWO_TYPOS = 7;
  private static final Pattern SYLLABLE = Pattern.compile(".{1,4}(ng)?");

  static NameOverlap of(ParsedName one, ParsedName other, boolean person) {
    List<String> a = one.words();
    List<String> b = other.words();
    if (String.join("", a).equals(String.join("", b))) {
      return WHOLE;
    }
    if (a.stream().noneMatch(x -> x.length() > 1 && b.stream().anyMatch(y -> areAlike(x, y)))) {
      return NONE;
    }
    // Most Chinese and Korean syllables are within one typo of many others.
    if (person && Collections.disjoint(a, b) && isSyllabic(a) && isSyllabic(b)) {
      return NONE;
    }
    boolean first = areAlike(a.get(0), b.get(0));
    if (covers(a, b)
        || covers(b, a)
        || (person && first && areAlike(one.surname(true), other.surname(true)))) {
      return WHOLE;
    }
    if (!first) {
      return LATER_WORD;
    }
    boolean oneWordChanged = Math.min(wordsMissingFrom(a, b), wordsMissingFrom(b, a)) <= 1;
    return oneWordChanged && !(person && NameWords.isLeadingFamilyName(a.get(0)))
        ? FIRST_WORD
        : COMMON_FIRST_WORD;
  }

  /**
   * For two people's names in Chinese or Korean script. Any other character may be another name, so
   * even one that sounds alike, as "min" and "ming" do, is no agreement.
   */
  static NameOverlap ofSyllables(ParsedName one, ParsedName other) {
    List<String> a = one.words();
    List<String> b = other.words();
    String x = String.join("", a);
    String y = String.join("", b);
    if (x.equals(y) || Set.copyOf(a).equals(Set.copyOf(b))) {
      return WHOLE;
    }
    boolean addsOneLetter = x.length() != y.length() && EditDistance.between(x, y, 1) == 1;
    if (addsOneLetter && one.surname(true).equals(other.surname(true))) {
      return FIRST_WORD;
    }
    return Collections.disjoint(a, b) ? NONE : COMMON_FIRST_WORD;
  }

  private static boolean isSyllabic(List<String> name) {
    return name.stream().allMatch(SYLLABLE.asMatchPredicate());
  }

  private static long wordsMissingFrom(List<String> name, List<String> words) {
    return words.stream().filter(word -> name.stream().noneMatch(it -> areAlike(word, it))).count();
  }

  /** Whether each word of the part has a word of its own in the name. */
  private static boolean covers(List<String> name, List<String> part) {
    List<String> unpaired = new ArrayList<>(name);
    for (String word : part) {
      Optional<String> match =
          unpaired.stream()
              .filter(it -> areAlike(word, it))
              .findFirst()
              .or(() -> unpaired.stream().filter(it -> isInitial(word, it)).findFirst());
      if (match.isEmpty()) {
        return false;
      }
      unpaired.remove(match.get());
    }
    return true;
  }

  private static boolean isInitial(String a, String b) {
    return Math.min(a.length(), b.length()) == 1
        && a.charAt(0) == b.charAt(0)
        && !WordNormalizer.isDigit(a.charAt(0));
  }

  private static boolean areAlike(String a, String b) {
    if (a.equals(b) || (WordNormalizer.hasDigit(a) && WordNormalizer.hasDigit(b))) {
      return a.equals(b);
    }
    int length = Math.min(a.length(), b.length());
    int typos = length >= MIN_LENGTH_FOR_TWO_TYPOS ? 2 : length >= MIN_LENGTH_FOR_TYPO ? 1 : 0;
    return EditDistance.between(a, b, typos) <= typos
        || Nicknames.related(a, b)
        || Romanization.fold(a).equals(Romanization.fold(b));
  }
}
