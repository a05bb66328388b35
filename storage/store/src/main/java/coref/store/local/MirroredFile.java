package coref.store.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.common.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * A small file of text that cannot be made again, with a copy beside it that has a checksum. The
 * copy counts unless it is damaged or missing, as in the folder of an older version.
 */
final class MirroredFile {
  /** The first format of the record whose writers keep the copies. */
  static final int FIRST_RECORD = 5;

  private MirroredFile() {}

  static Optional<String> read(Path file) throws IOException {
    Optional<String> checked = DurableFiles.readChecked(copyOf(file));
    return checked.isPresent() || Files.notExists(file)
        ? checked
        : Optional.of(new String(Files.readAllBytes(file), UTF_8));
  }

  static void write(Path file, String text) throws IOException {
    DurableFiles.replaceChecked(copyOf(file), text);
    DurableFiles.replace(file, text.getBytes(UTF_8));
  }

  /** Lets the files in these folders count as they are. */
  static void dropCopies(Path... folders) throws IOException {
    for (Path folder : folders) {
      if (Files.isDirectory(folder)) {
        for (String name : DurableFiles.names(folder, ".*\\.checked")) {
          Files.delete(folder.resolve(name));
        }
        DurableFiles.sync(folder);
      }
    }
  }

  /** Zero if it was never written. */
  static long readCounter(Path file) throws IOException {
    try {
      return Long.parseLong(read(file).orElse("0").strip());
    } catch (NumberFormatException e) {
      throw new IOException(file + " is damaged. Restore the folder from a backup", e);
    }
  }

  static void writeCounter(Path file, long value) throws IOException {
    write(file, value + "\n");
  }

  private static Path copyOf(Path file) {
    return file.resolveSibling(file.getFileName() + ".checked");
  }
}
