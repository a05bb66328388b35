package coref.batch.formats;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import coref.model.mentions.BadInputException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Tells whether a file's first JSON object is one row, or a whole table in another layout. */
final class JsonShape {
  /** A list or an object. The columns of one table are equal in this. */
  private record Container(long size, long hashOfKeys) {}

  private final JsonParser json;
  private final Predicate<List<String>> isHeader;
  private final List<String> fields = new ArrayList<>();
  private final Map<Container, List<String>> alike = new HashMap<>();

  /** The name of a list within the object whose items could be rows. */
  private String rows;

  private JsonShape(JsonParser json, Predicate<List<String>> isHeader) {
    this.json = json;
    this.isHeader = isHeader;
  }

  /** Reads the first object, and refuses the file if that holds several rows. */
  static void requireRows(JsonObjects objects, String fileName, Predicate<List<String>> isHeader)
      throws IOException {
    if (!objects.next()) {
      return;
    }
    JsonShape shape = new JsonShape(objects.parser(), isHeader);
    boolean inArray = objects.parser().getParsingContext().getParent().inArray();
    shape.readFields();
    boolean alone = !inArray && !objects.next();
    boolean isLine =
        fileName.matches("(?is).*\\.(ndjson|jsonl)(\\.gz)?") && isHeader.test(shape.fields);
    if (shape.rows != null && alone && !isLine) {
      throw new BadInputException(
          "the rows are wrapped in the list \"%s\"; save that list alone. If the outer object is the one row, put it in [ ]"
              .formatted(shape.rows));
    }
    if (shape.alike.values().stream().anyMatch(columns -> shape.areColumns(columns, alone))) {
      throw new BadInputException(
          "one JSON object holds the whole table, by columns or by keys; write an object for each row, as pandas does with orient=\"records\"");
    }
  }

  private boolean areColumns(List<String> columns, boolean alone) {
    if (columns.size() == fields.size()) {
      return alone || columns.size() > 1;
    }
    List<String> others = new ArrayList<>(fields);
    others.removeAll(columns);
    return alone && columns.size() > 1 && isHeader.test(fields) && !isHeader.test(others);
  }

  private void readFields() throws IOException {
    for (String field; (field = json.nextFieldName()) != null; ) {
      json.nextToken();
      Container value = read(field, false);
      if (fields.size() <= JsonTable.MAX_COLUMNS) {
        fields.add(field);
        if (value.size > 1) {
          alike.computeIfAbsent(value, any -> new ArrayList<>()).add(field);
        }
      }
    }
  }

  /** Reads the value at which the parser stands. Of a list, only the first item is looked into. */
  private Container read(String name, boolean isItem) throws IOException {
    long size = 0;
    long hash = 0;
    if (json.currentToken() == JsonToken.START_ARRAY) {
      for (; json.nextToken() != JsonToken.END_ARRAY; size++) {
        if (size == 0) {
          read(name, true);
        } else {
          json.skipChildren();
        }
      }
    } else if (json.currentToken() == JsonToken.START_OBJECT) {
      List<String> keys = new ArrayList<>();
      for (String key; (key = json.nextFieldName()) != null; size++) {
        hash = 31 * hash + key.hashCode();
        if (isItem && size <= JsonTable.MAX_COLUMNS) {
          keys.add(key);
        }
        json.nextToken();
        read(key, false);
      }
      if (isItem && isHeader.test(keys)) {
        rows = name;
      }
    }
    return new Container(size, hash);
  }
}
