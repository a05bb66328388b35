package coref.tools.corpus.world;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * A country's names and places, from its property file.
 *
 * @param postcode a pattern: the town decides each A and 9, and the street each a and 0
 * @param legalForms what ends a company's name
 * @param streets patterns, in which # is the house and @ the street's name
 * @param towns the largest; the others are coined like family names
 */
public record Country(
    WordSpellings name,
    WordSpellings nationality,
    String dial,
    String domain,
    String postcode,
    List<WordSpellings> legalForms,
    List<WordSpellings> streets,
    List<WordSpellings> regions,
    List<WordSpellings> towns,
    NamingConvention naming) {

  static final Country BRITAIN = load("gb");
  static final Country CHINA = load("cn");
  static final Country NIGERIA = load("ng");
  private static final List<Country> BY_PERCENT = byPercent();
  static final List<Country> ALL = BY_PERCENT.stream().distinct().toList();

  private static List<Country> byPercent() {
    List<Country> countries = new ArrayList<>();
    countries.addAll(Collections.nCopies(32, BRITAIN));
    countries.addAll(Collections.nCopies(16, load("us")));
    countries.addAll(Collections.nCopies(10, load("de")));
    countries.addAll(Collections.nCopies(8, load("es")));
    countries.addAll(Collections.nCopies(8, load("in")));
    countries.addAll(Collections.nCopies(7, CHINA));
    countries.addAll(Collections.nCopies(7, load("ru")));
    countries.addAll(Collections.nCopies(5, load("pl")));
    countries.addAll(Collections.nCopies(4, load("eg")));
    countries.addAll(Collections.nCopies(3, NIGERIA));
    return List.copyOf(countries);
  }

  private static Country load(String code) {
    WordResource words = new WordResource(code);
    return new Country(
        WordSpellings.parse(words.text("country")),
        WordSpellings.parse(words.text("nationality")),
        words.text("dial"),
        words.text("domain"),
        words.text("postcode"),
        words.words("legal"),
        words.words("streets"),
        words.words("regions"),
        words.words("towns"),
        NamingConvention.from(words));
  }

  static Country draw(SeededRandom random) {
    return random.pick(BY_PERCENT);
  }

  /** A name for a street or a small town. */
  String placeName(SeededRandom random) {
    return naming.family().coinUsual(random);
  }
}
