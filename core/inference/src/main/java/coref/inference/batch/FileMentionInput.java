package coref.inference.batch;

import coref.common.BadInputException;
import coref.inference.stages.admission.MentionInput;
import coref.model.mentions.LineReader;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionFiles;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.zip.ZipException;

/**
 * Files of NDJSON. Taken end to end, they are cut into one range of bytes for each part, and a line
 * belongs to the range in which it begins. A pipe or a gzipped file is read whole by one part.
 */
public final class FileMentionInput implements MentionInput {
  private static final long serialVersionUID = 1L;

  private final List<InputFile> files;

  public FileMentionInput(List<? extends InputFile> files) {
    this.files = List.copyOf(files);
  }

  /** Whether reading can begin in the middle of the file. */
  public static boolean isSplittable(InputFile file) {
    return file.size() != InputFile.UNKNOWN_SIZE && file.isSeekable() && !isGzipped(file);
  }

  private static boolean isGzipped(InputFile file) {
    return file.shortName().toLowerCase(Locale.ROOT).endsWith(".gz");
  }

  @Override
  public void read(int part, int parts, Consumer<Mention> consumer) {
    long total =
        files.stream().filter(FileMentionInput::isSplittable).mapToLong(InputFile::size).sum();
    long from = total * part / parts;
    long to = total * (part + 1) / parts;
    try {
      for (int i = 0; i < files.size(); i++) {
        InputFile file = files.get(i);
        if (i % parts == part) {
          takeFile(file, consumer);
        }
        if (isSplittable(file)) {
          readRange(file, Math.max(from, 0), Math.min(to, file.size()), consumer);
          from -= file.size();
          to -= file.size();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Exactly one part checks each file as a whole, and refuses it if it holds no mention. */
  private static void takeFile(InputFile file, Consumer<Mention> consumer) throws IOException {
    boolean empty = isSplittable(file) ? isBlank(file) : readWhole(file, consumer) == 0;
    if (empty && !file.inFolder()) {
      throw new BadInputException(
          file + ":1: the file is empty; expected one mention on each line");
    }
  }

  private static long readWhole(InputFile file, Consumer<Mention> consumer) throws IOException {
    try (InputStream stored = file.open(0);
        InputStream in = unzipped(file, stored)) {
      return MentionFiles.read(file.toString(), in, consumer);
    } catch (ZipException | EOFException e) {
      throw new BadInputException(file + ": the file is damaged or cut short; fetch it again");
    }
  }

  /** The text of a file whose name may say that it is gzipped. */
  public static InputStream unzipped(InputFile file, InputStream stored) throws IOException {
    return isGzipped(file) ? new StrictGzipInputStream(stored) : stored;
  }

  private static void readRange(InputFile file, long from, long to, Consumer<Mention> consumer)
      throws IOException {
    if (from >= to) {
      return;
    }
    try (InputStream in = new BufferedInputStream(file.open(Math.max(from - 1, 0)))) {
      long start = from == 0 ? 0 : from + skipLine(in);
      for (LineReader lines = new LineReader(in);
          start < to && lines.next() && start + lines.offset() < to; ) {
        lines.forEachMention(consumer);
      }
    } catch (BadInputException e) {
      // Read from the start, to report the first error with its line number.
      readWhole(file, mention -> {});
      throw e;
    }
  }

  /** Reads through the next line break, and returns how many bytes came before it. */
  private static long skipLine(InputStream in) throws IOException {
    long skipped = 0;
    for (int next; (next = in.read()) != '\n' && next != -1; ) {
      skipped++;
    }
    return skipped;
  }

  private static boolean isBlank(InputFile file) throws IOException {
    try (InputStream in = file.open(0)) {
      return !new LineReader(in).next();
    } catch (BadInputException tooLong) {
      return false;
    }
  }
}
