package coref.distributor.rebuild;

import coref.inference.schema.ResolutionState;
import coref.inference.schema.ResolutionState.RefitPhase;
import coref.inference.schema.ResolutionState.RefitProgress;
import coref.model.Model;
import coref.model.tuning.Tuning;
import coref.store.BlobStore;
import coref.store.Storage;
import coref.store.snapshot.Manifest;
import coref.store.worker.BlobModelStore;
import java.io.IOException;

/** Carries a tuning over a restore or an upgrade. */
final class RestoredTuning {
  private RestoredTuning() {}

  /**
   * The snapshot with the tuning that is wanted. An older version's has it only in its model, which
   * must be readable unless it is gone. If the model lacks it, a refit is owed, so that it does not
   * count as settled.
   */
  static Manifest appliedTo(Manifest base, Storage storage) throws IOException {
    ResolutionState resolution = base.resolution();
    if (resolution.model() == null) {
      return base;
    }
    Tuning inForce;
    try {
      inForce =
          Model.tuningOf(BlobModelStore.bytesOf(storage.blobs(), resolution.model().address()));
    } catch (BlobStore.UnreadableBlobException e) {
      long blob = Manifest.blobOfModel(resolution.model().address());
      if (BlobStore.isAmong(storage.blobs().list().stream()).test(blob)) {
        throw e;
      }
      return base;
    }
    Manifest wanting =
        base.provenance().tuning() == null ? base.with(base.provenance().wanting(inForce)) : base;
    boolean isFittedAnew = base.provenance().format().model() != Model.format();
    return isFittedAnew
            || resolution.refit() != null
            || storage.pointer().requests().tuningFor(wanting).orElseThrow().equals(inForce)
        ? wanting
        : wanting.with(
            resolution.with(resolution.model(), new RefitProgress(RefitPhase.OWED, null, null, 0)));
  }
}
