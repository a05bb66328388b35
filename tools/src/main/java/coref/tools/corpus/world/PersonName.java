package coref.tools.corpus.world;

/**
 * A person's name in full.
 *
 * @param familyFirst whether the culture writes the family name first
 * @param junior whether the father has the same name
 */
public record PersonName(
    Word given, Word middle, Word family, boolean familyFirst, boolean junior) {

  static PersonName of(String given, String middle, String family) {
    return new PersonName(Word.of(given), Word.of(middle), Word.of(family), false, false);
  }
}
