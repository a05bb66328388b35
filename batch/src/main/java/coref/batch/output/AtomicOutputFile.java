package coref.batch.output;

import coref.model.mentions.BadInputException;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/** A file that appears whole or not at all. */
public final class AtomicOutputFile {
  public interface Content {
    void writeTo(OutputStream out) throws IOException;
  }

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

  public static void write(Path file, Content content) throws IOException {
    // A device, a pipe or a link, such as /dev/stdout, must not be replaced.
    boolean inPlace = Files.exists(file) && !Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS);
    String partial = "." + file.getFileName() + "." + ProcessHandle.current().pid() + ".partial";
    Path target = inPlace ? file : file.resolveSibling(partial);
    try {
      try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(target), 1 << 16)) {
        content.writeTo(out);
      }
      if (!inPlace) {
        Files.move(target, file, StandardCopyOption.ATOMIC_MOVE);
      }
    } finally {
      if (!inPlace) {
        Files.deleteIfExists(target);
      }
    }
  }
}
