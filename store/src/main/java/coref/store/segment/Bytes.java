package coref.store.segment;

import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.Consumer;

/**
 * The bytes of a segment, in the heap or mapped from a file of any length. Thread-safe.
 *
 * <p>A buffer ends at 2 GiB, so a file is mapped as overlapping windows, one starting at each GiB.
 * Whatever starts in the first half of a window also ends in that window.
 */
final class Bytes {
  private static final int WINDOW_BITS = 30;
  private static final int IN_WINDOW = (1 << WINDOW_BITS) - 1;

  private final ByteBuffer[] windows;
  private final long length;

  private Bytes(ByteBuffer[] windows, long length) {
    this.windows = windows;
    this.length = length;
  }

  /** Wraps up to a GiB. */
  static Bytes wrap(byte[] bytes) {
    ByteBuffer whole = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    return new Bytes(new ByteBuffer[] {whole}, bytes.length);
  }

  static Bytes map(Path file, Consumer<ByteBuffer> advice) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      long length = channel.size();
      ByteBuffer[] windows = new ByteBuffer[(int) (length >>> WINDOW_BITS) + 1];
      for (int i = 0; i < windows.length; i++) {
        long start = (long) i << WINDOW_BITS;
        long size = Math.min(length - start, Integer.MAX_VALUE);
        windows[i] =
            channel.map(FileChannel.MapMode.READ_ONLY, start, size).order(ByteOrder.LITTLE_ENDIAN);
        advice.accept(windows[i]);
      }
      return new Bytes(windows, length);
    }
  }

  long length() {
    return length;
  }

  long fixed64(long at) {
    return windows[(int) (at >>> WINDOW_BITS)].getLong((int) at & IN_WINDOW);
  }

  int fixed32(long at) {
    return windows[(int) (at >>> WINDOW_BITS)].getInt((int) at & IN_WINDOW);
  }

  /** A copy in the heap, which cannot change between being checked and being used. */
  byte[] copy(long from, long count) {
    if (from < 0 || count < 0 || count > IN_WINDOW || from > length - count) {
      throw new CorruptSegmentException(
          count + " bytes at " + from + " are not in a file of " + length);
    }
    byte[] copy = new byte[(int) count];
    windows[(int) (from >>> WINDOW_BITS)].get((int) from & IN_WINDOW, copy);
    return copy;
  }

  /**
   * Unmaps a file that nobody reads any more. Left to the garbage collector, deleted files would
   * keep their disk space for as long as the heap is quiet. Java 17 has no official way to do this.
   */
  void unmap() {
    try {
      Class<?> unsafe = Class.forName("sun.misc.Unsafe");
      Field instance = unsafe.getDeclaredField("theUnsafe");
      instance.setAccessible(true);
      for (ByteBuffer window : windows) {
        unsafe.getMethod("invokeCleaner", ByteBuffer.class).invoke(instance.get(null), window);
      }
    } catch (ReflectiveOperationException e) {
      // This JVM does not allow it, and its garbage collector will.
    }
  }
}
