package coref.inference.stages.refit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import coref.dataflow.WorkerFailure;
import coref.inference.schema.ResolutionState.ModelRef;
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
  private static final long PURGE_FIT_WAIT_MILLIS = 1000;

  /** The size of the corpus, and of its text, when the running fit took its sample. */
  record Sampled(CorpusSize corpus, long bytes) {}

  private final BiFunction<Model, TrainingSampleBySource, RefitTrial> fitter;

  /** Null if none is running or waiting to be used. */
  private CompletableFuture<RefitTrial> trial;

  private Sampled sampled;
  private boolean forPurge;

  /** The part of the old model's {@link ModelRef#arrived} that the sample holds. */
  private Map<Integer, Long> sampledArrivals;

  /** The epoch that has begun to rescore with the result, or 0. Its pass may be thrown away. */
  private long usedIn;

  public BackgroundFit() {
    this(RefitTrial::of);
  }

  BackgroundFit(BiFunction<Model, TrainingSampleBySource, RefitTrial> fitter) {
    this.fitter = fitter;
  }

  boolean hasBegun() {
    return trial != null;
  }

  void begin(ModelState state, Model old, TrainingSampleBySource sample, Sampled sampled) {
    this.sampled = sampled;
    sampledArrivals = state.model().arrived();
    trial = CompletableFuture.supplyAsync(() -> fitter.apply(old, sample));
    forPurge = state.isForPurge();
    usedIn = 0;
  }

  /**
   * Whether this epoch goes on with the result. One that has added nothing waits for it, but only
   * briefly if nobody but a purge has asked.
   */
  boolean isReady(ModelState state, boolean addedMentions) {
    sampledArrivals = NewSourceDetector.stillCounted(sampledArrivals, state.model());
    if (state.isForPurge() && !addedMentions) {
      trial
          .handle((result, failure) -> null)
          .completeOnTimeout(null, PURGE_FIT_WAIT_MILLIS, MILLISECONDS)
          .join();
      return trial.isDone();
    }
    return !addedMentions || trial.isDone();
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

  void forget() {
    trial = null;
  }
}
