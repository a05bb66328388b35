package coref.cluster.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.CRC32;

/** Small files that must be whole after a loss of power. Only their owner can read them. */
public final class DurableFiles {
  private static final String CHECKSUM = "crc32=";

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
      sync(temporary);
      Files.move(temporary, file, ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporary);
    }
    sync(folder);
  }

  /** The same for lines of text, followed by a line with their checksum. */
  public static void replaceChecked(Path file, String lines) throws IOException {
    replace(file, (lines + checksumLine(lines)).getBytes(UTF_8));
  }

  /** What {@link #replaceChecked} wrote, unless the file is absent or damaged. */
  public static Optional<String> readChecked(Path file) throws IOException {
    try {
      String text = new String(Files.readAllBytes(file), UTF_8);
      String lines = text.substring(0, Math.max(0, text.lastIndexOf(CHECKSUM)));
      return text.equals(lines + checksumLine(lines)) ? Optional.of(lines) : Optional.empty();
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
  }

  private static String checksumLine(String lines) {
    CRC32 crc = new CRC32();
    crc.update(lines.getBytes(UTF_8));
    return CHECKSUM + crc.getValue() + "\n";
  }

  /** Forces a file's contents, or a folder's list of names, to the disk. */
  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      channel.force(true);
    }
  }

  /** Does nothing if the folder is not there. */
  public static void deleteTree(Path folder) throws IOException {
    if (Files.exists(folder)) {
      try (Stream<Path> tree = Files.walk(folder)) {
        for (Path path : tree.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }
}
