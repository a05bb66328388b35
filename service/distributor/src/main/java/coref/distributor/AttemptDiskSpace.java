package coref.distributor;

import coref.dataflow.Precomputations;
import coref.dataflow.Workers;
import coref.dataflow.plan.Pipeline;
import coref.distributor.disk.DiskBudget;
import coref.distributor.disk.FreeSpaceMeasuringWorkers;
import coref.distributor.disk.MergeTiming;
import coref.inference.context.RefitDiskSpace;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ResolutionState.ModelRef;
import coref.inference.schema.ResolutionState.RefitProgress;
import coref.inference.stages.attach.EarlySummaries;
import coref.query.index.PassPosition;
import coref.query.index.QueryIndex;
import coref.store.DiskReserve;
import coref.store.compaction.CompactionLimits;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.TableFamily;
import coref.store.worker.BlobModelStore;
import coref.store.worker.EarlySegments;
import coref.store.worker.EarlyWritingWorkers;
import coref.store.worker.EpochWorkers;
import coref.store.worker.PrefetchingWorkers;
import java.util.List;
import java.util.function.LongSupplier;

/** How much disk the passes of a {@link BuildAttempt} may use, and so when they merge segments. */
final class AttemptDiskSpace {
  /** The record, the directory, and one generation. */
  private static final int MAX_CONCURRENT_FAMILIES = 3;

  private final DiskBudget diskBudget;
  private final DayPrecedence precedence;
  private final EpochWorkers.Factory factory;
  private final AttemptLog attempts;
  private final Manifest base;
  private final DraftSnapshot draft;
  private final LongSupplier mentions;
  private final boolean areMergesOverdue;
  private LongSupplier freeBytes;
  private DiskBudget.Allowance allowance;

  /** Whether the pass has been told to advance a refit, and is no day's. */
  private boolean yieldsToDay;

  AttemptDiskSpace(
      BuildAttempt.Shared shared, Manifest base, DraftSnapshot draft, LongSupplier mentions) {
    this.diskBudget = shared.diskBudget();
    this.precedence = shared.precedence();
    this.factory = shared.factory();
    this.attempts = shared.attempts();
    this.base = base;
    this.draft = draft;
    this.mentions = mentions;
    this.areMergesOverdue = diskBudget.isCompactionOverdue(base);
  }

  /** For a pass that may advance a refit. */
  EpochWorkers.Factory workers() {
    return base.resolution().refit() == null
        ? factory
        : precedence.yielding(factory, () -> yieldsToDay);
  }

  /** The workers of a new pass, which measure the free space along with their stages. */
  Pipeline beginPass(Workers workers) {
    FreeSpaceMeasuringWorkers measuring =
        diskBudget.measuring(prefetchingIfDue(writingEarlyIfDue(workers)));
    Pipeline pipeline = new Pipeline(measuring);
    freeBytes = () -> measuring.forEachShard(pipeline);
    allowance = null;
    yieldsToDay = false;
    return pipeline;
  }

  private Workers prefetchingIfDue(Workers workers) {
    return isDay() && draft.isAtFirstPass()
        ? new PrefetchingWorkers(
            workers,
            base.epoch() + 1,
            base.resolution().generation(),
            QueryIndex::begins,
            precomputations())
        : workers;
  }

  /** None in the search for a mention that makes the epoch fail, which only tasks may read. */
  private List<Precomputations.Computation> precomputations() {
    ModelRef model = base.resolution().model();
    return model == null || attempts.callsForExamining()
        ? List.of()
        : List.of(
            new EarlySummaries(new BlobModelStore(), model.address()), QueryIndex.earlyIndexing());
  }

  /** The query index changes no table of the search, so those are final once it has begun. */
  private Workers writingEarlyIfDue(Workers workers) {
    TableFamily family =
        TableFamily.of(InferenceTables.of(base.resolution().generation()).entities().id());
    return isDay() && draft.isAtFirstPass()
        ? new EarlyWritingWorkers(
            workers,
            QueryIndex::begins,
            () -> new EarlySegments.Request(base.epoch() + 1, merging().adapt(limits()), family))
        : workers;
  }

  private boolean isDay() {
    return precedence.isDay(base, mentions.getAsLong());
  }

  /**
   * The pass's disk allowance. It is computed when first needed, so that measuring takes no stage
   * of its own.
   */
  DiskBudget.Allowance allowance() {
    if (allowance == null) {
      allowance =
          diskBudget.allocate(freeBytes.getAsLong(), draft.manifest(), mentions.getAsLong());
      RefitProgress refit = base.resolution().refit();
      if (refit != null
          && refit.needsDiskSpace()
          && precedence.postpones(base, mentions.getAsLong())) {
        allowance = allowance.withRefitPaused();
      }
    }
    return allowance;
  }

  /** A refit that switched tables between two passes would forget where mentions came from. */
  RefitDiskSpace refitDiskSpace(PassPosition pass) {
    RefitDiskSpace diskSpace =
        (pass == PassPosition.EARLIER ? allowance().withRefitPaused() : allowance()).refit();
    yieldsToDay = diskSpace == RefitDiskSpace.ENOUGH && !isDay();
    return diskSpace;
  }

  /**
   * A full cut is followed by another at once, so it has no later time for its merges. Nor has a
   * day while a refit waits for room.
   */
  MergeTiming merging() {
    if (isDay()
        && diskBudget.mayDeferMerges(base.resolution().mentions())
        && allowance().freeRatio() > 0) {
      return diskBudget.pacesMerges(allowance()) ? MergeTiming.PACED : MergeTiming.DEFERRED;
    }
    if (mentions.getAsLong() == 0 || allowance().freeRatio() < DiskBudget.CRITICAL_SPACE_RATIO) {
      return MergeTiming.ORDINARY;
    }
    boolean isFeed =
        mentions.getAsLong() < EpochWorkers.MAX_LIGHT_MENTIONS * base.sharding().shards();
    return isFeed && areMergesOverdue ? MergeTiming.BESIDE_FEED : MergeTiming.HURRIED;
  }

  /** Repeats and erasures count too. */
  long unmergedRevisions(Manifest next) {
    long added = next.resolution().mentions() - base.resolution().mentions();
    return merging() == MergeTiming.DEFERRED ? mentions.getAsLong() - added : 0;
  }

  CompactionLimits limits(long mergedBytes) {
    return CompactionLimits.DEFAULT
        .forShards(base.sharding().shards(), factory.cores())
        .within(mergedBytes / MAX_CONCURRENT_FAMILIES, allowance().freeRatio());
  }

  CompactionLimits limits() {
    return limits(allowance().mergedBytes());
  }

  void failed(Throwable failure) {
    diskBudget.failed(base, AttemptLog.isOfCode(failure), DiskReserve.isLackOfSpace(failure));
  }
}
