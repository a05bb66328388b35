package coref.batch.formats;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import coref.common.BadInputException;
import coref.inference.batch.InputFile;
import coref.model.mentions.LineReader;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.Charset;
import org.apache.commons.io.function.IOConsumer;

/** Finds the JSON objects of a file: one after another, or in an array. */
final class JsonObjects implements Closeable {
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(64)
                  .maxStringLength(LineReader.MAX_LINE_BYTES)
                  .build())
          .build();

  private final Charset encoding;
  private final JsonParser json;
  private long number;

  JsonObjects(InputFile file, Charset encoding) throws IOException {
    this.encoding = encoding;
    this.json = JSON.createParser(TextFile.open(file, encoding).text());
  }

  /** Has the reader go through the objects, and closes them. */
  static void scan(JsonObjects objects, IOConsumer<JsonObjects> reader) throws IOException {
    try {
      reader.accept(objects);
    } catch (IOException e) {
      throw objects.explained(e);
    } finally {
      objects.close();
    }
  }

  JsonParser parser() {
    return json;
  }

  /** As {@link InputTable#number}. */
  long number() {
    return number;
  }

  /** Moves the parser to the start of the next object, if there is one. */
  boolean next() throws IOException {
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

  IOException explained(IOException failure) {
    if (failure instanceof JsonProcessingException broken) {
      throw refusal("broken JSON (" + broken.getOriginalMessage().split(" \\(|\n", 2)[0] + ")");
    }
    return TextFile.explained(failure, encoding);
  }

  BadInputException refusal(String cause) {
    return new BadInputException(
        "line %d: %s; expected one JSON object for each row. If this is CSV, add --format csv"
            .formatted(json.currentLocation().getLineNr(), cause));
  }

  @Override
  public void close() throws IOException {
    json.close();
  }
}
