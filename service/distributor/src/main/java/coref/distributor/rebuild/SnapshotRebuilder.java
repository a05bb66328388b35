package coref.distributor.rebuild;

import coref.dataflow.WorkerFailure;
import coref.dataflow.codec.Hashes;
import coref.distributor.backup.BackupRestorer;
import coref.distributor.checkpoint.Checkpoint;
import coref.inference.context.InferenceSettings;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ResolutionState.ModelRef;
import coref.inference.schema.ResolutionStateBuilder;
import coref.inference.stages.rebuild.DerivedTableRebuild;
import coref.inference.stages.rebuild.DropCarriedSearchStage;
import coref.inference.stages.rebuild.MarkAmbiguousFilingsStage;
import coref.inference.stages.rebuild.NoteFilingGaps;
import coref.model.Model;
import coref.model.tuning.Tuning;
import coref.query.index.QueryIndex;
import coref.store.DiskReserve;
import coref.store.backup.BackupRefusedException;
import coref.store.restore.RestoreStaging;
import coref.store.snapshot.FormatVersions;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import coref.store.worker.BlobModelStore;
import coref.store.worker.EpochWorkers;
import coref.store.worker.TaskEnvironment;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes all derived tables anew from the record, when an epoch cannot be built on the newest
 * snapshot as it is. The result is not published: the ordinary epoch is built on it, and holds the
 * log's mentions too. So a kill leaves the newest snapshot as it was, and the work goes on from its
 * {@link Checkpoint}.
 */
