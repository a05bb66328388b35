package coref.inference.stages.refit;

import coref.inference.context.ModelStore;
import coref.inference.schema.ResolutionState.ModelRef;
import coref.model.Model;

/** A corpus's mentions, and how many of them are of companies. */
public record CorpusSize(long mentions, long companies) {
  /** A type with less than this share is no reason to rescore all the rest. */
  private static final double MIN_TYPE_SHARE = 0.01;

  /** Stores a model that was fitted to this corpus. */
  public ModelRef save(Model model, ModelStore models) {
    return new ModelRef(
        model.version(), models.save(model), mentions, companies, model.corpusSize());
  }

  /** Whether it has grown so much that a refit is due, load or no load. */
  public boolean hasOutgrown(ModelRef model) {
    return hasGrown(RefitPolicy.REFIT_GROWTH, model);
  }

  /** Each type has weights of its own, and one may begin to come long after the other. */
  boolean hasGrown(double times, ModelRef model) {
    return mentions >= times * model.corpusSize()
        || hasGrown(times, model.companies(), companies)
        || hasGrown(times, model.corpusSize() - model.companies(), mentions - companies);
  }

  private boolean hasGrown(double times, long then, long now) {
    return now >= times * then && now >= MIN_TYPE_SHARE * mentions;
  }
}
