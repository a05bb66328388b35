package coref.server.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.common.BadInputException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A request's path and query, decoded. A mention's id may hold any character, so the path is split
 * before it is decoded and is never normalized, as the routers of web frameworks would have it.
 */
public record RequestTarget(List<String> segments, Map<String, String> parameters) {
  /** Parses a path and a query as they were sent. The query may be null. */
  public static RequestTarget parse(String path, String query) {
    List<String> segments = new ArrayList<>();
    for (String segment : path.split("/", -1)) {
      segments.add(decode(segment));
    }
    Map<String, String> parameters = new LinkedHashMap<>();
    for (String pair : query == null ? new String[0] : query.replace('+', ' ').split("&", -1)) {
      if (pair.isEmpty()) {
        continue;
      }
      int equals = pair.indexOf('=');
      String name = decode(equals < 0 ? pair : pair.substring(0, equals));
      String value = equals < 0 ? "" : decode(pair.substring(equals + 1));
      String earlier = parameters.getOrDefault(name, "");
      if (!value.isEmpty() && !earlier.isEmpty()) {
        throw new BadInputException('"' + name + "\" is given twice; give it once");
      }
      parameters.put(name, earlier + value);
    }
    return new RequestTarget(segments, parameters);
  }

  /** Each character of the text stands for one byte of the request. */
  private static String decode(String text) {
    if (text.chars().allMatch(c -> c != '%' && c < 0x80)) {
      return text;
    }
    ByteBuffer bytes = ByteBuffer.allocate(text.length());
    try {
      for (int i = 0; i < text.length(); i++) {
        if (text.charAt(i) == '%') {
          bytes.put((byte) HexFormat.fromHexDigits(text, i + 1, i + 3));
          i += 2;
        } else {
          bytes.put((byte) text.charAt(i));
        }
      }
      return UTF_8.newDecoder().decode(bytes.flip()).toString();
    } catch (IllegalArgumentException | IndexOutOfBoundsException | CharacterCodingException e) {
      throw new BadInputException(
          '"' + text + "\" is not percent-encoded UTF-8; a percent sign itself is written %25");
    }
  }
}
