package coref.cluster.node;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Small files that must be whole after a loss of power. Only their owner can read them. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Writes nothing if the file has these contents already, so it then works on a full disk. */
  public static void replace(Path file, byte[] contents) throws IOException {
    if (Files.exists(file) && Arrays.equals(Files.readAllBytes(file), contents)) {
      return;
    }
    Path folder = Files.createDirectories(file.toAbsolutePath().getParent());
    Path temporary = Files.createTempFile(folder, "." + file.getFileName(), ".tmp");
    try {
      Files.write(temporary, contents);
      try (FileChannel channel = FileChannel.open(temporary, WRITE)) {
        channel.force(true);
      }
      Files.move(temporary, file, ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporary);
    }
    try (FileChannel channel = FileChannel.open(folder, READ)) {
      channel.force(true);
    }
  }
}
