package coref.client;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.node.MissingNode;
import coref.model.mentions.MentionJson;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Reads the JSON of answers, and writes that of requests. */
final class ClientJson {
  private static final ObjectMapper JSON = new ObjectMapper(MentionJson.factoryForAnswers());

  /** A double would change the numbers in a mention's unknown fields. */
  private static final ObjectReader EXACT =
      JSON.reader()
          .with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .without(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES);

  private ClientJson() {}

  /** Gives a missing node for a body that is not JSON. */
  static JsonNode parse(byte[] body) {
    try {
      try {
        return EXACT.readTree(body);
      } catch (IOException | NumberFormatException beyondDecimals) {
        return JSON.readTree(body);
      }
    } catch (IOException notJson) {
      return MissingNode.getInstance();
    }
  }

  static List<JsonNode> parseLines(byte[] body) throws IOException {
    return EXACT.forType(JsonNode.class).<JsonNode>readValues(body).readAll();
  }

  static byte[] write(Map<String, ?> body) throws IOException {
    return JSON.writeValueAsBytes(body);
  }
}
