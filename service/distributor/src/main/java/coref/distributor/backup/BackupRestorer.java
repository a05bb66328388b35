package coref.distributor.backup;

import coref.common.WallClock;
import coref.dataflow.Counters;
import coref.distributor.checkpoint.Checkpoint;
import coref.inference.context.CounterNames;
import coref.inference.context.InferenceSettings;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ResolutionState.RefitPhase;
import coref.inference.schema.ResolutionState.RefitProgress;
import coref.inference.stages.ids.SkippedSnapshots;
import coref.model.mentions.Mention;
import coref.store.Storage;
import coref.store.backup.AccessRestore;
import coref.store.backup.Backup;
import coref.store.backup.BackupPoint;
import coref.store.backup.BackupRefusedException;
import coref.store.backup.DownloadStage;
import coref.store.backup.LastRestore;
import coref.store.backup.ReplayedLog;
import coref.store.backup.timeline.RestorePlan;
import coref.store.compaction.CompactionLimits;
import coref.store.log.Cut;
import coref.store.log.LogEntry;
import coref.store.restore.RestoreStaging;
import coref.store.restore.RestoreSubmission;
import coref.store.restore.RestoredAccess;
import coref.store.restore.StagedChunk;
import coref.store.snapshot.EpochReport;
import coref.store.snapshot.ErasureState;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Provenance;
import coref.store.snapshot.SegmentStacks;
import coref.store.worker.BlobModelStore;
import coref.store.worker.EpochWorkers;
import coref.store.worker.TaskEnvironment;
import coref.store.worker.WriteSegmentsStage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to fill an empty service from a backup. It copies all families of tables as they are,
 * so the service takes on the backup's shards. The epoch that is built on the result replays the
 * backup's log, and all erasures and revocations that the backup knows.
 */
