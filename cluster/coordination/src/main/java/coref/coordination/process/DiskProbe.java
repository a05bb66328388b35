package coref.coordination.process;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;

/** Finds out whether a disk still answers, and whether it can be written. */
public final class DiskProbe {
  public static final Duration INTERVAL = Duration.ofSeconds(2);

  /** With less, neither a worker nor a distributor can do anything. */
  private static final long MIN_FREE_BYTES = 16 << 20;

  private DiskProbe() {}

  /**
   * Writes a byte to the file {@code probe} in the folder, and syncs it. On a disk that hangs, so
   * does this call.
   *
   * @return false if the disk is full, or refuses the write
   */
  public static boolean write(Path folder) {
    try (FileChannel file = FileChannel.open(folder.resolve("probe"), CREATE, WRITE)) {
      file.write(ByteBuffer.allocate(1));
      file.force(false);
      return !isFull(folder);
    } catch (IOException e) {
      return false;
    }
  }

  public static boolean isFull(Path folder) {
    return folder.toFile().getUsableSpace() < MIN_FREE_BYTES;
  }
}
