package coref.inference;

import coref.inference.context.RoundContext;
import coref.inference.stages.rounds.Search;
import coref.inference.stages.rounds.SearchLimits;
import coref.inference.stages.rounds.StoppingRule;
import java.util.function.Supplier;

/** How far each kind of pass searches. */
final class Searches {
  private Searches() {}

  static Search ofDay(PassState pass) {
    return withReview(
        pass,
        () -> {
          if (!pass.attaches()) {
            return SearchLimits.of(StoppingRule.THOROUGH);
          }
          return pass.previous.restless() == 0
              ? SearchLimits.inProportion(pass.read, pass.workers.sharding().shards())
              : SearchLimits.of(StoppingRule.afterAttaching(pass.read));
        });
  }

  static Search ofBase(PassState pass) {
    boolean isWhole =
        pass.size().mentions() >= StoppingRule.WHOLE_BASE * pass.model.model().corpusSize();
    StoppingRule rule = isWhole ? StoppingRule.TO_THE_END : StoppingRule.byName(pass.read);
    return withReview(pass, () -> SearchLimits.of(rule));
  }

  /** It takes up the probes of the last such pass. Those that it leaves count as unsettled. */
  static Search ofFeed(PassState pass) {
    return new Search(pass.workers, context(pass), SearchLimits.of(StoppingRule.THOROUGH));
  }

  /** Mentions that enter the quarantine get no round. */
  static Search ofRecovery(PassState pass) {
    RoundContext context = context(pass);
    return new Search(
        pass.workers,
        pass.recovery().quarantines() ? context.withoutRounds() : context,
        SearchLimits.unbounded(StoppingRule.THOROUGH, null, false));
  }

  /** Takes on the slice of a refit's review that is due, if one is. */
  private static Search withReview(PassState pass, Supplier<SearchLimits> forInput) {
    pass.review = pass.refits.sliceToReview(pass.model, pass.hasRefitted());
    SearchLimits limits;
    if (pass.review != null || !pass.resumes) {
      limits = SearchLimits.unbounded(StoppingRule.THOROUGH, pass.review, pass.resumes);
    } else if (pass.spec.releasesExpansions() && pass.read + pass.decisionEvents() == 0) {
      // Nobody waits for it, and the next feed would have to take up the probes that it left.
      limits = SearchLimits.of(StoppingRule.TO_THE_END);
    } else if (pass.previous.restless() + pass.read + pass.decisionEvents() == 0) {
      // The probes that a settled snapshot carries wait for input, so that upkeep moves no mention.
      limits = new SearchLimits(StoppingRule.THOROUGH, null, true, 0);
    } else {
      limits = forInput.get();
    }
    return new Search(pass.workers, context(pass), limits);
  }

  private static RoundContext context(PassState pass) {
    return pass.context().with(pass.mode).with(pass.allowedMarks());
  }
}
