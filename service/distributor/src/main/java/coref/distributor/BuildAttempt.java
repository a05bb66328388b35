package coref.distributor;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.KeyRange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.dataflow.plan.Pipeline;
import coref.distributor.EpochBuilder.EpochStages;
import coref.distributor.disk.DiskBudget;
import coref.distributor.disk.MergeTiming;
import coref.inference.context.InferenceSettings;
import coref.inference.context.RecoveryPass;
import coref.inference.context.RecoveryPass.RecoveryAction;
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
import coref.store.changelog.Publication;
import coref.store.compaction.CompactionLimits;
import coref.store.log.Cut;
import coref.store.snapshot.IdleSearchProgress;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.PassScope;
import coref.store.worker.BlobModelStore;
import coref.store.worker.EpochWorkers;
import coref.store.worker.MemoryBoundedWorkers;
import coref.store.worker.TaskEnvironment;
import coref.store.worker.WriteSegmentsStage;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;

/**
 * One attempt to build an epoch. The {@link PassPlanner} divides its work into passes, nearly
 * always one. Each pass runs the {@link EpochStages} and writes its segments, and only the last
 * one's snapshot is published.
 */
final class BuildAttempt implements PassPlanner.PassRunner {
  /** What all attempts of one distributor share. */
  record Shared(
      TaskEnvironment environment,
      EpochWorkers.Factory factory,
      InferenceSettings search,
      BlobModelStore models,
      EpochStages epochStages,
      DiskBudget diskBudget,
      DayPrecedence precedence,
      AttemptLog attempts) {
    Shared with(EpochWorkers.Factory workers) {
      return new Shared(
          environment, workers, search, models, epochStages, diskBudget, precedence, attempts);
    }
  }

  private final TaskEnvironment environment;
  private final EpochWorkers.Factory factory;
  private final InferenceSettings search;
  private final BlobModelStore models;
  private final EpochStages epochStages;
  private final AttemptLog attempts;
  private final Manifest base;
  private final long refitRequests;
  private final Tuning tuning;
  private final Publication publication;
  private final DraftSnapshot draft;
  private final AttemptInput input;
  private final AttemptDiskSpace disk;

  /**
   * What a task needed for an item that could not be divided, such as a decision on a very large
   * entity. Later passes may hold as much besides their budget. Or else they would all be halved
   * down to single items that need it too.
   */
  private long indivisibleBytes;

  /** Whether a light pass has overflowed. */
  private boolean hasHeavyWork;

  private boolean releasesExpansions;

  BuildAttempt(Shared shared, Manifest base, Cut cut, long refitRequests, long expectedCorpus)
      throws IOException {
    this.environment = shared.environment();
    this.factory = shared.factory();
    this.search = shared.search();
    this.models = shared.models();
    this.epochStages = shared.epochStages();
    this.attempts = shared.attempts();
    this.base = base;
    this.refitRequests = refitRequests;
    this.tuning = environment.storage().pointer().requests().tuningFor(base).orElse(null);
    this.publication = environment.storage().pointer().progress().publication();
    this.draft =
        new DraftSnapshot(base, environment.storage().pointer().requests().retryRequests());
    this.input = new AttemptInput(shared, base, cut, draft, expectedCorpus);
    this.disk = new AttemptDiskSpace(shared, base, draft, input::mentions);
  }

  AttemptDiskSpace disk() {
    return disk;
  }

  /** Has the last pass take up the queue of large expansions. */
  void releaseExpansions() {
    releasesExpansions = true;
  }

  /** Has the epoch run only one round. */
  void useShortPlan() {
    input.useShortPlan();
  }

  /** Work that an epoch takes on before its own. */
  interface Prelude {
    Prelude NONE = attempt -> {};

    void runIn(BuildAttempt attempt) throws InterruptedIOException;

    default Prelude then(Prelude next) {
      return attempt -> {
        runIn(attempt);
        next.runIn(attempt);
      };
    }
  }

  Manifest build(Prelude prelude, AttemptInput.LaterCuts laterCuts) throws IOException {
    input.extendBy(laterCuts);
    long start = System.nanoTime();
    prelude.runIn(this);
    if (input.isReplaying()) {
      new PassPlanner(this, attempts).runWithoutClosing(input.plan().passes());
      input.endReplay();
    }
    new PassPlanner(this, attempts)
        .run(input.plan().passes(), draft.resolution().quarantine().pending() > 0);
    runFurtherPasses(
        ErasedBodies.LEFT,
        workers -> workers.run(ErasedBodies.deleteMore(search)).get(ErasedBodies.LEFT));
    return finish(start);
  }

