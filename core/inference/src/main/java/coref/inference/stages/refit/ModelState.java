package coref.inference.stages.refit;

import coref.inference.schema.ResolutionState;
import coref.inference.schema.ResolutionState.ModelRef;
import coref.inference.schema.ResolutionState.RefitPhase;
import coref.inference.schema.ResolutionState.RefitProgress;
import coref.inference.schema.ResolutionState.Slice;

/** The model in use, its tables, the score under it, and the refit under way or null. */
public record ModelState(ModelRef model, int generation, long score, RefitProgress refit) {
  public static ModelState of(ResolutionState corpus) {
    return new ModelState(corpus.model(), corpus.generation(), corpus.score(), corpus.refit());
  }

  /** The model that this one has only just taken over from, or null. */
  public ModelRef predecessor() {
    return is(RefitPhase.REVIEWING) ? refit.model() : null;
  }

  public ModelState with(ModelRef other) {
    return new ModelState(other, generation, score, refit);
  }

  public ModelState withScore(long other) {
    return new ModelState(model, generation, other, refit);
  }

  public ModelState withRefit(RefitProgress other) {
    return new ModelState(model, generation, score, other);
  }

  /** The state once the search has reviewed a slice. */
  public ModelState reviewed(Slice slice) {
    return withRefit(
        slice.next() == null
            ? null
            : new RefitProgress(RefitPhase.REVIEWING, null, slice.next(), 0));
  }

  public boolean is(RefitPhase phase) {
    return refit != null && refit.phase() == phase;
  }

  boolean isForPurge() {
    return refit != null && refit.forPurge();
  }

  boolean isFitting() {
    return is(RefitPhase.TRYING) || is(RefitPhase.FITTING);
  }
}
