package coref.client;

import coref.common.BadInputException;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** As many lines as make one request, with their places in the files. */
final class IngestBatch {
  static final int BYTES = 1 << 20;

  /** More than a filing grows to, and a line less than a gateway takes. */
  private static final int MAX_BYTES = 30 << 20;

  private static final int CLIENTS_PER_STEP = 200;
  private static final int MAX_STEPS = 4;

  private final List<Object> files = new ArrayList<>();
  private final List<byte[]> lines = new ArrayList<>();
  private final List<Long> numbers = new ArrayList<>();
  private final LineKind kind;
  private int bytes;

  IngestBatch(LineKind kind) {
    this.kind = kind;
  }

  LineKind kind() {
    return kind;
  }

  /** The file, or the stream, is what messages name. */
  void add(Object file, long number, byte[] line) {
    files.add(file);
    lines.add(line);
    numbers.add(number);
    bytes += line.length;
  }

  /** Each request costs a transaction of ZooKeeper, so hundreds of clients send larger ones. */
  static int bytesAmong(int clients) {
    return BYTES * Math.max(1, Math.min(clients / CLIENTS_PER_STEP, MAX_STEPS));
  }

  /** The mentions of a filing have one line's number, and stay in one request. */
  boolean endsBefore(long number, int wantedBytes) {
    boolean continuesLine = kind == LineKind.MENTIONS && number == numbers.get(numbers.size() - 1);
    return bytes >= (continuesLine ? MAX_BYTES : wantedBytes);
  }

  List<byte[]> lines() {
    return lines;
  }

  Object file(int index) {
    return files.get(index);
  }

  long number(int index) {
    return numbers.get(index);
  }

  /** Returns the lines' mentions. Throws for the first bad line, as a gateway would. */
  List<Mention> check(CorefClient client) throws IOException, InterruptedException {
    List<Mention> mentions = new ArrayList<>(lines.size());
    MentionCheck service = new MentionCheck(client);
    for (int i = 0; i < lines.size(); i++) {
      try {
        mentions.add(service.check(MentionJson.parse(lines.get(i), 0, lines.get(i).length)));
      } catch (BadInputException e) {
        throw badLine(i, e.getMessage());
      }
    }
    return mentions;
  }

  BadInputException badLine(int index, String detail) {
    return new BadInputException(file(index) + ":" + number(index) + ": " + detail);
  }

  byte[] body() {
    ByteBuffer body = ByteBuffer.allocate(bytes + lines.size());
    lines.forEach(line -> body.put(line).put((byte) '\n'));
    return body.array();
  }
}
