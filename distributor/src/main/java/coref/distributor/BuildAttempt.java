package coref.distributor;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.toCollection;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.FusingWorkers;
import coref.dataflow.KeyRange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.distributor.EpochBuilder.EpochStages;
import coref.distributor.PreemptibleWorkers.PreemptionSignal;
import coref.distributor.disk.DiskBudget;
import coref.distributor.disk.FreeSpaceMeasuringWorkers;
import coref.distributor.disk.MergeTiming;
import coref.inference.context.InferenceSettings;
import coref.inference.context.RecoveryPass;
import coref.inference.context.RecoveryPass.RecoveryAction;
import coref.inference.context.RefitDiskSpace;
import coref.inference.context.RoundContext;
import coref.inference.context.ShardOverflowException;
import coref.inference.pass.PassKind;
import coref.inference.pass.PassResult;
import coref.inference.pass.PassSpec;
import coref.inference.pass.RefitAllowance;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ResolutionState.RefitPhase;
import coref.inference.schema.ResolutionState.RefitProgress;
import coref.inference.schema.ResolutionState.Slice;
import coref.inference.stages.admission.MentionInput;
import coref.inference.stages.erasure.ErasedBodies;
import coref.inference.stages.idle.IdleSearch;
import coref.inference.stages.ids.SettleIds;
import coref.model.tuning.Tuning;
import coref.query.changelog.TrimChangeLogStage;
import coref.query.index.PassPosition;
import coref.query.index.QueryIndex;
import coref.store.DiskReserve;
import coref.store.changelog.ChangeLogState;
import coref.store.compaction.Compactor;
import coref.store.log.Cut;
import coref.store.snapshot.EpochReport;
import coref.store.snapshot.EpochReport.StageReport;
import coref.store.snapshot.IdleSearchProgress;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.PassScope;
import coref.store.snapshot.Segment;
import coref.store.worker.BlobModelStore;
import coref.store.worker.EpochWorkers;
import coref.store.worker.MemoryBoundedWorkers;
import coref.store.worker.TaskEnvironment;
import coref.store.worker.WriteSegmentsStage;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/**
 * One attempt to build an epoch. The {@link PassPlanner} divides its work into passes, nearly
 * always one. Each pass runs the {@link EpochStages} and writes its segments, and only the last
 * one's snapshot is published.
 */
final class BuildAttempt implements PassPlanner.PassRunner {
  /** The record, the directory, and one generation. */
  private static final int MAX_CONCURRENT_FAMILIES = 3;

  private static final String PASSES = "passes";

  /** What all attempts of one distributor share. */
  record Shared(
      TaskEnvironment environment,
      EpochWorkers.Factory factory,
      InferenceSettings search,
      BlobModelStore models,
      EpochStages epochStages,
      DiskBudget diskBudget,
      AttemptLog attempts) {}

  private final TaskEnvironment environment;
  private final EpochWorkers.Factory factory;
  private final InferenceSettings search;
  private final BlobModelStore models;
  private final EpochStages epochStages;
  private final DiskBudget diskBudget;
  private final AttemptLog attempts;
  private final Manifest base;
  private final Cut cut;
  private final long refitRequests;
  private final Tuning tuning;
  private final long expectedCorpus;
  private final long mentions;
  private final Optional<BaseLoad> baseLoad;
  private final PassPlan plan;
  private final MentionInput input;
  private Counters totals = new Counters();
  private Manifest built;
  private boolean isolated;
  private boolean closing;
  private boolean first = true;
  private LongSupplier freeBytes;
  private DiskBudget.Allowance allowance;

  /** Null once the first pass has begun: later passes follow work that is worth keeping. */
  private TentativeCut tentative;

  /**
   * What a task needed for an item that could not be divided, such as a decision on a very large
   * entity. Later passes may hold as much besides their budget. Or else they would all be halved
   * down to single items that need it too.
   */
  private long indivisibleBytes;