  /** Passes that resolve nothing, for as long as work is left. The counter says if any is. */
  private void runFurtherPasses(String counter, ToLongFunction<Pipeline> pass) throws IOException {
    for (long left = draft.totals().get(counter); left > 0; ) {
      try (EpochWorkers workers = factory.begin(draft.manifest(), input.mentions())) {
        Pipeline pipeline = disk.beginPass(workers);
        left = pass.applyAsLong(pipeline);
        draft.addSegments(write(pipeline, disk.limits()));
      }
    }
  }

  /** An epoch that changes no entity, and only merges segments. */
  Manifest buildMerges() throws IOException {
    long start = System.nanoTime();
    try (EpochWorkers workers = factory.begin(draft.manifest(), 0)) {
      Pipeline pipeline = disk.beginPass(workers);
      CompactionLimits limits = disk.limits();
      PassResult same =
          new PassResult(base.resolution().afterMoves(0, 0), new Counters(), List.of());
      EpochBuilder.index(
          pipeline, same, base.epoch() + 1, PassPosition.ONLY, search, /* logged= */ true);
      commit(same, pipeline, workers, MergeTiming.CATCHING_UP.adapt(limits));
    }
    return finish(start);
  }

  /** An epoch that only does the queued expansions. */
  Manifest buildExpansions() throws IOException {
    long start = System.nanoTime();
    releaseExpansions();
    if (runPass(PassSpec.of(MentionInput.NOTHING), /* last= */ true, /* limited= */ true)
        .isPresent()) {
      throw new ShardOverflowException("its decisions are regrouped in steps");
    }
    return finish(start);
  }

  Optional<Manifest> buildIdle(IdleSearchProgress progress, long sliceBytes) throws IOException {
    long start = System.nanoTime();
    return searchSlice(progress, sliceBytes, factory, PassPosition.ONLY) == 0
        ? Optional.empty()
        : Optional.of(finish(start));
  }

  /**
   * Runs a slice of the idle search as a pass. Returns its gain, or 0 if that is too little to
   * keep. If it throws, the attempt is as it was.
   */
  long searchSlice(
      IdleSearchProgress progress,
      long sliceBytes,
      EpochWorkers.Factory yielding,
      PassPosition pass)
      throws IOException {
    boolean alone = pass == PassPosition.ONLY;
    try (EpochWorkers workers = yielding.begin(draft.manifest(), 0)) {
      Pipeline pipeline = disk.beginPass(new MemoryBoundedWorkers(workers, search.taskBytes()));
      if (disk.allowance().freeRatio() < CompactionLimits.LOW_SPACE_RATIO
          || disk.allowance().mergedBytes() < sliceBytes) {
        throw new IdleSearchScheduler.NoDiskSpaceException();
      }
      ResolutionState before = alone ? base.resolution() : draft.resolution();
      InferenceSettings salted = search.withIdSalt(base.provenance().idSalt());
      Slice slice = new Slice(progress.slice(), progress.slices());
      PassResult outcome = IdleSearch.run(pipeline, models, salted, before, progress.pass(), slice);
      long gain = outcome.resolution().score() - before.score();
      if (gain < progress.minGain()) {
        return 0;
      }
      if (alone) {
        RoundContext context = RoundContext.after(before, salted, models);
        SettleIds.PLAN.run(new SettleIds(context, QueryIndex::publishedSize), pipeline);
      }
      EpochBuilder.index(pipeline, outcome, base.epoch() + 1, pass, search, /* logged= */ true);
      commit(outcome, pipeline, workers, alone);
      return gain;
    }
  }

  private Manifest finish(long start) throws IOException {
    input.requireTakenWhole(draft.totals());
    runFurtherPasses(
        QueryIndex.BEHIND,
        workers ->
            QueryIndex.update(
                workers,
                draft.resolution(),
                base.epoch() + 1,
                PassPosition.LAST,
                search.movableBytes(),
                /* logged= */ true,
                draft.totals()));
    return draft.finish(input.cut(), refitRequests, tuning, start);
  }

