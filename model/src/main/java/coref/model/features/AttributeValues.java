package coref.model.features;

import coref.model.text.ExportArtifacts;
import coref.model.text.WordList;
import coref.model.text.WordNormalizer;
import java.util.Map;

/** Reads attributes' values as the model does, for the search index. */
public final class AttributeValues {
  private static final Map<String, String> STREET_WORDS = WordList.synonyms("street-words.txt");
  private static final Map<String, String> GENDERS = WordList.synonyms("genders.txt");

  private AttributeValues() {}

  /**
   * The value as yyyy, yyyymm or yyyymmdd. Null if it is no date, or if the key, which has to be an
   * {@link AttributeKeys#identity}, does not have "date" in it.
   */
  public static String date(String key, String value) {
    return key.contains("date") ? DateParser.digits(value) : null;
  }

  /** The value without HTML's escapes, whose semicolons would pass for those of a list. */
  public static String repaired(String value) {
    return ExportArtifacts.repair(value);
  }

  /**
   * A form that is equal for the ways to write one value. Spaces and punctuation do not count, so
   * that "LS1 4AP" is "ls14ap". The key has to be an {@link AttributeKeys#identity}.
   */
  public static String normalForm(String key, String value) {
    String letters = WordNormalizer.allJoined(value);
    String form =
        switch (key) {
          case "phone" ->
              letters.substring(Math.max(0, letters.length() - FieldTokenizer.PHONE_DIGITS));
          case "gender" -> GENDERS.get(letters);
          case "address" -> address(value);
          case "org" -> String.join("", ParsedName.ofCompany(value).words());
          default -> isPaddedIdentifier(key, value, letters) ? IdentifierParser.code(value) : null;
        };
    return letters.isEmpty() ? value.strip() : form == null ? letters : form;
  }

  /** Only zeros in front or after a decimal point make an identifier differ from its letters. */
  private static boolean isPaddedIdentifier(String key, String value, String letters) {
    return (letters.startsWith("0") || value.contains(".0") || value.contains(",0"))
        && (AttributeKeys.namesIdentifier(key, true) || AttributeKeys.namesIdentifier(key, false));
  }

  /** Its street words are written out, so that "Mill St" is "Mill Street" and not "Mill Road". */
  private static String address(String value) {
    StringBuilder address = new StringBuilder(2 * value.length());
    for (String word : WordNormalizer.of(value, Integer.MAX_VALUE)) {
      address.append(STREET_WORDS.getOrDefault(word, word));
    }
    return address.toString();
  }
}