public record BackupRestorer(
    TaskEnvironment environment,
    EpochWorkers.Factory workers,
    InferenceSettings settings,
    RestoreStaging staging,
    Checkpoint checkpoint) {
  private static final Logger LOG = LoggerFactory.getLogger(BackupRestorer.class);

  /** The snapshot on which the restored epoch is built. */
  public Manifest run(Manifest empty, RestoreStaging.StagingState staged) throws IOException {
    Storage storage = environment.storage();
    RestoreSubmission submission = staged.slices().get(0);
    RestorePlan plan = RestorePlan.ofStaged(submission.chunks().get(0).read(storage.blobs()));
    long epoch = Math.max(empty.epoch(), submission.floor()) + 1;
    LOG.info("epoch {}: restoring epoch {} from {}", epoch, plan.base().epoch(), plan.address());
    checkpoint.dependOn("restore as epoch %d by %s".formatted(epoch, submission.chunks().get(0)));
    Backup backup = DeadlineTarget.open(plan.address());
    Manifest saved = backup.manifest(plan.base().epoch());
    Manifest newest = backup.manifest(plan.newest().epoch());

    DownloadStage.Downloads downloads;
    try (EpochWorkers running = workers.begin(empty, saved.resolution().mentions())) {
      downloads =
          checkpoint.download(
              new DownloadStage(
                  plan.address(),
                  epoch,
                  saved.segments().stream().flatMap(List::stream).toList(),
                  plan.log()),
              running);
    }
    LaterRecord later =
        new LaterRecord(environment, workers, plan.address(), epoch, empty, downloads);
    JudgedLog judged = new JudgedLog(later, settings, backup, plan);
    Cut log = judged.after(saved);
    ResolutionState resolution = withOwnModels(saved.resolution(), backup, epoch);
    BackupPoint point = backup.point(plan.base());
    boolean hasRequests = plan.base().takenAt() <= plan.time();
    if (hasRequests && point.wantsRefit()) {
      resolution = owingRefit(resolution);
    }
    // Rows of the quarantine name the request for which they were last tried.
    while (storage.pointer().requests().retryRequests() < resolution.quarantine().retryRequests()) {
      storage.pointer().requests().requestRetry();
    }

    AccessRestore access = new AccessRestore(backup, backup.point(plan.newest()).auditEnd());
    if (staged.submissions().stream().allMatch(it -> it.chunksOf(StagedChunk.USERS).isEmpty())) {
      var requester =
          AccessRestore.Requester.fromBytes(
              submission.chunksOf(StagedChunk.REQUESTER).get(0).read(storage.blobs()));
      staging.submit(
          submission.plus(access.stage(staging, newest.provenance(), plan.time(), requester)));
    }
    List<LogEntry> orders = new ArrayList<>(access.erasuresAndRevocations(newest.provenance()));
    for (StagedChunk chunk : submission.chunksOf(StagedChunk.OTHER_ERASURES)) {
      String[] ids = Backup.JSON.readValue(chunk.read(storage.blobs()), String[].class);
      orders.addAll(LogEntry.of(Stream.of(ids).map(Mention::tombstone).toList()));
    }
    new ReplayedDecisions(later, plan).of(newest).forEach(event -> orders.add(LogEntry.of(event)));
    Provenance.Replay replay =
        new Provenance.Replay(
            log,
            new Cut(new TreeMap<>(ReplayedLog.store(orders, environment, epoch))),
            plan.log().isEmpty() && !saved.needsUpgrade(),
            judged.pastNumberingUpTo(saved));

    Provenance old = saved.provenance();
    Provenance.RestoreInfo restore =
        new Provenance.RestoreInfo(
                submission.export(),
                empty.epoch(),
                epoch,
                access.lastTicket(),
                old.restoredRevision())
            .after(new RestoredAccess(storage).storedEarlier(staged.submissions()))
            .ofBackup(old.knownEpochs(saved.epoch()), replay)
            .wantingShards(hasRequests ? point.wantedShards() : 0);
    ErasureState pending =
        empty
            .erasures()
            .afterEpoch(
                old.erasures().applied() - old.erasures().rewritten(),
                0,
                0,
                old.erasures().waitingSince());
    if (newest.erasures().rewritten() > old.erasures().rewritten()) {
      // These files have bytes that the old service had purged, so their deadline may be near.
      storage.pointer().purges().requestPurge();
    }
    Manifest base =
        new Manifest(
            epoch - 1,
            saved.publishedAt(),
            empty.cut(),
            resolution,
            empty.refitRequests(),
            new SegmentStacks(downloads.substitutedIn(saved.segments())),
            EpochReport.NONE,
            old.restoredAs(restore)
                .after(/* last= */ null)
                .withEarlierGaps(old.gaps())
                .withPins(List.of())
                .with(old.erasures().purgeRequested() ? pending.withPurgeRequested() : pending)
                .withTuning(tuningOf(plan, backup)));
    base = withIdsInDoubt(base, later, newest, plan);
    new LastRestore(plan.newest().number(), epoch, WallClock.OF_PROCESS.millis()).writeTo(backup);
    return base;
  }

  /** A later backup that is damaged must not keep an earlier time from being restored. */
  private Manifest withIdsInDoubt(
      Manifest base, LaterRecord later, Manifest newest, RestorePlan plan) throws IOException {
    SkippedSnapshots skipped = new SkippedSnapshots(plan.base().epoch(), plan.reached().epoch());
    if (skipped.reached() <= skipped.base() + 1 || !newest.provenance().format().hasIdHistories()) {
      return base;
    }
    List<Long> ids;
    try {
      ids = later.read(newest, skipped::findAmbiguousIds);
    } catch (BackupRefusedException e) {
      LOG.warn("The newest backup cannot tell which ids became ambiguous: {}", e.getMessage());
      return base;
    }
    if (ids.isEmpty()) {
      return base;
    }
    try (EpochWorkers running = workers.begin(base, 0)) {
      var unused = running.run(skipped.note(ids));
      CompactionLimits limits = CompactionLimits.DEFAULT.withUnknownFreeSpace();
      Counters written = running.run(new WriteSegmentsStage(base.epoch() + 1, limits));
      return base.withSegments(WriteSegmentsStage.stacks(written, base.segments()));
    }
  }

  /** One that is already rescoring takes a request for its own. */
  private static ResolutionState owingRefit(ResolutionState state) {
    return state.model() == null
            || (state.refit() != null && state.refit().phase() == RefitPhase.RESCORING)
        ? state
        : state.with(state.model(), new RefitProgress(RefitPhase.OWED, null, null, 0));
  }

  /** The one that was wanted at the plan's time. A point knows of it before any epoch does. */
  private static String tuningOf(RestorePlan plan, Backup backup) throws IOException {
    boolean isOfBase =
        plan.reached().epoch() == plan.base().epoch() && plan.base().takenAt() <= plan.time();
    return isOfBase ? backup.point(plan.base()).tuning() : plan.reached().tuning();
  }

  /**
   * Refuses an epoch that had nothing new to apply to a settled backup, and yet differs from it.
   *
   * @param base what {@link #run} has returned. Any other snapshot passes
   */
  public static void requireAsBackedUp(Manifest base, Manifest restored)
      throws BackupRefusedException {
    ResolutionState before = base.resolution();
    ResolutionState after = restored.resolution();
    boolean hadNothingNew =
        base.provenance().replay().isExact()
            && before.settled()
            && restored.cut().mentionsSince(base.cut()) == 0
            && restored.refitRequests() == base.refitRequests()
            && after.quarantine().retryRequests() == before.quarantine().retryRequests()
            && restored.report().totals().getOrDefault(CounterNames.ERASED, 0L) == 0
            && after.decisions() == before.decisions();
    if (hadNothingNew
        && (after.score() != before.score()
            || after.mentions() != before.mentions()
            || after.entities() != before.entities()
            || !restored.changeLog().totals().equals(base.changeLog().totals()))) {
      throw new BackupRefusedException(
          "The backup has %d mentions in %d entities with the score %d, but restoring it has changed them, to %d in %d with %d. This is a fault in coref: keep the backup, and report it."
              .formatted(
                  before.mentions(),
                  before.entities(),
                  before.score(),
                  after.mentions(),
                  after.entities(),
                  after.score()));
    }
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
