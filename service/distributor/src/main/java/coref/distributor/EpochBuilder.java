package coref.distributor;

import coref.dataflow.plan.Pipeline;
import coref.distributor.PreemptibleWorkers.PreemptedException;
import coref.distributor.checkpoint.Checkpoint;
import coref.distributor.disk.DiskBudget;
import coref.distributor.disk.MergeTiming;
import coref.distributor.rebuild.OrderKeeper;
import coref.distributor.rebuild.Purger;
import coref.distributor.rebuild.RestoreClaim;
import coref.distributor.rebuild.Salvager;
import coref.distributor.rebuild.SnapshotRebuilder;
import coref.inference.EpochResolver;
import coref.inference.context.InferenceSettings;
import coref.inference.context.ModelStore;
import coref.inference.pass.PassKind;
import coref.inference.pass.PassResult;
import coref.inference.pass.PassSpec;
import coref.inference.schema.ResolutionState;
import coref.inference.stages.refit.BackgroundFit;
import coref.query.index.PassPosition;
import coref.query.index.QueryIndex;
import coref.store.DiskReserve;
import coref.store.log.Cut;
import coref.store.lsm.SegmentCache;
import coref.store.snapshot.IdleSearchProgress;
import coref.store.snapshot.Manifest;
import coref.store.worker.BlobModelStore;
import coref.store.worker.EpochWorkers;
import coref.store.worker.TaskEnvironment;
import java.io.IOException;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** Builds the snapshot that follows another, as far as durable segments. It publishes nothing. */
final class EpochBuilder {
  /** The stages of an epoch, but for the last. */
  interface EpochStages {
    PassResult resolve(
        Pipeline workers, long epoch, PassPosition pass, ResolutionState previous, PassSpec spec);
  }

  private final TaskEnvironment environment;
  private final EpochWorkers.Factory factory;
  private final InferenceSettings search;
  private final BuildAttempt.Shared shared;
  private final DiskBudget diskBudget;
  private final DayPrecedence precedence;
  private final AttemptLog attempts;
  private final Checkpoint checkpoint;
  private final RestoreClaim restoreClaim;
  private final LongSupplier clock;

  EpochBuilder(
      TaskEnvironment environment,
      EpochWorkers.Factory factory,
      InferenceSettings search,
      Function<ModelStore, EpochStages> resolver) {
    this(environment, factory, search, resolver, System::nanoTime);
  }

  EpochBuilder(
      TaskEnvironment environment,
      EpochWorkers.Factory factory,
      InferenceSettings search,
      Function<ModelStore, EpochStages> epochStages,
      LongSupplier clock) {
    this.diskBudget =
        new DiskBudget(
            environment.storage().blobs(),
            environment.storage().blobs().keepsRebuildReserve(),
            environment.segments().freeBytes(),
            clock);
    this.precedence = new DayPrecedence(environment.storage().log(), search, clock);
    this.attempts = new AttemptLog(environment.storage().pointer());
    this.checkpoint = new Checkpoint(environment.storage(), clock);
    this.restoreClaim = new RestoreClaim(environment.storage());
    this.clock = clock;
    this.environment = environment;
    this.factory = factory;
    this.search = search;
    BlobModelStore models = new BlobModelStore();
    this.shared =
        new BuildAttempt.Shared(
            environment,
            factory,
            search,
            models,
            epochStages.apply(models),
            diskBudget,
            precedence,
            attempts);
  }

  /**
   * Inference, and then the query index. One resolver serves all epochs, since it fits models in
   * the background.
   */
  static EpochStages inference(ModelStore models, InferenceSettings search) {
    return inference(models, search, new BackgroundFit());
  }

  static EpochStages inference(ModelStore models, InferenceSettings search, BackgroundFit fit) {
    EpochResolver resolver = new EpochResolver(models, search, null, fit);
    return (workers, epoch, pass, previous, spec) -> {
      PassResult outcome = resolver.runEpoch(workers, previous, spec);
      // A first load changes nearly every entity, and the changes since epoch 0 need no log.
      index(
          workers,
          outcome,
          epoch,
          pass,
          search,
          epoch > 1 && !(spec.kind() instanceof PassKind.ByName));
      return outcome;
    };
  }

  static void index(
      Pipeline workers,
      PassResult outcome,
      long epoch,
      PassPosition pass,
      InferenceSettings search,
      boolean logged) {
    long behind =
        QueryIndex.update(
            workers,
            outcome.resolution(),
            epoch,
            pass,
            search.movableBytes(),
            logged,
            outcome.totals());
    outcome.totals().add(QueryIndex.BEHIND, behind);
  }

  /** Rebuilds with the same workers and settings. */
  Salvager salvager() {
    return salvagerOn(factory);
  }

  Salvager.Factory salvagers() {
    return new Salvager.Factory() {
      @Override
      public Salvager lasting() {
        return salvager();
      }

      @Override
      public Salvager stoppingIf(BooleanSupplier condition) {
        return salvagerOn(new PreemptibleWorkers(factory, condition::getAsBoolean));
      }
    };
  }

