package coref.server.gateway.ingest;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.Map;

/**
 * A durable counter for each process of a gateway. An older copy of the disks lacks the later
 * stamps for good, since the processes that start on it count under new ids. For one thread.
 */
final class VersionVector {
  private static final String DOCUMENT = "stamps";

  record Stamp(long process, long count) {}

  private final NoteStore notes;
  private final long process = new SecureRandom().nextLong();
  private long count;

  VersionVector(NoteStore notes) {
    this.notes = notes;
  }

  Stamp next() throws IOException {
    var unused = increment();
    return new Stamp(process, count);
  }

  boolean includes(Stamp stamp) throws IOException {
    // Only a write is confirmed by three disks, which proves that the stamp is missing.
    return includes(notes.read(DOCUMENT), stamp) || includes(increment(), stamp);
  }

  private static boolean includes(Map<String, String> counts, Stamp stamp) {
    return Long.parseLong(counts.getOrDefault(Long.toHexString(stamp.process), "0")) >= stamp.count;
  }

  private Map<String, String> increment() throws IOException {
    return notes.keep(
        DOCUMENT, Long.toHexString(process), Long.toString(++count), /* replaces= */ true);
  }
}
