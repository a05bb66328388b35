package coref.inference.stages.refit;

import coref.common.ThreadPools;
import coref.dataflow.WorkerFailure;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ResolutionState.ModelRef;
import coref.inference.schema.ResolutionState.RefitPhase;
import coref.inference.schema.ResolutionState.RefitProgress;
import coref.inference.stages.fitting.NewSourceDetector;
import coref.inference.stages.fitting.RefitTrial;
import coref.model.Model;
import coref.model.TrainingSampleBySource;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * The fit that runs in the distributor while epochs go on. It is lost with the distributor, whose
 * successor fits again.
 */
public final class BackgroundFit {
  /** The size of the corpus, and of its text, when the running fit took its sample. */
  record Sampled(CorpusSize corpus, long bytes) {}

  private final BiFunction<Model, TrainingSampleBySource, RefitTrial> fitter;

  /** Null if an epoch that adds no mention waits for the fit. */
  private final Runnable onEnd;

  /** Null if none is running or waiting to be used. */
  private CompletableFuture<RefitTrial> trial;

  private Thread thread;

  private Sampled sampled;
  private boolean forPurge;

  /** The part of the old model's {@link ModelRef#arrived} that the sample holds. */
  private Map<Integer, Long> sampledArrivals;

  /** The epoch that has begun to rescore with the result, or 0. Its pass may be thrown away. */
  private long usedIn;

  /** For a job that has nothing else to do: an epoch that adds no mention waits for the fit. */
  public BackgroundFit() {
    this(RefitTrial::of);
  }

  BackgroundFit(BiFunction<Model, TrainingSampleBySource, RefitTrial> fitter) {
    this(fitter, null);
  }

  BackgroundFit(BiFunction<Model, TrainingSampleBySource, RefitTrial> fitter, Runnable onEnd) {
    this.fitter = fitter;
    this.onEnd = onEnd;
  }

  /** For a service: no epoch waits for the fit. The callback says when one can use its result. */
  public static BackgroundFit besideEpochs(Runnable onEnd) {
    return new BackgroundFit(RefitTrial::of, onEnd);
  }

  boolean isAwaited() {
    return onEnd == null;
  }

  /** Whether an epoch after this snapshot would have nothing to do but find the fit unfinished. */
  public boolean isAllThatIsLeft(ResolutionState state) {
    RefitProgress refit = state.refit();
    return trial != null
        && !trial.isDone()
        && refit != null
        && (refit.phase() == RefitPhase.TRYING || refit.phase() == RefitPhase.FITTING)
        && state.with(state.model(), null).settled();
  }

  boolean hasBegun() {
    return trial != null;
  }

  void begin(ModelState state, Model old, TrainingSampleBySource sample, Sampled sampled) {
    this.sampled = sampled;
    sampledArrivals = state.model().arrived();
    trial = CompletableFuture.supplyAsync(() -> fitter.apply(old, sample), this::startThread);
    if (!isAwaited()) {
      var unused = trial.whenComplete((result, failure) -> onEnd.run());
    }
    forPurge = state.isForPurge();
    usedIn = 0;
  }

  /** Its CPU time is no epoch's progress, so it cannot hide one that hangs. */
  private void startThread(Runnable fit) {
    thread = ThreadPools.background("fit").newThread(fit);
    thread.start();
  }

  /** Whether this epoch goes on with the result. */
  boolean isReady(ModelState state, boolean addedMentions) {
    sampledArrivals = NewSourceDetector.stillCounted(sampledArrivals, state.model());
    return trial.isDone() || (isAwaited() && !addedMentions);
  }

  /** Waits for the fit. Another would need as much, and each may take the process down. */
  boolean ranOutOfMemory() {
    return trial
        .handle((result, failure) -> failure != null && WorkerFailure.ranOutOfMemory(failure))
        .join();
  }

  /**
   * Waits for the fit. One that has failed is forgotten, so that the next attempt makes another.
   */
  RefitTrial result() {
    CompletableFuture<RefitTrial> fitted = trial;
    trial = fitted.isCompletedExceptionally() ? null : fitted;
    return fitted.join();
  }

  Sampled sampled() {
    return sampled;
  }

  Map<Integer, Long> sampledArrivals() {
    return sampledArrivals;
  }

  void markUsedIn(long epoch) {
    usedIn = epoch;
  }

  /** The sample of another refit, or of a failed attempt, may hold what a purge is to remove. */
  void forgetIfStale(ModelState state, long epoch) {
    if (!state.isFitting() || state.isForPurge() != forPurge || (usedIn != 0 && usedIn != epoch)) {
      forget();
    }
  }

  /** It stops a fit that is running, which would compute beside the next in one heap. */
  public void forget() {
    if (thread != null) {
      thread.interrupt();
    }
    trial = null;
  }
}
