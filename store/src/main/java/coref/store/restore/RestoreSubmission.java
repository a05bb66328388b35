package coref.store.restore;

import coref.inference.dataflow.Sharding;
import coref.model.mentions.BadInputException;
import coref.store.BlobStore;
import coref.store.export.SnapshotClaim;
import java.util.List;

/**
 * A client's statement that one slice of an export has been uploaded in full.
 *
 * @param snapshot what the whole export claims
 * @param above the restored epoch is higher than this, and than the export's
 */
public record RestoreSubmission(
    SnapshotClaim snapshot, int part, int parts, long above, List<StagedChunk> chunks) {
  /** That leaves the service half of all epoch numbers. */
  private static final long MAX_EPOCH = BlobStore.STAGED / 2;

  public RestoreSubmission {
    if (snapshot == null || chunks == null || chunks.stream().anyMatch(chunk -> chunk == null)) {
      throw new BadInputException("\"snapshot\" and \"chunks\" are required");
    }
    if (part < 0 || part >= parts || parts > Sharding.BUCKETS) {
      throw new BadInputException("there is no slice %d of %d".formatted(part, parts));
    }
    if (Math.min(snapshot.epoch(), above) < 0 || Math.max(snapshot.epoch(), above) > MAX_EPOCH) {
      throw new BadInputException("the epoch to go on from is not between 0 and " + MAX_EPOCH);
    }
  }

  /** Names the export. All of its slices have the same name. */
  public String export() {

    return "epoch %d, %d mentions in %d entities, score %d, %s"
        .formatted(
            snapshot.epoch(),
            snapshot.mentions(),
            snapshot.entities(),
            snapshot.score(),
            parts == 1 ? "whole" : "in " + parts + " slices");
  }
}
