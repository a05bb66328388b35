package coref.inference.moves;

import coref.model.comparison.FixedPoint;
import java.util.SplittableRandom;

/** The Metropolis-Hastings rule, for partitions with probability exp(score / temperature). */
public record MetropolisHastings(SplittableRandom random) {
  public boolean accepts(long delta, double logProposalRatio, double temperature) {
    if (temperature == 0) {
      return delta > 0;
    }
    double logChance = logOdds(delta, temperature) + logProposalRatio;
    return logChance >= 0 || random.nextDouble() < StrictMath.exp(logChance);
  }

  /** A difference of scores, as the log of a ratio of probabilities. */
  static double logOdds(long delta, double temperature) {
    return delta / (FixedPoint.NAT * temperature);
  }
}
