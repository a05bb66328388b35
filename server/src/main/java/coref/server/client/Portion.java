package coref.server.client;

import coref.model.BadInputException;
import coref.model.Lines;
import coref.model.MentionJson;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** As many lines of a file as make one request, with their numbers in the file. */
record Portion(Path file, List<byte[]> lines, List<Long> numbers) {
  private static final int BYTES = 1 << 20;

  /** The next lines; none at the end of the file. */
  static Portion read(Path file, Lines source) throws IOException {
    Portion portion = new Portion(file, new ArrayList<>(), new ArrayList<>());
    try {
      for (int bytes = 0; bytes < BYTES && source.next(); ) {
        byte[] line = source.bytes();
        portion.lines.add(line);
        portion.numbers.add(source.number());
        bytes += line.length;
      }
    } catch (BadInputException e) {
      throw new BadInputException(file + ":" + source.number() + ": " + e.getMessage());
    }
    return portion;
  }

  /** Throws for the first bad line, as a gateway would. */
  void check() {
    for (int i = 0; i < lines.size(); i++) {
      try {
        MentionJson.parse(lines.get(i), 0, lines.get(i).length);
      } catch (BadInputException e) {
        throw badLine(i, e.getMessage());
      }
    }
  }

  BadInputException badLine(int index, String detail) {
    return new BadInputException(file + ":" + numbers.get(index) + ": " + detail);
  }

  byte[] body() {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    for (byte[] line : lines) {
      body.writeBytes(line);
      body.write('\n');
    }
    return body.toByteArray();
  }
}
