package coref.store.snapshot;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.Optional;

/**
 * Names the blob that holds the finished steps of a rebuild, an upgrade, a restore or a salvage.
 *
 * @param published the epoch that was the newest. Once it is not, the steps are of no use
 * @param hash of the blob's bytes
 * @param workedMillis how long the steps took
 * @param failures of attempts since the last step was finished
 * @param failedMillis for how long those have gone on
 */
public record CheckpointRef(
    long published, long blob, long hash, long workedMillis, int failures, long failedMillis) {
  private static final ObjectMapper JSON = new ObjectMapper();

  public CheckpointRef afterFailure(long millis) {
    return new CheckpointRef(
        published, blob, hash, workedMillis, failures + 1, failedMillis + millis);
  }

  public byte[] toBytes() throws IOException {
    return JSON.writeValueAsBytes(this);
  }

  /** Bytes that this version cannot read count as none, which only costs repeating the steps. */
  public static Optional<CheckpointRef> fromBytes(byte[] bytes) {
    try {
      return Optional.of(JSON.readValue(bytes, CheckpointRef.class));
    } catch (IOException e) {
      return Optional.empty();
    }
  }
}
