package coref.query.names;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Guesses the English romanization of a name with one major word, such as "S. Lawrow". One word's
 * {@link ConsonantCode} is too common to be an anchor, so such a name is sought by these instead.
 */
public final class EnglishSpellings {
  /**
   * German twice, French, Polish, Dutch, Nordic, Spanish and Turkish. The first rule that fits
   * wins.
   */
  private static final List<Rules> LANGUAGES =
      Stream.of(
              "schtsch:shch tsch:ch dsch:dzh sch:sh ch:kh ss:s w:v j:y z:ts x:ks",
              "schtsch:shch tsch:ch sch:zh ch:kh ss:s s(?=[aeiou]):z w:v j:y z:ts",
              "chtch:shch tch:ch ch:sh dj:dzh j:zh ou:u gu(?=[ei]):g ss:s ine$:in",
              "szcz:shch cz:ch sz:sh ch:kh c:ts ie:e w:v j:y",
              "sjtsj:shch tsj:ch sj:sh zj:zh ch:kh oe:u j:y",
              "sjtj:shch tj:ch sj:sh zj:zh ch:kh j:y",
              "j:kh gu(?=[ei]):g",
              "(?<![cksz])h:kh j:zh c(?!h):ch")
          .map(Rules::of)
          .toList();

  private record Rules(Pattern any, List<String> replacements) {
    static Rules of(String rules) {
      List<String> patterns = new ArrayList<>();
      List<String> replacements = new ArrayList<>();
      for (String rule : rules.split(" ", -1)) {
        patterns.add("(" + rule.substring(0, rule.indexOf(':')) + ")");
        replacements.add(rule.substring(rule.indexOf(':') + 1));
      }
      return new Rules(Pattern.compile(String.join("|", patterns)), replacements);
    }

    /** An initial stays one letter. */
    String apply(String word) {
      String respelled =
          any.matcher(word)
              .replaceAll(
                  found -> {
                    int rule = 0;
                    while (found.start(rule + 1) < 0) {
                      rule++;
                    }
                    return replacements.get(rule);
                  });
      return word.length() == 1 ? respelled.substring(0, 1) : respelled;
    }
  }

  private EnglishSpellings() {}

  /** Those that differ from it. None if it has several major words. */
  public static List<SearchName> of(SearchName name) {
    if (name.majorWords().size() > 1) {
      return List.of();
    }
    String major = name.majorWords().get(0);
    Set<List<String>> spellings = new LinkedHashSet<>();
    for (Rules rules : LANGUAGES) {
      if (!rules.apply(major).equals(major)) {
        spellings.add(
            name.words().stream()
                .map(word -> word.length() == 1 || word.equals(major) ? rules.apply(word) : word)
                .toList());
      }
    }
    return spellings.stream().map(SearchName::new).toList();
  }
}