  BuildAttempt(Shared shared, Manifest base, Cut cut, long refitRequests, long expectedCorpus)
      throws IOException {
    this.environment = shared.environment();
    this.factory = shared.factory();
    this.search = shared.search();
    this.models = shared.models();
    this.epochStages = shared.epochStages();
    this.diskBudget = shared.diskBudget();
    this.attempts = shared.attempts();
    this.base = base;
    this.cut = cut;
    this.refitRequests = refitRequests;
    this.tuning = environment.storage().pointer().requests().tuning().orElse(null);
    this.expectedCorpus = expectedCorpus;
    Cut replay = base.provenance().replay();
    this.mentions = cut.mentionsSince(base.cut()) + replay.mentionsSince(Cut.EMPTY);
    LogMentionInput log = LogMentionInput.between(base.cut(), cut);
    this.baseLoad = BaseLoad.of(base, log, environment.storage(), attempts.current().failures());
    this.plan =
        PassPlan.of(log.withReplay(replay), baseLoad.isPresent(), search, base.sharding().shards());
    this.input = plan.cut();
    ResolutionState start =
        base.resolution()
            .afterRetryRequests(environment.storage().pointer().requests().retryRequests());
    this.built =
        new Manifest(base.epoch(), 0, base.cut(), start, base.segments(), EpochReport.NONE)
            .with(base.provenance());
  }

  /** Work that an epoch takes on before its own. */
  interface Prelude {
    Prelude NONE = attempt -> {};

    void runIn(BuildAttempt attempt) throws InterruptedIOException;
  }

  Manifest build(Prelude prelude, Optional<TentativeCut> tentativeCut) throws IOException {
    tentative = tentativeCut.orElse(null);
    long start = System.nanoTime();
    prelude.runIn(this);
    new PassPlanner(this, attempts)
        .run(plan.passes(), built.resolution().quarantine().pending() > 0);
    runFurtherPasses(
        ErasedBodies.LEFT,
        workers -> workers.run(ErasedBodies.deleteMore(search)).get(ErasedBodies.LEFT));
    return finish(start);
  }

  /** Passes that resolve nothing, for as long as work is left. The counter says if any is. */
  private void runFurtherPasses(String counter, ToLongFunction<FusingWorkers> pass)
      throws IOException {
    for (long left = totals.get(counter); left > 0; ) {
      try (EpochWorkers workers = factory.begin(built, mentions)) {
        FusingWorkers pipeline = beginPass(workers);
        left = pass.applyAsLong(pipeline);
        Counters written = write(pipeline, limits(allowance().mergedBytes()));
        built = built.withSegments(WriteSegmentsStage.stacks(written, built.segments()));
        written.sums().forEach(totals::add);
        totals.add(PASSES, 1);
      }
    }
  }

  /** An epoch that changes no entity, and only merges segments. It yields in any stage. */
  Manifest buildMerges(PreemptionSignal signal) throws IOException {
    long start = System.nanoTime();
    try (EpochWorkers workers = factory.begin(built, 0)) {
      FusingWorkers pipeline = beginPass(new PreemptibleWorkers(workers, signal));
      Compactor.CompactionLimits limits = limits(allowance().mergedBytes());
      PassResult same =
          new PassResult(base.resolution().afterMoves(0, 0), new Counters(), List.of());
      EpochBuilder.index(
          pipeline, same, base.epoch() + 1, PassPosition.ONLY, search, /* logged= */ true);
      commit(same, pipeline, workers, MergeTiming.CATCHING_UP.adapt(limits));
    }
    return finish(start);
  }

  Optional<Manifest> buildIdle(
      IdleSearchProgress progress, long sliceBytes, PreemptionSignal signal) throws IOException {
    long start = System.nanoTime();
    return searchSlice(progress, sliceBytes, signal, PassPosition.ONLY) == 0
        ? Optional.empty()
        : Optional.of(finish(start));
  }

  /**
   * Runs a slice of the idle search as a pass. Returns its gain, or 0 if that is too little to
   * keep. If it throws, the attempt is as it was.
   */
  long searchSlice(
      IdleSearchProgress progress, long sliceBytes, PreemptionSignal signal, PassPosition pass)
      throws IOException {
    boolean alone = pass == PassPosition.ONLY;
    try (EpochWorkers workers = factory.begin(built, 0)) {
      AtomicBoolean writing = new AtomicBoolean();
      Workers yielding =
          new PreemptibleWorkers(workers, () -> !writing.get() && signal.isWorkWaiting());
      FusingWorkers pipeline = beginPass(new MemoryBoundedWorkers(yielding, search.taskBytes()));
      if (allowance().freeRatio() < Compactor.LOW_SPACE_RATIO
          || allowance().mergedBytes() < sliceBytes) {
        throw new IdleSearchScheduler.NoDiskSpaceException();
      }
      ResolutionState before = (alone ? base : built).resolution();
      InferenceSettings salted = search.withIdSalt(base.provenance().idSalt());
      Slice slice = new Slice(progress.slice(), progress.slices());
      PassResult outcome = IdleSearch.run(pipeline, models, salted, before, progress.pass(), slice);
      long gain = outcome.resolution().score() - before.score();
      if (gain < progress.minGain()) {
        return 0;
      }
      if (alone) {
        RoundContext context = RoundContext.after(before, salted, models);
        SettleIds.run(pipeline, context, QueryIndex::publishedSize);
      }
      EpochBuilder.index(pipeline, outcome, base.epoch() + 1, pass, search, /* logged= */ true);
      // A cancelled task could still be storing blobs under the next epoch's number.
      writing.set(true);
      commit(outcome, pipeline, workers, alone);
      return gain;
    }
  }

