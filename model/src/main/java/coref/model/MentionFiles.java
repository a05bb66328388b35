package coref.model;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Reads files of mentions, and names the file and the line of whatever is wrong. */
public final class MentionFiles {
  private MentionFiles() {}

  /** Returns how many mentions the file held. */
  public static long read(Path file, Consumer<Mention> consumer) {
    if (Files.isDirectory(file) || !Files.isReadable(file)) {
      throw new BadInputException(file + ": no such file, or not readable; check the path");
    }
    long count = 0;
    try (InputStream in = Files.newInputStream(file)) {
      Lines lines = new Lines(in);
      try {
        for (; lines.next(); count++) {
          consumer.accept(lines.mention());
        }
      } catch (BadInputException e) {
        throw new BadInputException(file + ":" + lines.number() + ": " + e.getMessage());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return count;
  }
}
