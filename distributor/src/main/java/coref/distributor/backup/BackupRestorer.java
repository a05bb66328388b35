package coref.distributor.backup;

import coref.store.worker.BlobModelStore;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ResolutionState.ModelRef;
import coref.inference.schema.ResolutionState.RefitProgress;
import coref.store.Storage;
import coref.store.backup.AccessRestore;
import coref.store.backup.Backup;
import coref.store.backup.DownloadStage;
import coref.store.backup.ReplayedLog;
import coref.store.backup.RestorePlan;
import coref.store.log.Cut;
import coref.store.restore.RestoreStaging;
import coref.store.restore.RestoreSubmission;
import coref.store.restore.RestoredAccess;
import coref.store.restore.StagedChunk;
import coref.store.snapshot.EpochReport;
import coref.store.snapshot.ErasureState;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Provenance;
import coref.store.snapshot.SegmentStacks;
import coref.store.worker.EpochWorkers;
import coref.store.worker.TaskEnvironment;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to fill an empty service from a backup. It copies all families of tables as they are,
 * so the service takes on the backup's shards. The epoch that is built on the result replays the
 * backup's log, and all erasures and revocations that the backup knows.
 */
public record BackupRestorer(
    TaskEnvironment environment, EpochWorkers.Factory workers, RestoreStaging staging) {
  private static final Logger LOG = LoggerFactory.getLogger(BackupRestorer.class);

  /** The snapshot on which the restored epoch is built. */
  public Manifest run(Manifest empty, RestoreStaging.StagingState staged) throws IOException {
    Storage storage = environment.storage();
    RestoreSubmission submission = staged.slices().get(0);
    RestorePlan plan = RestorePlan.fromBytes(submission.chunks().get(0).read(storage.blobs()));
    long epoch = Math.max(empty.epoch(), submission.floor()) + 1;
    LOG.info("epoch {}: restoring epoch {} from {}", epoch, plan.base().epoch(), plan.address());
    Backup backup = Backup.open(plan.address());
    Manifest saved = backup.manifest(plan.base().epoch());
    Provenance newest = backup.manifest(plan.newest().epoch()).provenance();

    DownloadStage.Downloads downloads;
    try (EpochWorkers running = workers.begin(empty, saved.resolution().mentions())) {
      downloads =
          new DownloadStage(
                  plan.address(),
                  epoch,
                  saved.segments().stream().flatMap(List::stream).toList(),
                  plan.log())
              .runOn(running);
    }
    ResolutionState resolution = withOwnModels(saved.resolution(), backup, epoch);
    // Rows of the quarantine name the request for which they were last tried.
    while (storage.pointer().requests().retryRequests() < resolution.quarantine().retryRequests()) {
      storage.pointer().requests().requestRetry();
    }

    AccessRestore access = new AccessRestore(backup, backup.point(plan.newest()).auditEnd());
    if (staged.submissions().stream().allMatch(it -> it.chunksOf(StagedChunk.USERS).isEmpty())) {
      var requester =
          AccessRestore.Requester.fromBytes(
              submission.chunksOf(StagedChunk.REQUESTER).get(0).read(storage.blobs()));
      staging.submit(submission.plus(access.stage(staging, newest, plan.time(), requester)));
    }
    downloads
        .log()
        .putAll(ReplayedLog.store(access.erasuresAndRevocations(newest), environment, epoch));

    Provenance old = saved.provenance();
    Provenance.RestoreInfo restore =
        new Provenance.RestoreInfo(
                submission.export(),
                empty.epoch(),
                epoch,
                access.lastTicket(),
                old.restoredRevision())
            .after(new RestoredAccess(storage).storedEarlier(staged.submissions()))
            .ofBackup(old.knownEpochs(saved.epoch()), new Cut(downloads.log()));
    ErasureState pending =
        empty
            .erasures()
            .afterEpoch(
                old.erasures().applied() - old.erasures().rewritten(),
                0,
                0,
                old.erasures().waitingSince());
    return new Manifest(
        epoch - 1,
        saved.publishedAt(),
        empty.cut(),
        resolution,
        empty.refitRequests(),
        new SegmentStacks(downloads.substitutedIn(saved.segments())),
        EpochReport.NONE,
        old.restoredAs(restore).after(/* last= */ null).withPins(List.of()).with(pending));
  }

  /** The same with the models stored here. */
  private ResolutionState withOwnModels(ResolutionState saved, Backup backup, long epoch)
      throws IOException {
    Map<String, byte[]> models = new HashMap<>();
    for (String address : saved.modelAddresses()) {
      models.put(address, backup.model(address));
    }
    return BlobModelStore.withCopies(saved, models, environment.storage().blobs(), epoch);
  }
}