  private Manifest finish(long start) throws IOException {
    runFurtherPasses(
        QueryIndex.BEHIND,
        workers ->
            QueryIndex.update(
                workers,
                built.resolution(),
                base.epoch() + 1,
                PassPosition.LAST,
                search.movableBytes(),
                /* logged= */ true,
                totals));
    EpochReport report =
        new EpochReport(
            NANOSECONDS.toMillis(System.nanoTime() - start),
            totals.get(WriteSegmentsStage.DELTA_BYTES)
                + totals.get(WriteSegmentsStage.COMPACTED_BYTES),
            built.report().stages(),
            totals.sums(),
            built.report().rounds());
    long now = System.currentTimeMillis();
    long epoch = base.epoch() + 1;
    ChangeLogState changeLog =
        base.changeLog().after(epoch, totals, base.provenance().replacesRecord(epoch), now);
    return new Manifest(
        epoch,
        now,
        cut,
        built.resolution(),
        refitRequests,
        built.stacks(),
        report,
        base.provenance().replayed().upgraded().with(changeLog));
  }

  @Override
  public void run(PassScope scope, String error, boolean last, boolean limited) throws IOException {
    PassSpec spec = specOf(scope, error, last);
    Manifest builtBefore = built;
    boolean wasFirst = first;
    Counters totalsBefore = new Counters();
    totalsBefore.add(totals);
    try {
      if (!last) {
        runWithSteps(spec, limited);
      } else if (runPass(spec, true, limited).isPresent()) {
        runWithSteps(spec, limited);
        PassSpec afterSteps = PassSpec.of(MentionInput.NOTHING, PassKind.AFTER_STEPS);
        if (runPass(afterSteps, true, limited).isPresent()) {
          throw new ShardOverflowException("its decisions are regrouped in steps");
        }
      }
    } catch (IOException | RuntimeException | VirtualMachineError e) {
      built = builtBefore;
      first = wasFirst;
      totals = totalsBefore;
      throw e;
    }
  }

  private PassSpec specOf(PassScope scope, String error, boolean last) {
    RecoveryAction action = actionFor(scope.kind());
    isolated |= action == RecoveryAction.RESOLVE;
    closing = scope.kind() == PassScope.Kind.CLOSING;
    if (action != null) {
      return PassSpec.of(mentionsOf(scope), new RecoveryPass(action, scope.keys(), error));
    }
    PassSpec spec = PassSpec.of(mentionsOf(scope), kindOfNextPass());
    return isolated && last ? spec.endingRecovery() : spec;
  }

  private PassKind kindOfNextPass() {
    if (base.provenance().restoresBackupAs(base.epoch() + 1)) {
      return PassKind.RESTORED;
    }
    if (baseLoad.isPresent()) {
      return baseLoad.get().kindAfter(built.resolution());
    }
    return expectedCorpus > 0 && first
        ? new PassKind.LoadStart(expectedCorpus)
        : FeedWatch.kindOfPass(
            environment.storage().log(), cut, mentions, base.sharding().shards());
  }

  private void runWithSteps(PassSpec spec, boolean limited) throws IOException {
    for (Optional<RecoveryPass> next = runPass(spec, false, limited); next.isPresent(); ) {
      PassSpec step = PassSpec.of(MentionInput.NOTHING, next.get());
      next = runPass(step, false, /* limited= */ false); // It is as small as it can be.
    }
  }

