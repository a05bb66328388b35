package coref.distributor.rebuild;

import coref.dataflow.codec.Hashes;
import coref.store.Storage;
import coref.store.restore.RestoreStaging;
import coref.store.restore.RestoreSubmission;
import coref.store.restore.RestoredAccess;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Provenance;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/** Lets a restore be published only while the very upload that it has read is still staged. */
public final class RestoreClaim {
  private final Storage storage;
  private final RestoreStaging staging;

  /** What the last attempt has read. An abort does not end that attempt. */
  private List<RestoreSubmission> read = List.of();

  public RestoreClaim(Storage storage) {
    this.storage = storage;
    this.staging = new RestoreStaging(storage.blobs());
  }

  void beginAttempt(RestoreStaging.StagingState staged) {
    read = staged.slices();
  }

  /** This distributor is not publishing, and once it is known to lead, no earlier one can. */
  void withdraw() throws IOException {
    List<Long> claims = staging.claims();
    if (!claims.isEmpty()) {
      new RestoredAccess(storage).withdraw();
      storage.blobs().deleteAll(claims);
    }
  }

  void claim(Manifest next) throws IOException {
    Provenance.RestoreInfo restore = next.provenance().restore();
    if (restore != null && restore.epoch() == next.epoch()) {
      List<RestoreSubmission> submissions =
          staging
              .claim(restore.export(), restore.epoch())
              .filter(this::includeAllThatWasRead)
              .orElseThrow(() -> new IOException("The restore was aborted"));
      new RestoredAccess(storage).store(submissions, restore);
    }
  }

  /** A reader's export and an administrator's of one epoch have the same name. */
  private boolean includeAllThatWasRead(List<RestoreSubmission> submissions) {
    long[] staged = chunkHashes(submissions).sorted().toArray();
    return chunkHashes(read).allMatch(chunk -> Arrays.binarySearch(staged, chunk) >= 0);
  }

  static LongStream chunkHashes(List<RestoreSubmission> submissions) {
    return submissions.stream()
        .flatMap(slice -> slice.chunks().stream())
        .mapToLong(chunk -> Hashes.of(chunk.toString()));
  }
}