public final class SnapshotRebuilder {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotRebuilder.class);

  /** Listing the blobs of a cluster is not cheap. */
  private static final Duration STAGING_POLL_INTERVAL = Duration.ofSeconds(2);

  /** A rebuild halves its passes by itself, so what runs out of memory twice will do so again. */
  private static final int MAX_RESTORES_OUT_OF_MEMORY = 2;

  private final TaskEnvironment environment;
  private final EpochWorkers.Factory workers;
  private final InferenceSettings settings;
  private final RestoreStaging staging;
  private final Checkpoint checkpoint;
  private final RestoreClaim claim;
  private long nextPollAt = System.nanoTime();
  private int restoresOutOfMemory;

  public SnapshotRebuilder(
      TaskEnvironment environment, EpochWorkers.Factory workers, InferenceSettings settings) {
    this(
        environment, workers, settings, Checkpoint.none(), new RestoreClaim(environment.storage()));
  }

  public SnapshotRebuilder(
      TaskEnvironment environment,
      EpochWorkers.Factory workers,
      InferenceSettings settings,
      Checkpoint checkpoint,
      RestoreClaim claim) {
    this.claim = claim;
    this.checkpoint = checkpoint;
    this.environment = environment;
    this.workers = workers;
    this.settings = settings;
    this.staging = new RestoreStaging(environment.storage().blobs());
  }

  Checkpoint checkpoint() {
    return checkpoint;
  }

  /** A successor's node may call for slices of another size, but has to go on with these. */
  private InferenceSettings withSlicesAsBegun(String job) throws IOException {
    return settings.withSliceMentions(checkpoint.step(job, settings::sliceMentions));
  }

  /** Work that yields the snapshot on which the next epoch is built. */
  public interface RebuildJob {
    Manifest run() throws IOException;
  }

  /**
   * Nearly always none: the next epoch is built on the newest snapshot itself.
   *
   * @param mentionsWait whether an epoch is about to be built anyway
   */
  public Optional<RebuildJob> jobFor(Manifest published, boolean mentionsWait) throws IOException {
    if (published.needsUpgrade()) {
      return Optional.of(() -> upgrade(RestoredTuning.appliedTo(published, environment.storage())));
    }
    if (published.isEmpty() && (mentionsWait || System.nanoTime() - nextPollAt >= 0)) {
      claim.withdraw();
      RestoreStaging.StagingState staged = staging.state();
      if (staged.isComplete()) {
        return Optional.of(() -> restore(published, staged));
      }
      nextPollAt = System.nanoTime() + STAGING_POLL_INTERVAL.toNanos();
    }
    return Optional.empty();
  }

  /** Gives up the restore of a backup if the epoch that was built on it has changed it. */
  public void checkRestore(Manifest base, Manifest next) throws IOException {
    try {
      BackupRestorer.requireAsBackedUp(base, next);
    } catch (BackupRefusedException e) {
      throw refused(e);
    }
  }

  private BackupRefusedException refused(BackupRefusedException reason) throws IOException {
    staging.refuse(reason.getMessage() + " Nothing was restored.");
    return reason;
  }

  /**
   * Fails for the first epoch of a restore that was aborted, since mentions are taken again. If it
   * returns, no abort is confirmed until the next {@link #jobFor}, and the export's trail and
   * restrictions are stored.
   */
  public void claimRestore(Manifest next) throws IOException {
    claim.claim(next);
  }

  private Manifest upgrade(Manifest published) throws IOException {
    LOG.info(
        "epoch {}: upgrading {} mentions from format {} to {}, which changes {}",
        published.epoch() + 1,
        published.resolution().mentions(),
        published.provenance().format().label(),
        FormatVersions.CURRENT.label(),
        published.provenance().format().outdated());
    if (published.needsRebuild()) {
      return rebuildMakingRoom(published, blob -> false);
    }
    RebuildPassExecutor passes =
        new RebuildPassExecutor(
            environment, workers, withSlicesAsBegun("upgrade"), published, checkpoint);
    upgradeRecord(passes, published.provenance().format(), published.resolution());
    return passes.result(published.resolution(), published.provenance().upgraded());
  }

  private static void upgradeRecord(
      RebuildPassExecutor passes, FormatVersions format, ResolutionState resolution)
      throws IOException {
    if (!format.hasIdHistories()) {
      passes.addIdHistories(resolution, format.hasMergeSides());
    }
    if (!FormatVersions.namesSourcesOfFilings(format.model())) {
      passes.run(workers -> workers.run(new MarkAmbiguousFilingsStage()));
    }
    if (!FormatVersions.numbersPartiesAsToday(format.model())) {
      passes.run(NoteFilingGaps::run);
    }
    // A salvage reads an older segment less well: it may lack landmarks, and it has no salt.
    passes.rewriteRecord();
  }

  private Manifest restore(Manifest empty, RestoreStaging.StagingState staged) throws IOException {
    claim.beginAttempt(staged);
    try {
      Manifest restored =
          RestoredTuning.appliedTo(
              staged.slices().get(0).namesBackup()
                  ? new BackupRestorer(environment, workers, settings, staging, checkpoint)
                      .run(empty, staged)
                  : restoreExport(empty, staged),
              environment.storage());
      return restored.needsUpgrade() ? upgrade(restored) : restored;
    } catch (BackupRefusedException e) {
      throw refused(e);
    } catch (Restorer.InconsistentExportException e) {
      staging.refuse(e.getMessage());
      throw e;
    } catch (RuntimeException | OutOfMemoryError e) {
      if (WorkerFailure.ranOutOfMemory(e) && ++restoresOutOfMemory == MAX_RESTORES_OUT_OF_MEMORY) {
        restoresOutOfMemory = 0;
        staging.refuse(
            "This service's memory is too small for the export: an entity is rebuilt whole, and one of"
                + " them does not fit. Give it as much heap as the exporting service had, and restore"
                + " again. Nothing was restored.");
      }
      throw e;
    }
  }

  private Manifest restoreExport(Manifest empty, RestoreStaging.StagingState staged)
      throws IOException {
    long upload = RestoreClaim.chunkHashes(staged.submissions()).reduce(0, Hashes::of);
    InferenceSettings sliced = withSlicesAsBegun("restore " + upload);
    return new Restorer(environment, workers, sliced, empty, staged, checkpoint).run();
  }

  Manifest rebuildMakingRoom(Manifest published, LongPredicate lost) throws IOException {
    return makingRoom(
        published,
        family -> family != TableFamily.RECORD,
        () -> rebuild(published, lost, published.resolution().settled()));
  }

  /**
   * The old tables stay, for queries or for the way back from an upgrade, unless one process has
   * the only disk, and that cannot hold them beside the new ones. A cluster can be given another
   * node.
   *
   * @param unread the families that the job can be repeated without
   */
  Manifest makingRoom(Manifest published, Predicate<TableFamily> unread, RebuildJob job)
      throws IOException {
    try {
      return job.run();
    } catch (IOException | RuntimeException e) {
      // After any other failure they stay, since a salvage may need them.
      if (DiskReserve.isLackOfSpace(e)
          && environment.storage().blobs().replicationFactor() == 1
          && !published.provenance().format().equals(FormatVersions.FIRST)) {
        LOG.warn("The old derived tables are deleted to make room. Queries wait for the new ones");
        List<Long> old =
            published.segments().stream()
                .flatMap(List::stream)
                .filter(it -> unread.test(it.family()))
                .map(Segment::blob)
                .toList();
        environment.storage().blobs().deleteAll(old);
        environment.segments().dropCopies(old);
      }
      throw e;
    }
  }

  /**
   * The same epoch, cut and entities, with new derived tables.
   *
   * @param lost the blobs that cannot be read. None may be a segment of the record
   */
  public Manifest rebuild(Manifest base, LongPredicate lost) throws IOException {
    return rebuild(base, lost, /* owesNoSearch= */ false);
  }

  private Manifest rebuild(Manifest base, LongPredicate lost, boolean owesNoSearch)
      throws IOException {
    ModelRef fitted = base.resolution().model();
    boolean keepsModel =
        fitted != null
            && base.provenance().format().model() == Model.format()
            && !lost.test(Manifest.blobOfModel(fitted.address()));
    InferenceSettings sliced =
        withSlicesAsBegun(
            "rebuild with %s, %b".formatted(keepsModel ? fitted.version() : null, owesNoSearch));
    RebuildPassExecutor passes =
        new RebuildPassExecutor(environment, workers, sliced, base, checkpoint);
    if (base.provenance().format().equals(FormatVersions.FIRST)) {
      checkpoint.dependOn("without " + base.blobs().filter(lost).boxed().toList());
      passes.retain(segment -> !lost.test(segment.blob()));
      passes.run(pipeline -> pipeline.run(QueryIndex.moveHistoryToRecord()));
    }
    Model model =
        keepsModel ? BlobModelStore.load(environment.storage().blobs(), fitted.address()) : null;
    passes.reset();
    if (owesNoSearch && base.needsUpgrade()) {
      // Version 0.1 left entities for the next epoch's search, which would move mentions.
      passes.run(pipeline -> pipeline.run(new DropCarriedSearchStage()));
    }
    Tuning wanted = environment.storage().pointer().requests().tuningFor(base).orElse(Tuning.NONE);
    try (Closeable unused = passes.fitCopiesToDisks()) {
      ResolutionState rebuilt =
          new DerivedTableRebuild(passes.models(), sliced, passes, wanted)
              .run(base.resolution(), model);
      if (base.provenance().format().outdated().contains(TableFamily.RECORD)) {
        upgradeRecord(passes, base.provenance().format(), rebuilt);
      }
      // The probes that a settled snapshot carries go on waiting for input.
      ResolutionState state =
          owesNoSearch ? ResolutionStateBuilder.builder(rebuilt).restless(0).build() : rebuilt;
      return passes.result(state, base.provenance().upgraded());
    }
  }
}
