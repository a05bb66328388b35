package coref.store.snapshot;

import com.fasterxml.jackson.databind.ObjectMapper;
import coref.store.changelog.Publication;
import coref.store.snapshot.EpochPointer.DeposedException;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;

/** What the distributor stores beside the snapshots, for the status and for its successor. */
public interface DistributorProgress {
  /** What the distributor last recorded. It may lag, and may be of an epoch that is published. */
  EpochAttempts attempts() throws IOException;

  /**
   * Replaces the record of attempts.
   *
   * @throws DeposedException unless the caller leads
   */
  void record(EpochAttempts attempts) throws IOException, DeposedException;

  /** How far the idle search had come when it last said so. It may lag. */
  IdleSearchProgress idleProgress() throws IOException;

  /**
   * Replaces the record of the idle search.
   *
   * @throws DeposedException unless the caller leads
   */
  void record(IdleSearchProgress progress) throws IOException, DeposedException;

  /** What a distributor last recorded. It may lag. */
  EpochAges ages() throws IOException;

  /**
   * Replaces the record of ages.
   *
   * @throws DeposedException unless the caller leads
   */
  void record(EpochAges ages) throws IOException, DeposedException;

  /** It may lag, and may be of an older snapshot. */
  Publication publication() throws IOException;

  /**
   * Replaces the record of the newest snapshot's time.
   *
   * @throws DeposedException unless the caller leads
   */
  void record(Publication publication) throws IOException, DeposedException;

  /** What the distributor last found to be lost. It may lag, and may be of an older snapshot. */
  DataLoss dataLoss() throws IOException;

  /**
   * Replaces the record of damage.
   *
   * @throws DeposedException unless the caller leads
   */
  void record(DataLoss dataLoss) throws IOException, DeposedException;

  /** For how long distributors have waited for the nodes that may have what is lost. It may lag. */
  Duration waitForNodes() throws IOException;

  /**
   * Replaces that time.
   *
   * @throws DeposedException unless the caller leads
   */
  void recordWaitForNodes(Duration waited) throws IOException, DeposedException;

  /** What long work has finished. It may be of an older snapshot. */
  Optional<CheckpointRef> checkpoint() throws IOException;

  /**
   * Replaces or removes the checkpoint.
   *
   * @throws DeposedException unless the caller leads
   */
  void recordCheckpoint(Optional<CheckpointRef> checkpoint) throws IOException, DeposedException;

  /**
   * Names the blob that holds the finished steps of a rebuild, an upgrade, a restore or a salvage.
   *
   * @param published the epoch that was the newest. Once it is not, the steps are of no use
   * @param hash of the blob's bytes
   * @param workedMillis how long the steps took
   * @param failures of attempts since the last step was finished
   * @param failedMillis for how long those have gone on
   * @param takeovers the distributors in a row that have neither finished a step nor met a failure
   */
  record CheckpointRef(
      long published,
      long blob,
      long hash,
      long workedMillis,
      int failures,
      long failedMillis,
      int takeovers) {
    private static final ObjectMapper JSON = new ObjectMapper();

    public CheckpointRef afterFailure(long millis) {
      return new CheckpointRef(
          published, blob, hash, workedMillis, failures + 1, failedMillis + millis, 0);
    }

    public CheckpointRef afterTakeover() {
      return new CheckpointRef(
          published, blob, hash, workedMillis, failures, failedMillis, takeovers + 1);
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
}
