package coref.tools.corpus.world;

/**
 * A person's name in full.
 *
 * @param familyFirst whether the culture writes the family name first
 * @param junior whether the father has the same name
 */
public record PersonName(
    WordSpellings given,
    WordSpellings middle,
    WordSpellings family,
    boolean familyFirst,
    boolean junior) {

  static PersonName of(String given, String middle, String family) {
    return new PersonName(
        WordSpellings.of(given), WordSpellings.of(middle), WordSpellings.of(family), false, false);
  }
}
