package coref.batch.tables;

import coref.model.mentions.Mention;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What the user has said about a table's columns. The others are taken by their own names.
 *
 * @param columns by field or attribute, its column, or several joined by "+"
 * @param type of every row, or null if a column says
 * @param typeWords what the user's own words in that column mean, by their keys
 * @param numbered whether a row's id is its place in the file
 * @param prefixed whether ids get the file's name in front
 * @param untyped the type of a row whose cell in the column of types is empty, or null
 */
public record ColumnMapping(
    Map<String, String> columns,
    Mention.Type type,
    Map<String, Mention.Type> typeWords,
    List<String> ignored,
    boolean numbered,
    boolean prefixed,
    Mention.Type untyped) {
  /** Every column is taken by its own name. */
  public static final ColumnMapping BY_NAME =
      new ColumnMapping(Map.of(), null, Map.of(), List.of(), false, false);

  public ColumnMapping(
      Map<String, String> columns,
      Mention.Type type,
      Map<String, Mention.Type> typeWords,
      List<String> ignored,
      boolean numbered,
      boolean prefixed) {
    this(columns, type, typeWords, ignored, numbered, prefixed, /* untyped= */ null);
  }

  /** The same, but it leaves out that column too. */
  public ColumnMapping ignoring(String column) {
    List<String> more = Stream.concat(ignored.stream(), Stream.of(column)).distinct().toList();
    return new ColumnMapping(columns, type, typeWords, more, numbered, prefixed, untyped);
  }

  /** The same, but the type is only that of the rows which give none. */
  public ColumnMapping withTypeAsDefault() {
    return new ColumnMapping(columns, null, typeWords, ignored, numbered, prefixed, type);
  }
}
