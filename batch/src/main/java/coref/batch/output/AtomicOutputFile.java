package coref.batch.output;

import coref.model.mentions.BadInputException;
import coref.store.DurableFiles;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;

/** A file that appears whole or not at all. */
public final class AtomicOutputFile {

  private AtomicOutputFile() {}

  /** Finds out before the work, not after it, that the file cannot be written. Null is fine. */
  public static void check(Path file, List<Path> inputs) {
    if (file == null) {
      return;
    }
    Path absolute = file.toAbsolutePath().normalize();
    if (Files.isDirectory(file) || !Files.isDirectory(absolute.getParent())) {
      throw new BadInputException(
          file + ": cannot be written; name a file in a folder that exists");
    }
    if (inputs.stream().anyMatch(input -> input.toAbsolutePath().normalize().equals(absolute))) {
      throw new BadInputException(file + ": is also an input; name another file for the output");
    }
  }

  public static void write(Path file, DurableFiles.Content content) throws IOException {
    // A device, a pipe or a link, such as /dev/stdout, must not be replaced.
    if (Files.exists(file) && !Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)) {
      try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(file), 1 << 16)) {
        content.writeTo(out);
      }
    } else {
      DurableFiles.writeAtomically(file, content);
    }
  }
}
