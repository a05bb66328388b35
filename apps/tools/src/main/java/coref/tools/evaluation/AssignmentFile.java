package coref.tools.evaluation;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.common.BadInputException;
import coref.dataflow.codec.Hashes;
import coref.model.mentions.LineReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;

/** A file of {@code mention id<TAB>entity id} lines, which may end in a confidence. */
public record AssignmentFile(Path path) {
  private static final Pattern CONFIDENCE = Pattern.compile("\t(0\\.\\d+)?");

  /** Gives each line's mention and entity. Whatever either side refuses gets the file and line. */
  public void forEach(BiConsumer<String, String> consumer) {
    if (Files.isDirectory(path) || !Files.isReadable(path)) {
      throw new BadInputException(path + ": no such file, or not readable; check the path");
    }
    try (InputStream in = Files.newInputStream(path)) {
      LineReader lines = new LineReader(in).keepingByteOrderMark();
      try {
        while (lines.next()) {
          split(decode(lines.bytes()), consumer);
        }
      } catch (BadInputException e) {
        throw new BadInputException(path + ":" + lines.number() + ": " + e.getMessage());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String decode(byte[] line) {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(line)).toString();
    } catch (CharacterCodingException e) {
      throw new BadInputException("the line is not UTF-8; convert the file");
    }
  }

  private static void split(String line, BiConsumer<String, String> consumer) {
    int tab = line.indexOf('\t');
    int second = line.indexOf('\t', tab + 1);
    int end = second < 0 ? line.length() : second;
    if (tab <= 0
        || tab == end - 1
        || (second >= 0 && !CONFIDENCE.matcher(line.substring(end)).matches())) {
      throw new BadInputException("expected a mention id, one tab and an entity id");
    }
    // Nothing tells a byte order mark from an id that begins with one, so it counts on no line.
    int start = 0;
    while (line.charAt(start) == '\uFEFF') {
      start++;
    }
    consumer.accept(line.substring(start, tab), line.substring(tab + 1, end));
  }

  /** Refuses the file at the given occurrence, counted from 1, of the mention with this hash. */
  BadInputException refuse(long mentionHash, int occurrence, String complaint) {
    int[] seen = {0};
    try {
      forEach(
          (mention, entity) -> {
            if (Hashes.of(mention) == mentionHash && ++seen[0] == occurrence) {
              throw new BadInputException("mention \"" + mention + "\" " + complaint);
            }
          });
    } catch (BadInputException located) {
      return located;
    }
    return new BadInputException(path + ": a mention " + complaint); // A pipe is read only once.
  }
}
