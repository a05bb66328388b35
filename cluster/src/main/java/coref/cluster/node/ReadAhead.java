package coref.cluster.node;

import com.sun.jna.Native;
import com.sun.jna.NativeLibrary;
import com.sun.jna.Platform;
import java.nio.ByteBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On a page that is not in memory, the kernel reads its neighbours too, often megabytes of them.
 * Once a node's shards outgrow its memory, each look-up would so push out what the next ones need.
 */
public final class ReadAhead {
  private static final Logger LOG = LoggerFactory.getLogger(ReadAhead.class);
  private static final int MADV_RANDOM = 1;

  private ReadAhead() {}

  /** For this process's mapping of a file, which begins at a page. Failure costs only speed. */
  public static void turnOff(ByteBuffer mapping) {
    if (mapping.capacity() == 0) {
      return;
    }
    try {
      Object[] arguments = {
        Native.getDirectBufferPointer(mapping), (long) mapping.capacity(), MADV_RANDOM
      };
      if (NativeLibrary.getInstance(Platform.C_LIBRARY_NAME)
              .getFunction("madvise")
              .invokeInt(arguments)
          != 0) {
        LOG.warn("madvise failed with error {}", Native.getLastError());
      }
    } catch (LinkageError e) {
      LOG.warn("Cannot call madvise: {}", e.toString());
    }
  }
}
