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
import java.util.Objects;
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
  /** As after a marriage, or with a generation that only one has. */
  FIRST_WORD,
  /**
   * They differ by a typo, a romanization, initials, a legal form, or words that one leaves out.
   */
  NEAR,
  /** They differ at most in order or by nicknames. */
  WHOLE;

  private static final int MIN_LENGTH_FOR_TYPO = 3;
  private static final int MIN_LENGTH_OF_LONG_WORD = 5;
  private static final int MIN_LENGTH_FOR_TWO_TYPOS = 7;
  private static final Pattern SYLLABLE = Pattern.compile(".{1,4}(ng)?");

  /** How far it is from the same name. */
  int steps() {
    return switch (this) {
      case WHOLE -> 0;
      case NEAR -> 1;
      case FIRST_WORD -> 2;
      case WEAK -> 3;
      case LATER_WORD -> 4;
      case NONE -> 5;
    };
  }

  static NameOverlap of(ParsedName one, ParsedName other, boolean person) {
    boolean relatives =
        person
            && (differ(one.qualifier(), other.qualifier()) || differ(one.gender(), other.gender()));
    // A "Jr" that only one has tells a son from his father as often as it corrects a name.
    // In "Patel SR" it may be initials.
    boolean haveGivenNames = person && Math.min(one.words().size(), other.words().size()) > 1;
    NameOverlap requalified = haveGivenNames ? FIRST_WORD : NEAR;
    NameOverlap most =
        relatives
            ? LATER_WORD
            : Objects.equals(one.qualifier(), other.qualifier()) ? WHOLE : requalified;
    return Collections.min(List.of(most, ofWords(one.words(), other.words(), person)));
  }

  private static boolean differ(String one, String other) {
    return one != null && other != null && !one.equals(other);
  }

  private static NameOverlap ofWords(List<String> a, List<String> b, boolean person) {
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
    if (areNear(a, b, NameOverlap::areSame)) {
      boolean sameWords = hasAll(a, b, NameOverlap::areSame) && hasAll(b, a, NameOverlap::areSame);
      return a.size() == b.size() && sameWords ? WHOLE : NEAR;
    }
    boolean sharesWord = anyPair(a, b, (x, y) -> areSame(x, y) || areLongAndAlike(x, y));
    if (person && haveOtherGivenNames(a, b)) {
      return sharesWord ? LATER_WORD : NONE;
    }
    if (areNear(a, b, NameOverlap::areAlike)) {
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
      List<String> a, List<String> b, BiPredicate<String, String> matches) {
    return covers(a, b, matches) || covers(b, a, matches);
  }

  private static boolean hasAll(
      List<String> name, List<String> words, BiPredicate<String, String> matches) {
    return words.stream().allMatch(word -> name.stream().anyMatch(it -> matches.test(word, it)));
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
    BiPredicate<String, String> shortInPart = initialsOf(part, name, matches);
    BiPredicate<String, String> shortInName = initialsOf(name, part, matches);
    for (String word : part) {
      Optional<String> match =
          unpaired.stream()
              .filter(it -> matches.test(word, it))
              .findFirst()
              .or(
                  () ->
                      unpaired.stream()
                          .filter(it -> shortInPart.test(word, it) || shortInName.test(it, word))
                          .findFirst());
      if (match.isEmpty()) {
        return false;
      }
      unpaired.remove(match.get());
    }
    return true;
  }

  /**
   * Tests whether a word of the name is the initial of a word of the other. Unless the other has
   * all of the name's full words, the two must be in the same place: John M Smith is no Mary Smith.
   */
  private static BiPredicate<String, String> initialsOf(
      List<String> name, List<String> other, BiPredicate<String, String> matches) {
    boolean anywhere = hasAll(other, name.stream().filter(it -> it.length() > 1).toList(), matches);
    return (initial, word) ->
        initial.length() == 1
            && word.startsWith(initial)
            && !WordNormalizer.hasDigit(initial)
            && (anywhere || placeOf(initial, name) == placeOf(word, other));
  }

  /** -1 for the first word, 1 for the last, and 0 for any between them. */
  private static int placeOf(String word, List<String> name) {
    int index = name.indexOf(word);
    return index == 0 ? -1 : index == name.size() - 1 ? 1 : 0;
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
