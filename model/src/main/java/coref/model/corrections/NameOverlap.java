package coref.model.corrections;

import coref.model.comparison.DistinctWords;
import coref.model.features.NameWords;
import coref.model.features.Nicknames;
import coref.model.features.ParsedName;
import coref.model.features.SyllabicNames;
import coref.model.text.EditDistance;
import coref.model.text.Romanization;
import coref.model.text.Transliteration;
import coref.model.text.WordNormalizer;
import java.lang.Character.UnicodeScript;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;

/** How much two names have in common, without regard to how rare their words are. Ascending. */
enum NameOverlap {
  NONE,
  /** As relatives have, or companies of one trade. */
  LATER_WORD,
  /** A first word that may be a title or a family name, or only a likeness of all the words. */
  WEAK,
  /** As after a marriage. */
  FIRST_WORD,
  /** They differ by a typo, another romanization, or words that one of them leaves out. */
  NEAR,
  /** They differ at most in order, by nicknames or by initials. */
  WHOLE;

  private static final int MIN_LENGTH_FOR_TYPO = 3;
  private static final int MIN_LENGTH_OF_LONG_WORD = 5;
  private static final int MIN_LENGTH_FOR_TWO_TYPOS = 7;
  private static final Pattern SYLLABLE = Pattern.compile(".{1,4}(ng)?");

  static NameOverlap of(ParsedName one, ParsedName other, boolean person) {
    List<String> a = one.words();
    List<String> b = other.words();
    if (String.join("", a).equals(String.join("", b))) {
      return WHOLE;
    }
    if (!anyPair(a, b, NameOverlap::areAlike)) {
      return NONE;
    }
    // Most Chinese and Korean syllables are within one typo of many others.
    if (person && Collections.disjoint(a, b) && isSyllabic(a) && isSyllabic(b)) {
      return NONE;
    }
    if (areNear(a, b, person, NameOverlap::areSame)) {
      return a.size() == b.size() && covers(a, b, NameOverlap::areSame) ? WHOLE : NEAR;
    }
    boolean sharesWord = anyPair(a, b, (x, y) -> areSame(x, y) || areLongAndAlike(x, y));
    if (person && haveOtherGivenNames(a, b)) {
      return sharesWord ? LATER_WORD : NONE;
    }
    if (areNear(a, b, person, NameOverlap::areAlike)) {
      boolean isOneTypo = EditDistance.between(String.join(" ", a), String.join(" ", b), 1) == 1;
      return (sharesWord || isOneTypo) && (person || !contrast(a, b)) ? NEAR : WEAK;
    }
    if (!areSame(a.get(0), b.get(0))) {
      return areLongAndAlike(a.get(0), b.get(0)) ? WEAK : sharesWord ? LATER_WORD : NONE;
    }
    boolean oneWordChanged = Math.min(wordsMissingFrom(a, b), wordsMissingFrom(b, a)) <= 1;
    return oneWordChanged && !(person && NameWords.isLeadingFamilyName(a.get(0)))
        ? FIRST_WORD
        : WEAK;
  }

  /**
   * For two people's names in Chinese or Korean script, each also as it is written. Any other
   * character may be another name, even one of the same sound. It passes for a typo only if it
   * sounds alike, as "min" and "ming" do, beside the same family name and a further character.
   */
  static NameOverlap ofSyllables(
      ParsedName one, String written, ParsedName other, String otherWritten) {
    String a = characters(written);
    String b = characters(otherWritten);
    if (a.isEmpty() || b.isEmpty()) {
      return a.equals(b) ? WHOLE : NONE;
    }
    String x = String.join("", one.words());
    String y = String.join("", other.words());
    boolean ofOneScript = UnicodeScript.of(a.codePointAt(0)) == UnicodeScript.of(b.codePointAt(0));
    boolean sameSound = x.equals(y) || Set.copyOf(one.words()).equals(Set.copyOf(other.words()));
    boolean sameCharacters =
        Arrays.equals(a.codePoints().sorted().toArray(), b.codePoints().sorted().toArray());
    if (a.equals(b) || (sameSound && (sameCharacters || !ofOneScript))) {
      return WHOLE;
    }
    boolean addsOneLetter = x.length() != y.length() && EditDistance.between(x, y, 1) == 1;
    if ((x.equals(y) || addsOneLetter)
        && one.surname(true).equals(other.surname(true))
        && a.codePointAt(0) == b.codePointAt(0)
        && Math.max(a.length(), b.length()) > 2
        && EditDistance.between(a, b, 1) == 1) {
      return FIRST_WORD;
    }
    return Collections.disjoint(one.words(), other.words()) ? NONE : WEAK;
  }

  private static String characters(String written) {
    return SyllabicNames.simplified(Transliteration.normalize(written)).replaceAll("\\h", "");
  }

  /** Initials do not count. */
  private static boolean anyPair(
      List<String> a, List<String> b, BiPredicate<String, String> matches) {
    return a.stream()
        .anyMatch(
            x -> x.length() > 1 && b.stream().anyMatch(y -> y.length() > 1 && matches.test(x, y)));
  }

  private static boolean areNear(
      List<String> a, List<String> b, boolean person, BiPredicate<String, String> matches) {
    return covers(a, b, matches)
        || covers(b, a, matches)
        || (person
            && matches.test(a.get(0), b.get(0))
            && matches.test(a.get(a.size() - 1), b.get(b.size() - 1)));
  }

  /** As "Northern Homes" and "Southern Homes" do. */
  private static boolean contrast(List<String> a, List<String> b) {
    return anyPair(
        a, b, (x, y) -> !b.contains(x) && !a.contains(y) && DistinctWords.areOfTwoCompanies(x, y));
  }

  /** Mark and Mary, or Tim and Tom, are no typos of each other. */
  private static boolean haveOtherGivenNames(List<String> a, List<String> b) {
    String x = a.get(0);
    String y = b.get(0);
    return b.stream().noneMatch(word -> areSame(x, word))
        && a.stream().noneMatch(word -> areSame(y, word))
        && DistinctWords.areGivenNames(Nicknames.formal(x), Nicknames.formal(y));
  }

  private static boolean isSyllabic(List<String> name) {
    return name.stream().allMatch(SYLLABLE.asMatchPredicate());
  }

  private static long wordsMissingFrom(List<String> name, List<String> words) {
    return words.stream().filter(word -> name.stream().noneMatch(it -> areAlike(word, it))).count();
  }

  /** Whether each word of the part has a word of its own in the name. */
  private static boolean covers(
      List<String> name, List<String> part, BiPredicate<String, String> matches) {
    List<String> unpaired = new ArrayList<>(name);
    for (String word : part) {
      Optional<String> match =
          unpaired.stream()
              .filter(it -> matches.test(word, it))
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

  private static boolean areSame(String a, String b) {
    return a.equals(b) || Nicknames.related(a, b);
  }

  /** Short words are alike by chance, as Ann and Yan are. */
  private static boolean areLongAndAlike(String a, String b) {
    return Math.min(a.length(), b.length()) >= MIN_LENGTH_OF_LONG_WORD && areAlike(a, b);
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
