package coref.model.features;

/** Reads attributes' values as the model does, for the search index. */
public final class AttributeValues {
  private AttributeValues() {}

  /**
   * The value as yyyy, yyyymm or yyyymmdd. Null if it is no date, or if the key, which has to be
   * {@linkplain AttributeKeys#canonical canonical}, does not have the word "date".
   */
  public static String date(String key, String value) {
    boolean holdsDates = key.contains("date") && ("_" + key + "_").contains("_date_");
    return holdsDates ? DateParser.digits(value) : null;
  }
}
