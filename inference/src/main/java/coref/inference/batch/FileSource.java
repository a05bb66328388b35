package coref.inference.batch;

import coref.inference.rounds.Source;
import coref.model.BadInputException;
import coref.model.Lines;
import coref.model.Mention;
import coref.model.MentionFiles;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** Files of mentions. Each is cut into ranges of bytes, and a line belongs where it begins. */
public final class FileSource implements Source {
  private static final long serialVersionUID = 1L;

  private final transient List<Path> files;

  /** Refuses a file that is missing or holds no mention. */
  public FileSource(List<Path> files) {
    this.files = List.copyOf(files);
    for (Path file : files) {
      if (!Files.isReadable(file) || Files.isDirectory(file)) {
        throw new BadInputException(file + ": no such file, or not readable; check the path");
      }
      if (Files.isRegularFile(file) && isBlank(file)) {
        throw empty(file);
      }
    }
  }

  @Override
  public void read(int part, int parts, Consumer<Mention> consumer) {
    for (Path file : files) {
      if (Files.isRegularFile(file)) {
        readRange(file, part, parts, consumer);
      } else if (part == 0 && MentionFiles.read(file, consumer) == 0) {
        throw empty(file); // A pipe can be read only once, from its start.
      }
    }
  }

  private static void readRange(Path file, int part, int parts, Consumer<Mention> consumer) {
    try (FileChannel channel = FileChannel.open(file)) {
      long from = lineStart(channel, channel.size() * part / parts);
      long to = lineStart(channel, channel.size() * (part + 1) / parts);
      Lines lines = new Lines(Channels.newInputStream(channel.position(from)));
      while (lines.next() && from + lines.offset() < to) {
        consumer.accept(lines.mention());
      }
    } catch (BadInputException e) {
      // Only a reader from the start knows the line's number, and which mistake is the first.
      MentionFiles.read(file, mention -> {});
      throw e;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The start of the first line that begins at or after the position. */
  private static long lineStart(FileChannel channel, long position) throws IOException {
    if (position == 0) {
      return 0;
    }
    InputStream in =
        new BufferedInputStream(Channels.newInputStream(channel.position(position - 1)));
    for (int next; (next = in.read()) != '\n' && next != -1; ) {
      position++;
    }
    return position;
  }

  private static boolean isBlank(Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      return !new Lines(in).next();
    } catch (BadInputException tooLong) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static BadInputException empty(Path file) {
    return new BadInputException(file + ":1: the file is empty; expected one mention on each line");
  }
}
