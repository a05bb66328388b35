package coref.model.features;

/** Reads attributes' values as the model does, for the search index. */
public final class AttributeValues {
  private AttributeValues() {}

  /**
   * The value as yyyy, yyyymm or yyyymmdd. Null if it is no date, or if the key, which has to be an
   * {@link AttributeKeys#identity}, does not have "date" in it.
   */
  public static String date(String key, String value) {
    return key.contains("date") ? DateParser.digits(value) : null;
  }
}
