package coref.server.client;

import com.fasterxml.jackson.databind.JsonNode;
import coref.model.mentions.BadInputException;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import coref.server.Revisions;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** As many lines of a file as make one request, with their numbers in the file. */
final class IngestBatch {
  private static final int BYTES = 1 << 20;

  private final Path file;
  private final List<byte[]> lines = new ArrayList<>();
  private final List<Long> numbers = new ArrayList<>();
  private final boolean replacing;
  private int bytes;

  IngestBatch(Path file, boolean replacing) {
    this.file = file;
    this.replacing = replacing;
  }

  /** Whether its lines replace the rows of earlier loads. */
  boolean isReplacing() {
    return replacing;
  }

  void add(byte[] line, long number) {
    lines.add(line);
    numbers.add(number);
    bytes += line.length;
  }

  boolean isFull() {
    return bytes >= BYTES;
  }

  List<byte[]> lines() {
    return lines;
  }

  /** Throws for the first bad line, as a gateway would. */
  void check(CorefClient client) throws IOException, InterruptedException {
    long max = Revisions.BASE_MAX;
    for (int i = 0; i < lines.size(); i++) {
      try {
        Mention mention = MentionJson.parse(lines.get(i), 0, lines.get(i).length);
        if (mention.revision() > max) {
          JsonNode latest = client.latest();
          max =
              Revisions.max(
                  latest.path("epoch").asLong(), latest.path("restored_revision").asLong());
          Revisions.check(mention, max);
        }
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
