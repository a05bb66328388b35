package coref.store.segment;

import coref.dataflow.codec.Hashes;
import java.security.SecureRandom;

/** The bytes of a segment, in the heap or in a file. Thread-safe. */
public interface SegmentBytes {
  /**
   * A random number that ties each part of a stored segment to that segment and to its offset
   * there. The manifest has it, so no block of another file passes a check, even in the place of a
   * lost one. See journal/manifest-version-5.md.
   */
  final class Salt {
    /** That of a segment which stays in memory, or was stored before version 8. */
    public static final int NONE = 0;

    private static final SecureRandom RANDOM = new SecureRandom();

    private Salt() {}

    /** Two attempts at one task may write different rows, so no seed would do. */
    public static int draw() {
      return RANDOM.nextInt() | 1;
    }

    /** What the checksum of the part that begins at this offset is xored with. */
    static int mask(int salt, long offset) {
      return salt == NONE ? 0 : (int) Hashes.of(salt, offset);
    }
  }

  long length();

  /** The {@link Salt} of the segment that these bytes are expected to be. */
  default int salt() {
    return Salt.NONE;
  }

  /** The same bytes, expected to be the segment with this salt. */
  default SegmentBytes withSalt(int salt) {
    SegmentBytes bytes = this;
    return new SegmentBytes() {
      @Override
      public long length() {
        return bytes.length();
      }

      @Override
      public int salt() {
        return salt;
      }

      @Override
      public void read(long from, int count, byte[] target) {
        bytes.read(from, count, target);
      }
    };
  }

  /**
   * Fills the start of the target. A copy cannot change between being checked and being used.
   *
   * @throws CorruptSegmentException if the bytes cannot be read
   */
  void read(long from, int count, byte[] target);

  default byte[] copy(long from, int count) {
    requireWithin(from, count);
    byte[] copy = new byte[count];
    read(from, count, copy);
    return copy;
  }

  /** The bytes from offset {@code from} up to {@code end}, at the start of an array. */
  record Window(byte[] bytes, long from, long end) {
    static final Window NONE = new Window(new byte[0], 0, 0);

    boolean holds(long start, long stop) {
      return from <= start && stop <= end;
    }
  }

  /** At least these bytes. It may overwrite the array of {@code unused}, an earlier window. */
  default Window window(long from, int count, Window unused) {
    requireWithin(from, count);
    byte[] target = count <= unused.bytes.length ? unused.bytes : new byte[count];
    read(from, count, target);
    return new Window(target, from, from + count);
  }

  static SegmentBytes wrap(byte[] bytes) {
    return wrap(bytes, 0, bytes.length);
  }

  /** The part of the array from {@code start} up to {@code end}. */
  static SegmentBytes wrap(byte[] bytes, int start, int end) {
    return new SegmentBytes() {
      @Override
      public long length() {
        return end - start;
      }

      @Override
      public void read(long from, int count, byte[] target) {
        requireWithin(from, count);
        System.arraycopy(bytes, start + (int) from, target, 0, count);
      }

      @Override
      public Window window(long from, int count, Window unused) {
        requireWithin(from, count);
        return new Window(bytes, -start, end - start);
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
