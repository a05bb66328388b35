package coref.distributor.maintenance;

import coref.inference.schema.ResolutionState.ModelRef;
import coref.model.tuning.Tuning;
import coref.store.Storage;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.OperatorRequests;
import coref.store.worker.BlobModelStore;
import java.io.IOException;
import java.util.Optional;

/**
 * Requests a refit for as long as the model lacks the tuning that an operator wants. One request
 * would not do: a refit that is already rescoring takes it for its own.
 */
public final class TuningWatch {
  private TuningWatch() {}

  /** A refit that was given up is left to the {@link RefitRetrySchedule}. */
  public static void requestRefitIfDue(Manifest published, Storage storage) throws IOException {
    ModelRef model = published.resolution().model();
    if (model == null
        || model.refitGivenUp() != null
        || published.needsUpgrade()
        || isRefitting(published)) {
      return;
    }
    OperatorRequests requests = storage.pointer().requests();
    Optional<Tuning> wanted = requests.tuningFor(published);
    if (wanted.isPresent()
        && !wanted.get().equals(BlobModelStore.load(storage.blobs(), model.address()).tuning())
        && requests.refitRequests() <= published.refitRequests()) {
      requests.requestRefit();
    }
  }

  /** One that is only due, or only a trial, may never take over. */
  private static boolean isRefitting(Manifest published) {
    return published.resolution().refit() != null
        && published.resolution().refit().needsDiskSpace();
  }
}
