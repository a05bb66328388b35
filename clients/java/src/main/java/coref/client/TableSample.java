package coref.client;

import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * The rows of a table that a service compares with what it holds: the first ones, since a short
 * table numbered from 1 overlaps only those, and as many from all the rest.
 */
public final class TableSample {
  private static final int HALF = 1000;
  private static final int MAX_BYTES = 2 << 20;

  private final List<byte[]> first = new ArrayList<>();
  private final List<byte[]> others = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(0);
  private long rest;

  public void add(Mention row) {
    if (first.size() < HALF) {
      first.add(line(row));
    } else if (rest++ < HALF) {
      others.add(line(row));
    } else {
      long place = random.nextLong(rest);
      if (place < HALF) {
        others.set((int) place, line(row));
      }
    }
  }

  private static byte[] line(Mention row) {
    return MentionJson.toBytes(
        new Mention(
            row.id(), null, row.type(), row.name(), row.attrs(), null, row.revision(), Map.of()));
  }

  /**
   * The samples to have checked, as NDJSON. In a long table the first rows must not outvote all the
   * rest, so that is checked by itself as well.
   */
  public List<byte[]> bodies() {
    ByteArrayOutputStream ofRest = new ByteArrayOutputStream();
    others.forEach(line -> append(line, ofRest));
    return rest > HALF ? List.of(bothHalves(), ofRest.toByteArray()) : List.of(bothHalves());
  }

  /** Of wide rows there are fewer, taken from both halves in turn. */
  private byte[] bothHalves() {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    for (int i = 0; i < first.size(); i++) {
      append(first.get(i), body);
      if (i < others.size()) {
        append(others.get(i), body);
      }
    }
    return body.toByteArray();
  }

  private static void append(byte[] line, ByteArrayOutputStream body) {
    if (body.size() + line.length < MAX_BYTES) {
      body.writeBytes(line);
      body.write('\n');
    }
  }
}
