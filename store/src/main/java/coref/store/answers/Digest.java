package coref.store.answers;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;

/**
 * Three bytes for each of an entity's {@link Terms}, by which a long list of {@link NamesakeList}
 * is sifted without visiting them. It only grows: a term that the entity has lost costs a visit.
 */
final class Digest {
  /** The digest that rules nothing out. */
  static final byte[] NONE = {};

  /** An entity with more has none. */
  static final int MOST_TERMS = 1024;

  static final int CODE_BITS = 24;

  private static final int WIDTH = CODE_BITS / Byte.SIZE;

  private Digest() {}

  static int code(long term) {
    return (int) term & ((1 << CODE_BITS) - 1);
  }

  static byte[] of(LongList terms) {
    if (terms.size() > MOST_TERMS) {
      return NONE;
    }
    byte[] digest = new byte[WIDTH * Math.max(1, terms.size())];
    for (int i = 0; i < WIDTH * terms.size(); i++) {
      digest[i] = (byte) (terms.getLong(i / WIDTH) >>> (i % WIDTH * Byte.SIZE));
    }
    return digest;
  }

  /** The first, followed by the second. */
  static byte[] join(byte[] digest, byte[] more) {
    if (digest.length == 0 || more.length == 0 || size(digest) + size(more) > MOST_TERMS) {
      return NONE;
    }
    byte[] joined = Arrays.copyOf(digest, digest.length + more.length);
    System.arraycopy(more, 0, joined, digest.length, more.length);
    return joined;
  }

  static int size(byte[] digest) {
    return digest.length / WIDTH;
  }

  static int codeAt(byte[] digest, int index) {
    int at = WIDTH * index;
    return (digest[at] & 0xFF) | (digest[at + 1] & 0xFF) << 8 | (digest[at + 2] & 0xFF) << 16;
  }

  static boolean mayHaveAll(byte[] digest, long[] terms) {
    for (int t = 0; t < terms.length && digest.length > 0; t++) {
      int i = 0;
      while (i < size(digest) && codeAt(digest, i) != code(terms[t])) {
        i++;
      }
      if (i == size(digest)) {
        return false;
      }
    }
    return true;
  }
}
