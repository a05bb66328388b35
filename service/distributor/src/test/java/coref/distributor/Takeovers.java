package coref.distributor;

import static org.assertj.core.api.Assertions.assertThat;

import coref.distributor.checkpoint.Checkpoint;
import coref.inference.context.InferenceSettings;
import coref.store.BlobStore;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Runs long work under distributors that each end after a few passes, and whose nodes call for
 * slices of different sizes. Each discards all that the checkpoint does not keep.
 */
final class Takeovers {
  private static final String ENDED = "the distributor has ended";

  interface Work {
    Manifest runBy(EpochBuilder builder) throws Exception;
  }

  private final LocalTestEnvironment local;
  private final InferenceSettings settings;
  private int terms;
  private int passes;

  Takeovers(LocalTestEnvironment local, InferenceSettings settings) {
    this.local = local;
    this.settings = settings;
  }

  int terms() {
    return terms;
  }

  /** Those that were let begin. */
  int passes() {
    return passes;
  }

  Manifest run(int passesPerTerm, Work work) throws Exception {
    Set<Long> before = storedBlobs();
    for (terms = 1; terms < 200; terms++) {
      EpochBuilder builder = distributor(passes + passesPerTerm);
      Checkpoint checkpoint = builder.checkpoint();
      checkpoint.onPublished(local.storage.pointer().latest().epoch());
      Set<Long> garbage = storedBlobs();
      garbage.removeAll(before);
      garbage.removeAll(checkpoint.blobs());
      local.storage.blobs().deleteAll(List.copyOf(garbage));
      local.environment.segments().dropCopies(garbage);
      checkpoint.beginAttempt();
      try {
        return work.runBy(builder);
      } catch (IOException | UncheckedIOException e) {
        assertThat(e).hasMessageContaining(ENDED);
      }
    }
    throw new AssertionError("the work does not end");
  }

  private EpochBuilder distributor(int lastPass) {
    InferenceSettings own = settings.withSliceMentions(settings.sliceMentions() * terms);
    return new EpochBuilder(
        local.environment,
        (base, mentions) -> {
          if (passes == lastPass) {
            throw new IOException(ENDED);
          }
          passes++;
          return local.workers.begin(base, mentions);
        },
        own,
        models -> EpochBuilder.inference(models, own));
  }

  private Set<Long> storedBlobs() throws IOException {
    return new HashSet<>(
        local.storage.blobs().list().stream().map(BlobStore.ListedBlob::id).toList());
  }
}
