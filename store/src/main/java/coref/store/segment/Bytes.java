package coref.store.segment;

import java.util.Arrays;

/** The bytes of a segment, in the heap or in a file. Thread-safe. */
interface Bytes {
  long length();

  /**
   * A copy in the heap, which cannot change between being checked and being used.
   *
   * @throws CorruptSegmentException if they cannot be read
   */
  byte[] copy(long from, int count);

  /** Some of the bytes, and the offset of the first. Nobody may change them. */
  record Window(byte[] bytes, long from) {
    static final Window NONE = new Window(new byte[0], 0);

    long end() {
      return from + bytes.length;
    }

    boolean holds(long start, long end) {
      return from <= start && end <= end();
    }
  }

  /** At least these bytes. */
  default Window window(long from, int count) {
    return new Window(copy(from, count), from);
  }

  static Bytes wrap(byte[] bytes) {
    return new Bytes() {
      @Override
      public long length() {
        return bytes.length;
      }

      @Override
      public byte[] copy(long from, int count) {
        requireWithin(from, count);
        return Arrays.copyOfRange(bytes, (int) from, (int) from + count);
      }

      @Override
      public Window window(long from, int count) {
        requireWithin(from, count);
        return new Window(bytes, 0);
      }
    };
  }

  default void requireWithin(long from, int count) {
    if (from < 0 || count < 0 || from > length() - count) {
      throw new CorruptSegmentException(
          count + " bytes at " + from + " are not in a file of " + length());
    }
  }
}
