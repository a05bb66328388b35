package coref.store.pagecache;

import com.sun.jna.Function;
import com.sun.jna.NativeLibrary;
import com.sun.jna.Platform;
import java.io.FileDescriptor;
import java.lang.reflect.Field;
import java.lang.reflect.InaccessibleObjectException;
import java.nio.channels.AsynchronousFileChannel;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/**
 * Takes over the reading ahead in one open file, by {@code posix_fadvise}.
 *
 * <p>Linux knows nothing of a segment's tables. It reads up to megabytes beyond the one that a stage
 * wants, and so fills the page cache with text that no stage reads. See
 * journal/merges-between-days.md.
 *
 * <p>It needs a 64-bit Linux, and a JVM that opens {@code java.io} and {@code sun.nio.ch}, as a
 * node's do. Elsewhere it does nothing, and the system reads ahead as usual.
 */
public interface ReadAdvice {
  ReadAdvice NONE = (from, count) -> {};

  /** Has the bytes brought into the page cache, and does not wait for them. */
  void willRead(long from, long count);

  /** From now on, the channel reads ahead only as the result is told to. */
  static ReadAdvice takeOver(AsynchronousFileChannel channel) {
    return Fadvise.SYSTEM.map(system -> system.takeOver(channel)).orElse(NONE);
  }

  /** The system call, and the fields that lead from a channel to its file descriptor's number. */
  record Fadvise(Function call, Field descriptor, Field number) {
    private static final int RANDOM = 1;
    private static final int WILL_NEED = 3;
    private static final Optional<Fadvise> SYSTEM = find();

    private static Optional<Fadvise> find() {
      try {
        Field descriptor = opened(Class.forName("sun.nio.ch.AsynchronousFileChannelImpl"), "fdObj");
        Field number = opened(FileDescriptor.class, "fd");
        if (Platform.isLinux() && Platform.is64Bit()) {
          NativeLibrary libc = NativeLibrary.getInstance(Platform.C_LIBRARY_NAME);
          return Optional.of(new Fadvise(libc.getFunction("posix_fadvise"), descriptor, number));
        }
      } catch (ReflectiveOperationException | InaccessibleObjectException | LinkageError e) {
        LoggerFactory.getLogger(ReadAdvice.class)
            .debug("Reading ahead is left to the system: {}", e.toString());
      }
      return Optional.empty();
    }

    private static Field opened(Class<?> type, String name) throws NoSuchFieldException {
      Field field = type.getDeclaredField(name);
      field.setAccessible(true);
      return field;
    }

    /** Once the channel is closed, its number may be another file's. A hint does that no harm. */
    private ReadAdvice takeOver(AsynchronousFileChannel channel) {
      try {
        int file = number.getInt(descriptor.get(channel));
        advise(file, 0, 0, RANDOM);
        return (from, count) -> advise(file, from, count, WILL_NEED);
      } catch (IllegalAccessException e) {
        throw new LinkageError("the fields had been opened", e);
      }
    }

    private void advise(int file, long from, long count, int advice) {
      call.invokeInt(new Object[] {file, from, count, advice});
    }
  }
}
