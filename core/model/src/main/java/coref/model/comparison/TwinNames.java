package coref.model.comparison;

import coref.model.features.ParsedName;
import coref.model.text.Romanization;
import coref.model.text.WordList;
import coref.model.text.WordNormalizer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Which names may be those of twins, whom an equal birth date does not tell apart. In doubt they
 * may, so that a row is no automatic match. The model's scores do not depend on this.
 */
public final class TwinNames {
  private static final Map<String, String> FAMILY_NAMES =
      WordList.labelled("usual-family-names.txt");

  private static final Set<String> GIVEN_NAMES_WITH_UMLAUTS =
      WordList.lines("names-with-umlauts.txt").stream()
          .flatMap(List::stream)
          .collect(Collectors.toSet());

  /** A longer beginning of a word is one that a narrow column has cut off. */
  private static final int MAX_SHORT_FORM = 6;

  /** Usual ones that the lists of given names and nicknames lack. */
  private static final Set<String> SHORT_FORMS =
      Set.of(
          "max", "sid", "abe", "cam", "cal", "gus", "lex", "mel", "mitch", "raj", "reg", "rod",
          "stan", "vic", "viv", "wes", "gwen", "des", "jed", "venkat", "bart", "brad", "cliff",
          "clint", "curt", "doug", "herm", "jeb", "josh", "marv", "milt", "mort", "norm", "russ",
          "seb", "trev", "val", "vern", "wilf", "zeb");

  /** Of Chinese or Korean, in Latin letters. */
  private static final Pattern SYLLABLE =
      Pattern.compile("a|(?=..)[^aeiou]{0,3}[aeiou]{1,3}(?:ng|rk|hn|[hklmnpr])?");

  private TwinNames() {}

  /**
   * Whether a name may be that of a twin of the person who has these names.
   *
   * @param spellings some of the names as they were written, since their words have lost any umlaut
   */
  public static boolean mayBeTwin(
      ValueWords name, List<ValueWords> known, NameVocabulary vocabulary, List<String> spellings) {
    // An initial fits both twins, so it counts only if no more is known.
    List<ValueWords> full = known.stream().filter(it -> it.first().length() > 1).toList();
    return (full.isEmpty() ? known : full)
        .stream().noneMatch(other -> shareGivenName(name, other, vocabulary, spellings));
  }

  private static boolean shareGivenName(
      ValueWords name, ValueWords other, NameVocabulary vocabulary, List<String> spellings) {
    if (beginsRareWord(name, other)
        || beginsRareWord(other, name)
        || lacksSyllable(name, other)
        || lacksSyllable(other, name)) {
      return false;
    }
    return switch (ValueComparison.level(NameAlignment.compare(name, other, vocabulary))) {
      case PART, REFINEMENT -> true;
      // Twins are often named a letter apart, as Dana and Dina are.
      case SPELLING, TYPO, TYPOS, LOOKALIKE, RENAMING ->
          name.joined().equals(other.joined())
              || differInUmlautsOnly(name, other, vocabulary, spellings)
              || differInFamilyName(name, other);
      case VARIANT, CONFLICT -> false;
    };
  }

  /** Chris is short for Christa, but Jun is as likely to be Junjie's twin. */
  private static boolean beginsRareWord(ValueWords name, ValueWords other) {
    // A word that is only written apart, as in Mac Donald, is among the letters of both.
    List<String> rare =
        Stream.of(other.words)
            .filter(word -> !name.joined().contains(word) && !DistinctWords.isGivenName(word))
            .toList();
    return wordsOnlyIn(name, other).stream()
        .filter(word -> word.length() > 1 && word.length() <= MAX_SHORT_FORM)
        .filter(word -> !DistinctWords.isGivenName(word) && !SHORT_FORMS.contains(word))
        .anyMatch(
            word ->
                rare.stream()
                    .anyMatch(it -> it.length() > word.length() + 1 && it.startsWith(word)));
  }