  private Salvager salvagerOn(EpochWorkers.Factory workers) {
    return new Salvager(
        environment,
        workers,
        search,
        new SnapshotRebuilder(environment, workers, search, checkpoint, restoreClaim));
  }

  Checkpoint checkpoint() {
    return checkpoint;
  }

  Purger purger() {
    return new Purger(environment, precedence.yielding(factory, () -> true), search);
  }

  DayPrecedence precedence() {
    return precedence;
  }

  SnapshotRebuilder rebuilder() {
    return new SnapshotRebuilder(environment, factory, search, checkpoint, restoreClaim);
  }

  /** Makes what {@link #build} has made fit to be published. */
  Manifest keepOrders(Manifest published, Manifest next) throws IOException {
    return new OrderKeeper(environment.storage(), factory, search)
        .keep(published, next, LogMentionInput.between(published.cut(), next.cut()));
  }

  /** Whether there is work although no mention waits. */
  boolean hasBackgroundWork(Manifest base) {
    return diskBudget.hasBackgroundWork(base);
  }

  Manifest build(Manifest base, Cut cut, long refitRequests) throws IOException {
    return build(base, cut, refitRequests, 0);
  }

  /** The last argument is for {@link PassKind.LoadStart}. */
  Manifest build(Manifest base, Cut cut, long refitRequests, long expectedCorpus)
      throws IOException {
    return build(
        base,
        cut,
        refitRequests,
        expectedCorpus,
        BuildAttempt.Prelude.NONE,
        AttemptInput.LaterCuts.NONE);
  }

  Manifest build(
      Manifest base,
      Cut cut,
      long refitRequests,
      long expectedCorpus,
      BuildAttempt.Prelude prelude,
      AttemptInput.LaterCuts laterCuts)
      throws IOException {
    // Attempts are counted from the published epoch, even if a restore skips epoch numbers.
    attempts.startEpoch(base.provenance().epochBefore(base.epoch() + 1) + 1);
    try {
      BuildAttempt attempt = new BuildAttempt(shared, base, cut, refitRequests, expectedCorpus);
      Manifest next = attempt.build(prelude, laterCuts);
      diskBudget.built(attempt.disk().allowance(), attempt.disk().merging(), next);
      diskBudget.addUnmergedRevisions(attempt.disk().unmergedRevisions(next));
      return next;
    } catch (TentativeCut.BurstResumedException | PreemptedException notAFailure) {
      throw notAFailure;
    } catch (IOException | RuntimeException | VirtualMachineError e) {
      diskBudget.failed(base, AttemptLog.isOfCode(e), DiskReserve.isLackOfSpace(e));
      attempts.failed(e);
      throw e;
    }
  }

  /**
   * The snapshot after the next slice of the idle search, or nothing if that gains too little.
   *
   * @param sliceBytes about how much the slice sends to each shard
   */
  Optional<Manifest> buildIdle(
      Manifest base,
      Cut cut,
      IdleSearchProgress progress,
      long sliceBytes,
      EpochWorkers.Factory workers)
      throws IOException {
    BuildAttempt attempt = idleAttempt(base, cut, workers);
    Optional<Manifest> next = attempt.buildIdle(progress, sliceBytes);
    next.ifPresent(
        built -> diskBudget.built(attempt.disk().allowance(), attempt.disk().merging(), built));
    return next;
  }

  /** The snapshot after the queued expansions. */
  Manifest buildExpansions(Manifest base, Cut cut, EpochWorkers.Factory workers)
      throws IOException {
    BuildAttempt attempt = idleAttempt(base, cut, workers);
    Manifest next = attempt.buildExpansions();
    diskBudget.built(attempt.disk().allowance(), attempt.disk().merging(), next);
    return next;
  }

  boolean isCompactionDue(Manifest base) {
    return !base.isEmpty() && base.resolution().settled() && diskBudget.isCompactionDue(base);
  }

  /** The same snapshot in fewer bytes or layers. */
  Manifest buildMerges(Manifest base, Cut cut, EpochWorkers.Factory workers) throws IOException {
    BuildAttempt attempt = idleAttempt(base, cut, workers);
    Manifest next = attempt.buildMerges();
    diskBudget.built(attempt.disk().allowance(), MergeTiming.CATCHING_UP, next);
    return next;
  }

  void mergesFailed() {
    diskBudget.mergesFailed();
  }

  private BuildAttempt idleAttempt(Manifest base, Cut cut, EpochWorkers.Factory workers)
      throws IOException {
    return new BuildAttempt(shared.with(workers), base, cut, base.refitRequests(), 0);
  }

  SegmentCache segments() {
    return environment.segments();
  }

  EpochWorkers.Factory workers() {
    return factory;
  }

  LongSupplier clock() {
    return clock;
  }

  AttemptLog attempts() {
    return attempts;
  }
}
