package coref.model.mentions;

import coref.common.BadInputException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Reads files of mentions, and names the file and the line of whatever is wrong. */
public final class MentionFiles {
  private MentionFiles() {}

  /** Returns how many lines the file held, each a mention or a filing. */
  public static long read(Path file, Consumer<Mention> consumer) {
    if (Files.isDirectory(file) || !Files.isReadable(file)) {
      throw new BadInputException(file + ": no such file, or not readable; check the path");
    }
    try (InputStream in = Files.newInputStream(file)) {
      return read(file.toString(), in, consumer);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The same for a stream, which messages call by the name. */
  public static long read(String name, InputStream in, Consumer<Mention> consumer)
      throws IOException {
    long count = 0;
    LineReader lines = new LineReader(in);
    try {
      for (; lines.next(); count++) {
        lines.forEachMention(consumer);
      }
    } catch (BadInputException e) {
      throw new BadInputException(name + ":" + lines.number() + ": " + e.getMessage());
    }
    return count;
  }
}
