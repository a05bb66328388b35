package coref.model.comparison;

import coref.model.features.ParsedName;
import coref.model.text.Romanization;
import coref.model.text.WordNormalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Which names may be those of twins, whom an equal birth date does not tell apart. Any two may,
 * unless their first and last words are equal: a twin's name can be a nickname, a typo or an
 * initial of the other's, and either word can be the given name. The model's scores do not depend
 * on this. See journal/bugs/queries/twin-passes-for-a-nickname.md.
 */
public final class TwinNames {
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
    Set<String> umlauts = withUmlautsWrittenOut(spellings);
    List<ValueWords> own = forms(name, umlauts).toList();
    return (full.isEmpty() ? known : full)
        .stream()
            .flatMap(other -> forms(other, umlauts))
            .noneMatch(other -> own.stream().anyMatch(it -> areEqual(it, other, vocabulary)));
  }

  /** The name and its aliases, with "ue" as "u" in the words that are known to have an umlaut. */
  private static Stream<ValueWords> forms(ValueWords name, Set<String> umlauts) {
    return Stream.iterate(name, Objects::nonNull, it -> it.alias)
        .map(
            it ->
                Stream.of(it.words).noneMatch(umlauts::contains)
                    ? it
                    : new ValueWords(
                        Stream.of(it.words)
                            .map(
                                word ->
                                    umlauts.contains(word)
                                        ? Romanization.withoutUmlauts(word)
                                        : word)
                            .toArray(String[]::new),
                        it.weights.clone(),
                        it.weight,
                        it.shape,
                        null));
  }

  private static Set<String> withUmlautsWrittenOut(List<String> spellings) {
    return spellings.stream()
        .flatMap(
            text -> {
              List<String> plain = WordNormalizer.of(text, ParsedName.MAX_WORDS);
              return WordNormalizer.of(Romanization.withUmlautsSpelled(text), ParsedName.MAX_WORDS)
                  .stream()
                  .filter(word -> !plain.contains(word));
            })
        .collect(Collectors.toSet());
  }

  /** But for spaces, the order of the words, and middle names that are left out or initials. */
  private static boolean areEqual(ValueWords name, ValueWords other, NameVocabulary vocabulary) {
    if (!name.bothHaveCharacters(other) && name.joined().equals(other.joined())) {
      return true;
    }
    List<String> mine = wordsOnlyIn(name, other);
    List<String> theirs = wordsOnlyIn(other, name);
    return !ValueComparison.level(NameAlignment.compare(name, other, vocabulary)).isNoise()
        && areMiddleNames(mine, name)
        && areMiddleNames(theirs, other)
        && (areInitials(mine) || areInitials(theirs));
  }

  /** In a name of single syllables, as Kim Min-ji is, none is a middle name that comes and goes. */
  private static boolean areMiddleNames(List<String> words, ValueWords name) {
    return words.isEmpty()
        || (!words.contains(name.first())
            && !words.contains(name.last())
            && !Stream.of(name.words).allMatch(TwinNames::isSyllable));
  }

  private static boolean areInitials(List<String> words) {
    return words.stream().allMatch(word -> word.length() == 1);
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
}