  @Override
  public void run(PassScope scope, String error, boolean last, boolean limited) throws IOException {
    PassSpec spec = input.specOf(scope, error, last);
    DraftSnapshot.Savepoint before = draft.savepoint();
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
      draft.rollBackTo(before);
      throw e;
    }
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
    if (limited && isLight()) {
      try {
        int tasks = factory.lightTasksPerCore();
        return runPass(spec, last, it -> MemoryBoundedWorkers.light(it, search.taskBytes(), tasks));
      } catch (ShardOverflowException e) {
        hasHeavyWork = true;
      }
    }
    long taskBytes =
        limited ? search.taskBytes() + indivisibleBytes : MemoryBoundedWorkers.NO_LIMIT;
    LongConsumer peaks = peak -> indivisibleBytes = Math.max(indivisibleBytes, peak);
    return runPass(spec, last, it -> new MemoryBoundedWorkers(it, taskBytes, peaks, false));
  }

  /** Whether the epoch is likely to do little but look up the keys of a few mentions. */
  private boolean isLight() {
    return factory.lightTasksPerCore() > 1
        && !hasHeavyWork
        && !attempts.callsForExamining()
        && input.mentions() > 0
        && input.mentions() < base.resolution().mentions()
        && input.mentions() < EpochWorkers.MAX_LIGHT_MENTIONS * base.sharding().shards()
        && base.resolution().refit() == null
        && refitRequests == base.refitRequests();
  }

  private Optional<RecoveryPass> runPass(PassSpec spec, boolean last, UnaryOperator<Workers> bound)
      throws IOException {
    boolean refit = last && refitRequests > base.refitRequests();
    try (EpochWorkers workers = disk.workers().begin(draft.manifest(), input.mentions())) {
      Pipeline pipeline = disk.beginPass(bound.apply(workers));
      PassResult outcome =
          resolve(
              pipeline,
              PassPosition.of(draft.isAtFirstPass(), last),
              spec.withRefitRequested(refit)
                  .withReleasesExpansions(last && releasesExpansions)
                  .with(tuning));
      Optional<RecoveryPass> next = outcome.nextStep();
      if (last && next.isPresent()) {
        return next;
      }
      // A refit ends most loads, and its review would leave their merges to the first days.
      RefitProgress underWay = outcome.resolution().refit();
      boolean reviewing = underWay != null && underWay.phase() == RefitPhase.REVIEWING;
      commit(outcome, pipeline, workers, reviewing && input.mentions() == 0);
      return next;
    }
  }

  /** Writes the segments of a pass, on which the next builds. */
  private void commit(
      PassResult outcome, Pipeline pipeline, EpochWorkers workers, boolean unhurried) {
    CompactionLimits limits = disk.limits();
    commit(
        outcome,
        pipeline,
        workers,
        unhurried ? limits.forIdleEpoch() : disk.merging().adapt(limits));
  }

  private void commit(
      PassResult outcome, Pipeline pipeline, EpochWorkers workers, CompactionLimits limits) {
    pipeline.add(TrimChangeLogStage.after(base, publication));
    Counters written = write(pipeline, limits);
    draft.addPass(outcome, written, pipeline, workers.reports());
  }

  @Override
  public void runControlPass() throws IOException {
    RecoveryPass nothing = new RecoveryPass(RecoveryAction.RESOLVE, KeyRange.NONE, null);
    try (EpochWorkers workers = factory.begin(draft.manifest(), input.mentions())) {
      new CountInputStage(input.whole(), KeyRange.NONE, 0).runOn(workers);
      Pipeline pipeline = disk.beginPass(workers);
      resolve(pipeline, PassPosition.EARLIER, PassSpec.of(MentionInput.NOTHING, nothing));
      pipeline.add(new WriteOneRowStage());
      discard(write(pipeline, disk.limits(0)));
    }
  }

  private void discard(Counters written) throws IOException {
    Set<Long> added = draft.newBlobs(written);
    environment.storage().blobs().deleteAll(List.copyOf(added));
    environment.segments().dropCopies(added);
  }

  @Override
  public CountInputStage.Result countInput(PassScope scope) throws IOException {
    KeyRange pending = scope.kind() == PassScope.Kind.RETRIED ? scope.keys() : KeyRange.NONE;
    try (EpochWorkers workers = factory.begin(draft.manifest(), input.mentions())) {
      long requests = draft.resolution().quarantine().retryRequests();
      return new CountInputStage(input.mentionsOf(scope), pending, requests).runOn(workers);
    }
  }

  @Override
  public void failed(Throwable failure) {
    indivisibleBytes = 0;
    disk.failed(failure);
  }

  private PassResult resolve(Pipeline pipeline, PassPosition pass, PassSpec asked) {
    // Recovery ends with a refit in slices, since it may have begun with one that was not.
    boolean refitsAtOnce =
        (draft.isAtFirstPass() && !input.isClosing()) || base.resolution().mentions() == 0;
    PassSpec spec =
        asked
            .with(new RefitAllowance(() -> disk.refitDiskSpace(pass), refitsAtOnce))
            .withPublished(pass == PassPosition.EARLIER ? null : QueryIndex::publishedSize)
            .withIdSalt(base.provenance().idSalt());
    models.startEpoch(draft.manifest());
    ResolutionState previous = draft.resolution().atSameEpoch(base.resolution());
    return environment.host(
        () -> epochStages.resolve(pipeline, base.epoch() + 1, pass, previous, spec));
  }

  private Counters write(Pipeline pipeline, CompactionLimits limits) {
    return pipeline.run(new WriteSegmentsStage(base.epoch() + 1, limits));
  }

  /** Gives every shard a segment to store, in a pass that is thrown away. */
  private record WriteOneRowStage() implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      shard.put(InferenceTables.QUARANTINE, shard.sharding().firstKey(shard.index()), new byte[1]);
    }
  }
}
