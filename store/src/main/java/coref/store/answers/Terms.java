package coref.store.answers;

import coref.model.Hashes;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Map;

/**
 * A term stands for one value of one attribute: a hash of the key and the value's words. Each part
 * of a list such as {@code associates} is a value.
 */
final class Terms {
  /** Terms lie from 1 up to this. One wrong match is expected in 2^36 comparisons. */
  static final long LIMIT = 1L << 36;

  static final long[] NONE = {};

  /** A longer value has to match as it is written: transliteration is slow on long texts. */
  private static final int LONGEST_FOLDED = 500;

  private Terms() {}

  static long[] of(Map<String, String> attrs) {
    LongList terms = new LongArrayList();
    attrs.forEach(
        (key, value) -> {
          for (String part : value.split(";", 0)) {
            if (!part.isBlank()) {
              terms.add(of(key, part));
            }
          }
        });
    return terms.toLongArray();
  }

  /** Spaces and punctuation do not count, so that "LS1 4AP" is "ls14ap". */
  static long of(String key, String value) {
    String letters = value.length() > LONGEST_FOLDED ? "" : SearchWords.joined(value);
    long hash = Hashes.of(Hashes.of(key), Hashes.of(letters.isEmpty() ? value.strip() : letters));
    return Math.max(1, hash & (LIMIT - 1));
  }
}