  /**
   * Returns the next step in regrouping a long chain of decisions. If there is one, a pass that was
   * to be the last is thrown away.
   */
  private Optional<RecoveryPass> runPass(PassSpec spec, boolean last, boolean limited)
      throws IOException {
    long taskBytes =
        limited ? search.taskBytes() + indivisibleBytes : MemoryBoundedWorkers.NO_LIMIT;
    boolean refit = last && refitRequests > base.refitRequests();
    try (EpochWorkers workers = factory.begin(built, mentions)) {
      FusingWorkers pipeline =
          beginPass(
              new MemoryBoundedWorkers(
                  workers, taskBytes, peak -> indivisibleBytes = Math.max(indivisibleBytes, peak)));
      PassResult outcome =
          resolve(
              pipeline, PassPosition.of(first, last), spec.withRefitRequested(refit).with(tuning));
      Optional<RecoveryPass> next = outcome.nextStep();
      if (last && next.isPresent()) {
        return next;
      }
      // A refit ends most loads, and its review would leave their merges to the first days.
      RefitProgress underWay = outcome.resolution().refit();
      boolean reviewing = underWay != null && underWay.phase() == RefitPhase.REVIEWING;
      commit(outcome, pipeline, workers, reviewing && mentions == 0);
      return next;
    }
  }

  /** Writes the segments of a pass, on which the next builds. */
  private void commit(
      PassResult outcome, FusingWorkers pipeline, EpochWorkers workers, boolean unhurried) {
    Compactor.CompactionLimits limits = limits(allowance().mergedBytes());
    commit(outcome, pipeline, workers, unhurried ? limits.forIdleEpoch() : merging().adapt(limits));
  }

  private void commit(
      PassResult outcome,
      FusingWorkers pipeline,
      EpochWorkers workers,
      Compactor.CompactionLimits limits) {
    pipeline.defer(TrimChangeLogStage.after(base));
    Counters written = write(pipeline, limits);
    built = assemble(outcome, written, pipeline, workers.reports());
    first = false;
    totals.add(outcome.totals());
    written.sums().forEach(totals::add);
    totals.add(PASSES, 1);
  }

  @Override
  public void runControlPass() throws IOException {
    RecoveryPass nothing = new RecoveryPass(RecoveryAction.RESOLVE, KeyRange.NONE, null);
    try (EpochWorkers workers = factory.begin(built, mentions)) {
      new CountInputStage(input, KeyRange.NONE, 0).runOn(workers);
      FusingWorkers pipeline = beginPass(workers);
      resolve(pipeline, PassPosition.EARLIER, PassSpec.of(MentionInput.NOTHING, nothing));
      pipeline.defer(new WriteOneRowStage());
      discard(write(pipeline, limits(0)));
    }
  }

  private void discard(Counters written) throws IOException {
    Set<Long> added = blobsOf(WriteSegmentsStage.stacks(written, built.segments()));
    added.removeAll(blobsOf(built.segments()));
    environment.storage().blobs().deleteAll(List.copyOf(added));
    environment.segments().dropCopies(added);
  }

  private static Set<Long> blobsOf(List<List<Segment>> stacks) {
    return stacks.stream()
        .flatMap(List::stream)
        .map(Segment::blob)
        .collect(toCollection(HashSet::new));
  }

  @Override
  public CountInputStage.Result countInput(PassScope scope) throws IOException {
    KeyRange pending = scope.kind() == PassScope.Kind.RETRIED ? scope.keys() : KeyRange.NONE;
    try (EpochWorkers workers = factory.begin(built, mentions)) {
      long requests = built.resolution().quarantine().retryRequests();
      return new CountInputStage(mentionsOf(scope), pending, requests).runOn(workers);
    }
  }

  @Override
  public void failed(Throwable failure) {
    indivisibleBytes = 0;
    diskBudget.failed(base, AttemptLog.isOfCode(failure), DiskReserve.isLackOfSpace(failure));
  }

  private MentionInput mentionsOf(PassScope scope) {
    if (scope.kind() == PassScope.Kind.RETRIED || scope.kind() == PassScope.Kind.CONFIRMED) {
      return MentionInput.NOTHING;
    }
    MentionInput byPlace = plan.mentionsOf(scope);
    return scope.keys().equals(KeyRange.ALL) ? byPlace : byPlace.within(scope.keys());
  }

  private FusingWorkers beginPass(Workers workers) {
    if (tentative != null) {
      workers = tentative.confirmingAfterFirstStage(workers);
      tentative = null;
    }
    FreeSpaceMeasuringWorkers measuring = new FreeSpaceMeasuringWorkers(workers);
    FusingWorkers pipeline = new FusingWorkers(measuring);
    freeBytes = () -> measuring.forEachShard(pipeline);
    allowance = null;
    return pipeline;
  }

