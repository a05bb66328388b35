package coref.batch.formats;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import coref.common.BadInputException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Tells whether a file's first JSON object is one row, or a whole table in another layout. */
final class JsonShape {
  /** A list or an object. The columns of one table are equal in this. */
  private record Container(long size, long hashOfKeys) {}

  /** It has keys only if it is an object. */
  private record Value(Container container, List<String> keys) {
    boolean isList() {
      return container.size > 1 && keys.isEmpty();
    }
  }

  private final JsonParser json;
  private final Predicate<List<String>> isHeader;
  private final List<String> fields = new ArrayList<>();
  private final Map<Container, List<String>> alike = new HashMap<>();

  /** What holds possible rows within the object, for the user. */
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
    // Spark's files of lines end in .json.
    boolean isLine =
        fileName.matches("(?is).*(\\.ndjson|\\.jsonl|part-\\d{5}[^/]*\\.json)(\\.gz)?")
            && isHeader.test(shape.fields);
    if (shape.rows != null && alone && !isLine) {
      throw new BadInputException(
          "the rows are wrapped in %s; save them alone, as a list of objects. If the outer object is the one row, put it in [ ]"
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
      Container value = read(field).container;
      if (fields.size() <= JsonTable.MAX_COLUMNS) {
        fields.add(field);
        if (value.size > 1) {
          alike.computeIfAbsent(value, any -> new ArrayList<>()).add(field);
        }
      }
    }
  }

  /** Reads the value at which the parser stands. */
  private Value read(String name) throws IOException {
    return switch (json.currentToken()) {
      case START_ARRAY -> readList(name);
      case START_OBJECT -> readObject(name);
      default -> new Value(new Container(0, 0), List.of());
    };
  }

  /** Only the first item is looked into. */
  private Value readList(String name) throws IOException {
    Value first = null;
    long size = 0;
    for (; json.nextToken() != JsonToken.END_ARRAY; size++) {
      if (size == 0) {
        first = read(name);
      } else {
        json.skipChildren();
      }
    }
    if (size > 1
        ? first.isList() || isRowButForItsId(first)
        : size == 1 && isHeader.test(first.keys)) {
      rows = "the list \"" + name + '"';
    }
    return new Value(new Container(size, 0), List.of());
  }

  private Value readObject(String name) throws IOException {
    List<String> keys = new ArrayList<>();
    Value first = null;
    long size = 0;
    long hash = 0;
    boolean hasOnlyColumns = true;
    for (String key; (key = json.nextFieldName()) != null; size++) {
      hash = 31 * hash + key.hashCode();
      if (size <= JsonTable.MAX_COLUMNS) {
        keys.add(key);
      }
      json.nextToken();
      Value entry = read(key);
      first = first == null ? entry : first;
      hasOnlyColumns &= entry.container.size > 1 && entry.container.equals(first.container);
    }
    Value object = new Value(new Container(size, hash), keys);
    if (size > 1 && (isRowButForItsId(first) || (hasOnlyColumns && isRowButForItsId(object)))) {
      rows = "the object \"" + name + '"';
    }
    return object;
  }

  private boolean isRowButForItsId(Value value) {
    return isHeader.test(value.keys)
        || isHeader.test(Stream.concat(Stream.of("id"), value.keys.stream()).toList());
  }
}
