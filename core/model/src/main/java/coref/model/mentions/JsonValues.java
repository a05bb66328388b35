package coref.model.mentions;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.StringJoiner;
import java.util.regex.Pattern;

/** JSON values as the text that a CSV of the same table would hold. */
public final class JsonValues {
  /** A data frame keeps whole numbers as floats once one of them is missing. */
  private static final Pattern WHOLE_FLOAT = Pattern.compile("-?\\d+\\.0");

  private JsonValues() {}

  /**
   * Reads the value at which the parser stands. A number keeps all its digits. A list's items are
   * joined by ";", as associates are, and an object's values by spaces.
   */
  public static String text(JsonParser json) throws IOException {
    return switch (json.currentToken()) {
      case VALUE_NULL -> "";
      case VALUE_NUMBER_FLOAT -> withoutZeroFraction(json.getText());
      case START_OBJECT -> String.join(" ", entries(json).values());
      case START_ARRAY -> items(json);
      default -> json.getText();
    };
  }

  /** The same for a value of {@link Mention#extra}. */
  public static String text(String json) {
    if (json.startsWith("\"") && json.indexOf('\\') < 0) {
      return json.substring(1, json.length() - 1);
    }
    try (JsonParser parser = MentionJson.parserAtStartOf(json)) {
      return text(parser);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Reads the object at which the parser stands. Empty values are left out. */
  public static Map<String, String> entries(JsonParser json) throws IOException {
    Map<String, String> entries = new LinkedHashMap<>();
    for (String key; (key = json.nextFieldName()) != null; ) {
      json.nextToken();
      String value = text(json);
      if (!value.isEmpty()) {
        entries.put(key, value);
      }
    }
    return entries;
  }

  /** The same for a value of {@link Mention#extra}. */
  public static Map<String, String> entries(String json) {
    try (JsonParser parser = MentionJson.parserAtStartOf(json)) {
      return entries(parser);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String items(JsonParser json) throws IOException {
    StringJoiner items = new StringJoiner("; ");
    while (!json.nextToken().isStructEnd()) {
      String item = text(json);
      if (!item.isEmpty()) {
        items.add(item);
      }
    }
    return items.toString();
  }

  private static String withoutZeroFraction(String number) {
    return WHOLE_FLOAT.matcher(number).matches()
        ? number.substring(0, number.length() - 2)
        : number;
  }

  /** Reads the value at which the parser stands, as JSON text without spaces. */
  public static String copy(JsonParser json) throws IOException {
    return MentionJson.copy(json);
  }

  /** The text as a JSON string. */
  public static String quoted(String text) {
    return '"' + new String(JsonStringEncoder.getInstance().quoteAsString(text)) + '"';
  }
}
