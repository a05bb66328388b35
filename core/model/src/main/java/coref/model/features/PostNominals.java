package coref.model.features;

import coref.model.text.Transliteration;
import coref.model.text.WordList;
import coref.model.text.WordNormalizer;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Finds the qualifications, honours and roles after a person's name: "Ann Lee, CPA, Ph.D.". */
final class PostNominals {
  private static final Map<String, String> LISTED = WordList.labelled("post-nominals.txt");
  private static final Map<String, String> GENERATIONS = WordList.synonyms("generations.txt");
  private static final Map<String, String> PARTICLES = WordList.labelled("particles.txt");

  /** Those that are one even inside a name, as in "Lee CPA, Ann". */
  static final Set<String> QUALIFICATIONS =
      LISTED.keySet().stream()
          .filter(word -> LISTED.get(word).equals("letters"))
          .collect(Collectors.toSet());

  /** BArch, PharmD, P.Eng.: no name is written so. */
  private static final Pattern ABBREVIATION =
      Pattern.compile(
          "[A-Z]{2,4}[a-z]{1,5}[A-Z]{0,2}|[A-Z][a-z]{1,4}\\.?[A-Z]\\.?|[A-Z]\\.[A-Z][a-z]{1,3}\\.");

  /**
   * Two capitals are as likely to be initials. More may be a given name, as in "Diaz Gil, JUAN".
   */
  private static final Pattern CAPITALS = Pattern.compile("[A-Z]{3,7}|[A-Z]{2,7}-[A-Z]{1,3}");

  /** It has no vowel, or begins with consonants that hardly any given name begins with. */
  private static final Pattern UNPRONOUNCEABLE =
      Pattern.compile("[^aeiouy]+|[^aeiouysn][^aeiouyhjlrvwz].*");

  private static final int MAX_STRIPPED = 8;

  private PostNominals() {}

  /** The name without them. */
  static String strip(String name) {
    String text = name;
    for (int i = 0; i < MAX_STRIPPED; i++) {
      int end = endOfWord(text, text.length());
      int start = end;
      while (start > 0 && !isSeparator(text.charAt(start - 1))) {
        start--;
      }
      if (text.startsWith("D", start) && end - start <= 2 && text.startsWith("Ph. ", start - 4)) {
        start -= 4;
      }
      int before = endOfWord(text, start);
      if (before == 0 || !isPostNominal(text, before, text.substring(start, end))) {
        break;
      }
      text = text.substring(0, before);
    }
    return text;
  }

  private static int endOfWord(String text, int from) {
    while (from > 0 && isSeparator(text.charAt(from - 1))) {
      from--;
    }
    return from;
  }

  private static boolean isSeparator(char c) {
    return c == ' ' || c == ',' || c == '(' || c == ')' || c == '/' || c == ';' || c == '®';
  }

  /** Of the text's last word. The name before it ends at {@code before}. */
  private static boolean isPostNominal(String text, int before, String word) {
    int comma = text.lastIndexOf(',');
    boolean capitalized = isCapitalized(word);
    if (word.equals("Hons")) {
      return true;
    } else if (capitalized && comma < 0) {
      return false;
    }
    String letters = WordNormalizer.joined(word);
    String kind = LISTED.getOrDefault(letters, "");
    if (kind.isEmpty() && (capitalized || comma < 0 || GENERATIONS.containsKey(letters))) {
      return false;
    }
    String name = text.substring(0, before);
    boolean afterComma = comma >= 0 && isWholeName(text.substring(0, comma));
    return switch (kind) {
      case "letters" -> capitalized ? afterComma : isWholeName(name) || comma >= before;
      case "role" -> afterComma;
      case "short" -> !capitalized && isWholeName(name);
      // "Garcia Lopez, M.A." has initials, and "Ann Lee, M.A." a degree.
      case "initials" ->
          afterComma && !capitalized && (word.indexOf('.') < 0 || beginsWithGivenName(name));
      default -> afterComma && looksLikeOne(word, letters, name);
    };
  }

  /** Of a word that is not listed. */
  private static boolean looksLikeOne(String word, String letters, String name) {
    if (!CAPITALS.matcher(word).matches()) {
      return ABBREVIATION.matcher(word).matches();
    }
    // Each of these speaks against a given name, and none is enough by itself.
    int signs =
        (name.chars().anyMatch(c -> Transliteration.isLowerCase((char) c)) ? 1 : 0)
            + (beginsWithGivenName(name) ? 1 : 0)
            + (UNPRONOUNCEABLE.matcher(letters).matches() ? 1 : 0);
    return signs > 1 && !Nicknames.isKnown(letters);
  }

  /** Whether it is written as a name is: one capital, and then none. */
  private static boolean isCapitalized(String word) {
    for (int i = 1; i < word.length(); i++) {
      if (Transliteration.isUpperCase(word.charAt(i))) {
        return false;
      }
    }
    return Transliteration.isUpperCase(word.charAt(0));
  }

  /** Whether it is more than a family name. */
  private static boolean isWholeName(String text) {
    var words = WordNormalizer.of(text, ParsedName.MAX_WORDS);
    return words.stream().filter(word -> !PARTICLES.containsKey(word)).count() > 1
        || (words.size() > 1 && beginsWithGivenName(text));
  }

  private static boolean beginsWithGivenName(String text) {
    return WordNormalizer.of(text, 1).stream()
        .anyMatch(word -> word.length() == 1 || Nicknames.isKnown(word));
  }
}
