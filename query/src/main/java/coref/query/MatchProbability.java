package coref.query;

import coref.model.comparison.FixedPoint;
import coref.model.comparison.SingleValuedField;
import coref.query.MentionScorer.EntityScore;
import java.util.List;

/**
 * The probability that a row which is not stored is of one entity, and of no other or new one. It
 * is the one source of reconciliation's score and of screening's confidence.
 */
public final class MatchProbability {
  /**
   * The odds that a row which fits an entity by name, address and the like is of a relative, a
   * namesake or a sister company that the service has never seen. The model's prior misses those,
   * however strong the fit: see journal/reconciling-strangers.md.
   */
  private static final double LOOKALIKE_ODDS = 0.03;

  private final long top;
  private final double all;

  /**
   * Takes all of the row's candidates. A gain is the log odds against its being of a new entity.
   */
  public MatchProbability(List<EntityScore> fits) {
    long best = Math.max(0, fits.stream().mapToLong(EntityScore::gain).max().orElse(0));
    double known = fits.stream().mapToDouble(fit -> odds(fit.gain() - best)).sum();
    double lookalikes = fits.stream().mapToDouble(fit -> odds(gainOfLookalike(fit) - best)).sum();
    this.top = best;
    this.all = odds(-best) + known + LOOKALIKE_ODDS * lookalikes;
  }

  public double of(EntityScore fit) {
    return odds(fit.gain() - top) / all;
  }

  /** A lookalike shares all with the entity but its birth date and its identifier. */
  private static long gainOfLookalike(EntityScore fit) {
    long personal =
        fit.terms().get(SingleValuedField.BIRTH_DATE.label())
            + fit.terms().get(SingleValuedField.IDENTIFIER.label());
    return fit.gain() - Math.max(0, personal);
  }

  private static double odds(long gain) {
    return StrictMath.exp((double) gain / FixedPoint.NAT);
  }
}
