package coref.distributor.rebuild;

import coref.distributor.backup.OwnBackups;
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
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries a tuning over a restore or an upgrade. */
public final class RestoredTuning {
  private static final Logger LOG = LoggerFactory.getLogger(RestoredTuning.class);

  private RestoredTuning() {}

  static Manifest appliedTo(Manifest base, Storage storage) throws IOException {
    return appliedTo(base, storage, Set.of());
  }

  /**
   * The snapshot with the tuning that is wanted. An older version's has it only in its model. If
   * the model lacks it, a refit is owed, so that it does not count as settled.
   *
   * @param lost the blobs that are known to have no intact copy
   */
  public static Manifest appliedTo(Manifest base, Storage storage, Set<Long> lost)
      throws IOException {
    ResolutionState resolution = base.resolution();
    Optional<Tuning> found =
        resolution.model() == null ? Optional.empty() : inForce(base, storage, lost);
    if (found.isEmpty()) {
      return base;
    }
    Tuning inForce = found.get();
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

  /** Whether the blob is the snapshot's model, and nothing else has the weights that it learned. */
  public static boolean hasOnlyCopyOfWeights(long blob, Manifest snapshot, Storage storage)
      throws IOException {
    ResolutionState.ModelRef model = snapshot.resolution().model();
    return model != null
        && blob == Manifest.blobOfModel(model.address())
        && snapshot.needsUpgrade()
        && storage.pointer().requests().tuningFor(snapshot).isEmpty()
        && AuditedStrictness.read(storage.access(), snapshot.provenance())
            .filter(AuditedStrictness.Tune::hadWeights)
            .isPresent()
        && new OwnBackups(storage.pointer().requests(), snapshot.provenance())
            .modelOrNewest(model.address())
            .isEmpty();
  }

  /**
   * If the model is lost, an earlier one from a backup will do: whatever has changed the tuning
   * since then is among the requests.
   */
  private static Optional<Tuning> inForce(Manifest base, Storage storage, Set<Long> lost)
      throws IOException {
    String address = base.resolution().model().address();
    long blob = Manifest.blobOfModel(address);
    if (!lost.contains(blob)) {
      try {
        return Optional.of(Model.tuningOf(BlobModelStore.bytesOf(storage.blobs(), address)));
      } catch (BlobStore.UnreadableBlobException e) {
        if (BlobStore.isAmong(storage.blobs().list().stream()).test(blob)
            || hasOnlyCopyOfWeights(blob, base, storage)) {
          throw e;
        }
      }
    }
    if (base.provenance().tuning() != null) {
      return Optional.empty();
    }
    OwnBackups backups = new OwnBackups(storage.pointer().requests(), base.provenance());
    Optional<byte[]> saved = backups.modelOrNewest(address);
    if (saved.isPresent()) {
      return saved.map(Model::tuningOf);
    }
    backups.requireAllRead();
    LOG.warn("The model is lost. If a restore had brought learned weights, run `coref tune` again");
    return AuditedStrictness.read(storage.access(), base.provenance())
        .map(AuditedStrictness.Tune::tuning);
  }
}
