package coref.model.features;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.model.text.MissingValues;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * How much of a mention's attributes the model reads. The training sample keeps just that, so that
 * a mention of any size fits into it, and has the same features there as anywhere.
 */
public final class AttributeLimit {
  private static final int KEY_BYTES = 2048;
  private static final int VALUE_BYTES = 4096;
  private static final int MAX_ATTRIBUTES = Features.MAX_FIELDS;
  private static final Set<String> WELL_KNOWN = Set.copyOf(AttributeKeys.wellKnown().values());

  private AttributeLimit() {}

  /**
   * The attributes themselves, unless they are too large. Then the well-known ones and the first
   * others, by key, with the longest values cut short.
   */
  public static Map<String, String> apply(Map<String, String> attrs) {
    if (fits(attrs)) {
      return attrs;
    }
    Map<String, String> kept = new TreeMap<>();
    int[] room = {KEY_BYTES};
    attrs.entrySet().stream()
        .filter(attribute -> !MissingValues.isMissing(attribute.getValue()))
        .sorted(Comparator.comparing(attribute -> !isWellKnown(attribute.getKey())))
        .forEachOrdered(
            attribute -> {
              int needed = 1 + bytes(attribute.getKey());
              if (kept.size() < MAX_ATTRIBUTES && needed <= room[0]) {
                room[0] -= needed;
                kept.put(attribute.getKey(), attribute.getValue());
              }
            });
    for (int most = VALUE_BYTES;
        kept.values().stream().mapToLong(AttributeLimit::bytes).sum() > VALUE_BYTES;
        most = most * 3 / 4) {
      int length = most;
      kept.replaceAll((key, value) -> cut(value, length));
    }
    return kept;
  }

  /** Whether keys and values of so many characters fit. A character takes three bytes at most. */
  static boolean surelyFits(long characters) {
    return 3 * characters <= KEY_BYTES + VALUE_BYTES;
  }

  private static boolean fits(Map<String, String> attrs) {
    long[] size = {0};
    attrs.forEach((key, value) -> size[0] += 1L + bytes(key) + bytes(value));
    return size[0] <= KEY_BYTES + VALUE_BYTES;
  }

  /** At most so many of the first characters, and no half of one. */
  public static String cut(String text, int length) {
    return text.length() <= length
        ? text
        : text.substring(0, Character.isLowSurrogate(text.charAt(length)) ? length - 1 : length);
  }

  private static boolean isWellKnown(String key) {
    String identity = AttributeKeys.identity(key);
    return WELL_KNOWN.contains(identity) || DeclaredNames.KEYS.contains(identity);
  }

  private static int bytes(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) > 127) {
        return text.getBytes(UTF_8).length;
      }
    }
    return text.length();
  }
}
