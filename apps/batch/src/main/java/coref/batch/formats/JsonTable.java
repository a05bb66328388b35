package coref.batch.formats;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import coref.common.BadInputException;
import coref.inference.batch.InputFile;
import coref.model.mentions.JsonValues;
import coref.model.mentions.LineReader;
import coref.model.mentions.RelationJson;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * JSON objects as rows: one after another, or in an array. Writers leave out the fields that are
 * null, so the file is read once beforehand to find its columns.
 */
final class JsonTable implements InputTable {
  static final int MAX_COLUMNS = 2000;
  private final Map<String, Integer> columns = new LinkedHashMap<>();
  private final JsonObjects objects;

  JsonTable(InputFile file, Charset encoding, Predicate<List<String>> isHeader) throws IOException {
    JsonObjects.scan(
        new JsonObjects(file, encoding),
        first -> JsonShape.requireRows(first, file.shortName(), isHeader));
    JsonObjects.scan(new JsonObjects(file, encoding), this::findColumns);
    if (columns.isEmpty()) {
      throw new BadInputException("the file is empty; expected one mention on each line");
    }
    objects = new JsonObjects(file, encoding);
  }

  private void findColumns(JsonObjects objects) throws IOException {
    JsonParser json = objects.parser();
    while (objects.next()) {
      long start = json.currentLocation().getCharOffset();
      for (String key; (key = json.nextFieldName()) != null; ) {
        if (columns.putIfAbsent(key, columns.size()) == null && columns.size() > MAX_COLUMNS) {
          throw objects.refusal("the objects have over " + MAX_COLUMNS + " different fields");
        }
        json.nextToken();
        json.skipChildren();
      }
      if (json.currentLocation().getCharOffset() - start > LineReader.MAX_LINE_BYTES) {
        throw objects.refusal("the object is over 1 MiB");
      }
    }
  }

  @Override
  public List<String> columns() {
    return List.copyOf(columns.keySet());
  }

  @Override
  public InputRow next() throws IOException {
    try {
      return objects.next() ? row() : null;
    } catch (IOException e) {
      throw objects.explained(e);
    }
  }

  private InputRow row() throws IOException {
    JsonParser json = objects.parser();
    String[] cells = new String[columns.size()];
    Arrays.fill(cells, "");
    Map<Integer, NestedCell> pairs = new HashMap<>();
    BitSet lists = new BitSet();
    for (String key; (key = json.nextFieldName()) != null; ) {
      Integer column = columns.get(key);
      if (column == null) {
        throw new BadInputException("the file has changed while it was read; try again");
      }
      if (json.nextToken() == JsonToken.START_OBJECT) {
        Map<String, String> entries = JsonValues.entries(json);
        pairs.put(column, new NestedCell(true, () -> entries));
        cells[column] = String.join(" ", entries.values());
      } else if (json.isExpectedStartArrayToken() && key.equalsIgnoreCase(RelationJson.FIELD)) {
        String list = JsonValues.copy(json);
        cells[column] = list.startsWith("[{") ? list : JsonValues.text(list);
      } else {
        lists.set(column, json.isExpectedStartArrayToken());
        cells[column] = JsonValues.text(json);
      }
    }
    List<String> asIds =
        new LazyCells(
            cells.length,
            column -> {
              if (lists.get(column) && cells[column].contains("; ")) {
                throw new BadInputException("an id cannot be a list; give each row one");
              }
              return cells[column];
            });
    List<String> values = Arrays.asList(cells);
    return new InputRow(
        values, pairs, reading -> new InputRow(reading.isKey() ? asIds : values, pairs));
  }

  @Override
  public long number() {
    return objects.number();
  }

  @Override
  public void close() throws IOException {
    objects.close();
  }
}