  /** In a name of single syllables, as Kim Min-ji is, none is a middle name that comes and goes. */
  private static boolean lacksSyllable(ValueWords name, ValueWords other) {
    List<String> mine = wordsOnlyIn(name, other);
    List<String> theirs = wordsOnlyIn(other, name);
    if (mine.isEmpty()) {
      return !theirs.isEmpty() && Stream.of(other.words).allMatch(TwinNames::isSyllable);
    }
    // Two may be written as one word, of which the first is a nickname too: Ma Benhua.
    return mine.size() == 1
        && theirs.size() == 1
        && theirs.get(0).startsWith(mine.get(0))
        && !DistinctWords.isGivenName(theirs.get(0))
        && isSyllable(theirs.get(0).substring(mine.get(0).length()))
        && Stream.of(name.words).allMatch(TwinNames::isSyllable);
  }

  /** Mark and Joan only have the shape of one. Juan is the one usual name that is Chinese too. */
  private static boolean isSyllable(String word) {
    boolean usualName = DistinctWords.isMansName(word) || DistinctWords.isWomansName(word);
    return SYLLABLE.matcher(word).matches() && (!usualName || word.equals("juan"));
  }

  private static List<String> wordsOnlyIn(ValueWords name, ValueWords other) {
    List<String> words = new ArrayList<>(List.of(name.words));
    Stream.of(other.words).forEach(words::remove);
    return words;
  }

  private static boolean differInUmlautsOnly(
      ValueWords name, ValueWords other, NameVocabulary vocabulary, List<String> spellings) {
    Set<String> writtenOut =
        spellings.stream()
            .flatMap(
                text -> {
                  List<String> plain = WordNormalizer.of(text, ParsedName.MAX_WORDS);
                  return WordNormalizer.of(
                          Romanization.withUmlautsSpelled(text), ParsedName.MAX_WORDS)
                      .stream()
                      .filter(word -> !plain.contains(word));
                })
            .collect(Collectors.toSet());
    // In any other word the e may be all that tells twins apart: Kaela and Kala.
    Predicate<String> hasOne =
        word ->
            writtenOut.contains(word)
                || GIVEN_NAMES_WITH_UMLAUTS.contains(word)
                || FAMILY_NAMES.containsKey(word);
    int comparison =
        NameAlignment.compare(foldUmlauts(name, hasOne), foldUmlauts(other, hasOne), vocabulary);
    return !name.bothHaveCharacters(other) && !ValueComparison.level(comparison).isNoise();
  }

  private static ValueWords foldUmlauts(ValueWords name, Predicate<String> hasOne) {
    String[] words =
        Arrays.stream(name.words)
            .map(word -> hasOne.test(word) ? Romanization.withoutUmlauts(word) : word)
            .toArray(String[]::new);
    return new ValueWords(words, name.weights.clone(), name.weight, name.shape, null);
  }

  /** The family name may come first, so the words have to show their order. */
  private static boolean differInFamilyName(ValueWords name, ValueWords other) {
    ComparisonLevel given =
        name.first().equals(other.first())
            ? ComparisonLevel.PART
            : WordComparison.compare(name.first(), other.first(), /* person= */ true);
    return given != null
        && !given.isNoise()
        && !name.last().equals(other.last())
        && (DistinctWords.isGivenName(name.first()) || DistinctWords.isGivenName(other.first()))
        && !DistinctWords.isGivenName(name.last())
        && !DistinctWords.isGivenName(other.last())
        && (showsItsOrder(name) || showsItsOrder(other));
  }

  /** Nearly any man's name is a family name somewhere, as Thomas and Ahmed are. */
  private static boolean showsItsOrder(ValueWords name) {
    return "family".equals(FAMILY_NAMES.get(name.last()))
        || (DistinctWords.isWomansName(name.first()) && !FAMILY_NAMES.containsKey(name.first()));
  }
}
