package coref.query.names;

import coref.model.mentions.Mention;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Guesses the English romanization of a name that its {@link ConsonantCode} does not lead to.
 * Either it has one major word, as "S. Lawrow" has, whose code is too common to be an anchor. Or a
 * letter stands for a consonant of another class, as in "Medvegyev" and "Kuznețov".
 */
public final class EnglishSpellings {
  /**
   * German three times, French, Polish, Dutch, Nordic, Spanish and Turkish. The first rule that
   * fits wins.
   */
  private static final List<Rules> LANGUAGES =
      Stream.of(
              "schtsch:shch tsch:ch dsch:dzh sch:sh ch:kh ss:s w:v j:y z:ts x:ks",
              "schtsch:shch tsch:ch sch:zh ch:kh ss:s s(?=[aeiou]):z w:v j:y z:ts",
              "schtsch:shch tsch:ch sch:zh ch:kh ss:s s(?=[aeioubdgjlmnw]):z w:v j:y z:ts",
              "chtch:shch tch:ch ch:sh dj:dzh j:zh ou:u gu(?=[ei]):g ss:s ine$:in",
              "szcz:shch cz:ch sz:sh ch:kh c:ts ie:e w:v j:y",
              "sjtsj:shch tsj:ch sj:sh zj:zh ch:kh oe:u j:y",
              "sjtj:shch tj:ch sj:sh zj:zh ch:kh j:y",
              "j:kh gu(?=[ei]):g",
              "(?<![cksz])h:kh j:zh c(?!h):ch")
          .map(Rules::of)
          .toList();

  /** Letters whose sound is lost with their accents. */
  private static final Rules ACCENTED = Rules.of("[șşš]:sh [żž]:zh [çč]:ch ï:y");

  /** A language that a name's letters give away, and that has a consonant of another class. */
  private record Telltale(Pattern letters, Rules rules) {}

  /** Hungarian, but not the Korean "gyeong"; and Romanian. */
  private static final List<Telltale> TELLTALES =
      List.of(
          new Telltale(
              Pattern.compile("gy(i|e(?!o))"),
              Rules.of(
                  "gy:d ty(?=[ei]):t ny(?=[ei]):n scs:shch cs:ch zs:zh sz:s s:sh c:ts h:kh j:y")),
          new Telltale(
              Pattern.compile("[țţ]"),
              Rules.of(
                  "[țţ]:ts [șş]ci?:shch [șş]:sh î:y ch:k gh:g c[ei](?=[aou]):ch c(?=[ei]):ch c:k h:kh"
                      + " j:zh [ei](?=a)|i(?=[ou])|(?<=[aeo])i:y")));

  private static final Pattern ADJECTIVE_ENDING = Pattern.compile("(?<=sk|zh|sh|ch)(iy?|y)$");
  private static final Pattern WORD = Pattern.compile("\\p{L}+");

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

  /**
   * Those that differ from the name. Few names of several major words have any.
   *
   * @param text as it was written, with its accents
   */
  public static List<SearchName> of(SearchName name, String text, Mention.Type type) {
    String written = Normalizer.normalize(text.toLowerCase(Locale.ROOT), Normalizer.Form.NFC);
    Set<List<String>> spellings = new LinkedHashSet<>();
    for (Telltale telltale : TELLTALES) {
      if (telltale.letters.matcher(written).find()) {
        spellings.add(respelled(written, telltale.rules, type).words());
      }
    }
    if (name.majorWords().size() == 1) {
      addOfLoneWord(name, spellings);
      if (ACCENTED.any.matcher(written).find()) {
        SearchName spelledOut = respelled(written, ACCENTED, type);
        spellings.add(spelledOut.words());
        addOfLoneWord(spelledOut, spellings);
      }
      for (List<String> words : List.copyOf(spellings)) {
        // Zhukovski is listed as Zhukovskiy or Zhukovsky.
        for (String ending : List.of("iy", "y")) {
          spellings.add(
              words.stream().map(it -> ADJECTIVE_ENDING.matcher(it).replaceAll(ending)).toList());
        }
      }
    }
    spellings.remove(name.words());
    return spellings.stream().map(SearchName::new).toList();
  }

  private static SearchName respelled(String text, Rules rules, Mention.Type type) {
    return SearchName.of(WORD.matcher(text).replaceAll(word -> rules.apply(word.group())), type);
  }

  private static void addOfLoneWord(SearchName name, Set<List<String>> spellings) {
    String major = name.majorWords().get(0);
    for (Rules rules : LANGUAGES) {
      if (!rules.apply(major).equals(major) || ADJECTIVE_ENDING.matcher(major).find()) {
        spellings.add(
            name.words().stream()
                .map(word -> word.length() == 1 || word.equals(major) ? rules.apply(word) : word)
                .toList());
      }
    }
  }
}