  /**
   * The pass's disk allowance. It is computed when first needed, so that measuring takes no stage
   * of its own.
   */
  DiskBudget.Allowance allowance() {
    if (allowance == null) {
      allowance = diskBudget.allocate(freeBytes.getAsLong(), built, mentions);
    }
    return allowance;
  }

  /** A refit that switched tables between two passes would forget where mentions came from. */
  private RefitDiskSpace refitDiskSpace(PassPosition pass) {
    RefitDiskSpace diskSpace = allowance().refit();
    return pass == PassPosition.EARLIER && diskSpace == RefitDiskSpace.ENOUGH
        ? RefitDiskSpace.NOT_YET
        : diskSpace;
  }

  private PassResult resolve(FusingWorkers pipeline, PassPosition pass, PassSpec asked) {
    // Recovery ends with a refit in slices, since it may have begun with one that was not.
    boolean refitsAtOnce = (first && !closing) || base.resolution().mentions() == 0;
    PassSpec spec =
        asked
            .with(new RefitAllowance(() -> refitDiskSpace(pass), refitsAtOnce))
            .withPublished(pass == PassPosition.EARLIER ? null : QueryIndex::publishedSize)
            .withIdSalt(base.provenance().idSalt());
    models.startEpoch(built);
    ResolutionState previous = built.resolution().atSameEpoch(base.resolution());
    return environment.host(
        () -> epochStages.resolve(pipeline, base.epoch() + 1, pass, previous, spec));
  }

  /**
   * A full cut is followed by another at once, so it has no later time for its merges. Nor has a
   * day while a refit waits for room.
   */
  MergeTiming merging() {
    int shards = base.sharding().shards();
    if (CutDebouncer.isDay(mentions, base.resolution().mentions(), shards)
        && !search.isFull(mentions, shards)
        && diskBudget.mayDeferMerges(base.resolution().mentions())
        && allowance().freeRatio() > 0) {
      return MergeTiming.DEFERRED;
    }
    return mentions > 0 && allowance().freeRatio() >= DiskBudget.CRITICAL_SPACE_RATIO
        ? MergeTiming.HURRIED
        : MergeTiming.ORDINARY;
  }

  /** Repeats and erasures count too. */
  long unmergedRevisions(Manifest next) {
    long added = next.resolution().mentions() - base.resolution().mentions();
    return merging() == MergeTiming.DEFERRED ? mentions - added : 0;
  }

  private Compactor.CompactionLimits limits(long mergedBytes) {
    return Compactor.CompactionLimits.DEFAULT.within(
        mergedBytes / MAX_CONCURRENT_FAMILIES, allowance().freeRatio());
  }

  private Counters write(FusingWorkers pipeline, Compactor.CompactionLimits limits) {
    return pipeline.run(new WriteSegmentsStage(base.epoch() + 1, limits));
  }

  /** The same epoch and cut as the base, with what the pass has resolved and written. */
  private Manifest assemble(
      PassResult outcome, Counters written, FusingWorkers pipeline, List<StageReport> stages) {
    List<List<Segment>> stacks = WriteSegmentsStage.stacks(written, built.segments());
    List<Map<String, Long>> rounds =
        outcome.rounds().stream()
            .map(round -> EpochReport.round(round.sums(), pipeline.stagesOf(round), stages))
            .toList();
    EpochReport report = new EpochReport(0, 0, stages, Map.of(), rounds);
    return new Manifest(base.epoch(), 0, base.cut(), outcome.resolution(), stacks, report)
        .with(base.provenance());
  }

  /** Null for an ordinary pass. */
  private static RecoveryAction actionFor(PassScope.Kind kind) {
    return switch (kind) {
      case ORDINARY, CLOSING -> null;
      case ISOLATED -> RecoveryAction.RESOLVE;
      case SUSPECTED -> RecoveryAction.SUSPECT;
      case QUARANTINED -> RecoveryAction.QUARANTINE;
      case RETRIED -> RecoveryAction.RETRY;
      case CONFIRMED -> RecoveryAction.CONFIRM;
      case ABANDONING -> RecoveryAction.ABANDON_REFIT;
    };
  }

  /** Gives every shard a segment to store, in a pass that is thrown away. */
  private record WriteOneRowStage() implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      shard.put(InferenceTables.QUARANTINE, shard.sharding().firstKey(shard.index()), new byte[1]);
    }
  }
}
