package coref.batch.formats;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import coref.inference.batch.InputFile;
import coref.model.mentions.BadInputException;
import coref.model.mentions.JsonValues;
import coref.model.mentions.LineReader;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * JSON objects as rows: one after another, or in an array. Writers leave out the fields that are
 * null, so the file is read once beforehand to find its columns.
 */
final class JsonTable implements InputTable {
  private static final int MAX_COLUMNS = 2000;
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(64)
                  .maxStringLength(LineReader.MAX_LINE_BYTES)
                  .build())
          .build();

  private final Map<String, Integer> columns = new LinkedHashMap<>();
  private final Charset encoding;
  private JsonParser json;
  private long number;

  JsonTable(InputFile file, Charset encoding) throws IOException {
    this.encoding = encoding;
    json = JSON.createParser(TextFile.open(file, encoding).text());
    try {
      findColumns();
    } catch (IOException e) {
      throw explained(e);
    } finally {
      json.close();
    }
    if (columns.isEmpty()) {
      throw new BadInputException("the file is empty; expected one mention on each line");
    }
    json = JSON.createParser(TextFile.open(file, encoding).text());
    number = 0;
  }

  private void findColumns() throws IOException {
    while (nextObject()) {
      long start = json.currentLocation().getCharOffset();
      for (String key; (key = json.nextFieldName()) != null; ) {
        if (columns.putIfAbsent(key, columns.size()) == null && columns.size() > MAX_COLUMNS) {
          throw refusal("the objects have over " + MAX_COLUMNS + " different fields");
        }
        json.nextToken();
        json.skipChildren();
      }
      if (json.currentLocation().getCharOffset() - start > LineReader.MAX_LINE_BYTES) {
        throw refusal("the object is over 1 MiB");
      }
    }
  }

  private boolean nextObject() throws IOException {
    for (JsonToken token; (token = json.nextToken()) != null; ) {
      if (token == JsonToken.START_OBJECT) {
        // An array may have all its objects on one line, and each needs a number of its own.
        number =
            json.getParsingContext().getParent().inArray()
                ? number + 1
                : Math.max(number + 1, json.currentTokenLocation().getLineNr());
        return true;
      }
      if (token != JsonToken.END_ARRAY
          && !(token == JsonToken.START_ARRAY && json.getParsingContext().getParent().inRoot())) {
        throw refusal("this is no JSON object");
      }
    }
    return false;
  }

  @Override
  public List<String> columns() {
    return List.copyOf(columns.keySet());
  }

  @Override
  public InputRow next() throws IOException {
    try {
      return nextObject() ? row() : null;
    } catch (IOException e) {
      throw explained(e);
    }
  }

  private InputRow row() throws IOException {
    String[] cells = new String[columns.size()];
    Arrays.fill(cells, "");
    Map<Integer, NestedCell> pairs = new HashMap<>();
    for (String key; (key = json.nextFieldName()) != null; ) {
      Integer column = columns.get(key);
      if (column == null) {
        throw new BadInputException("the file has changed while it was read; try again");
      }
      if (json.nextToken() == JsonToken.START_OBJECT) {
        Map<String, String> entries = JsonValues.entries(json);
        pairs.put(column, new NestedCell(true, () -> entries));
        cells[column] = String.join(" ", entries.values());
      } else {
        cells[column] = JsonValues.text(json);
      }
    }
    return new InputRow(Arrays.asList(cells), pairs);
  }

  private IOException explained(IOException failure) {
    if (failure instanceof JsonProcessingException broken) {
      throw refusal("broken JSON (" + broken.getOriginalMessage().split(" \\(|\n", 2)[0] + ")");
    }
    return TextFile.explained(failure, encoding);
  }

  private BadInputException refusal(String cause) {
    return new BadInputException(
        "line %d: %s; expected one JSON object for each row. If this is CSV, add --format csv"
            .formatted(json.currentLocation().getLineNr(), cause));
  }

  @Override
  public long number() {
    return number;
  }

  @Override
  public void close() throws IOException {
    json.close();
  }
}
