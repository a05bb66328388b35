package coref.query;

import coref.model.tuning.Odds;
import coref.model.tuning.Tuning;
import coref.query.MentionScorer.EntityScore;
import java.util.List;
import java.util.stream.DoubleStream;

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

  private final List<EntityScore> fits;
  private final Tuning tuning;

  /** Takes all of the row's candidates. */
  public MatchProbability(List<EntityScore> fits, Tuning tuning) {
    this.fits = fits;
    this.tuning = tuning;
  }

  /** The other outcomes are a new entity, whose log odds are 0, each rival, and each lookalike. */
  public double of(EntityScore wanted) {
    DoubleStream.Builder others = DoubleStream.builder().add(0);
    for (EntityScore fit : fits) {
      others.add(StrictMath.log(LOOKALIKE_ODDS) + odds(fit).log(gainOfLookalike(fit)));
      if (!fit.entity().id().equals(wanted.entity().id())) {
        others.add(odds(fit).log(fit.gain()));
      }
    }
    return Odds.among(odds(wanted).log(wanted.gain()), others.build().toArray());
  }

  /** A lookalike shares all with the entity but its birth date and its identifier. */
  private static long gainOfLookalike(EntityScore fit) {
    return fit.gain() - fit.identifyingGain();
  }

  private Odds odds(EntityScore fit) {
    return tuning.odds(fit.entity().type());
  }
}
