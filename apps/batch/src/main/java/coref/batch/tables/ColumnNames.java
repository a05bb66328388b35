package coref.batch.tables;

import static coref.model.features.MentionAttributes.keyOf;

import java.util.List;
import java.util.stream.IntStream;

/** A table's columns, found by their names. Case and punctuation count only to break a tie. */
public record ColumnNames(List<String> columns) {
  public boolean has(String column) {
    return indexOf(column) >= 0;
  }

  /** For a column, or several joined by "+". */
  public boolean hasAll(String joined) {
    return names(joined).stream().allMatch(this::has);
  }

  List<String> names(String joined) {
    return columns.contains(joined) ? List.of(joined) : List.of(joined.split("\\+", -1));
  }

  /** Or -1. */
  int indexOf(String column) {
    if (columns.contains(column)) {
      return columns.indexOf(column);
    }
    String key = keyOf(column);
    return IntStream.range(0, columns.size())
        .filter(i -> keyOf(columns.get(i)).equals(key))
        .findFirst()
        .orElse(-1);
  }
}
