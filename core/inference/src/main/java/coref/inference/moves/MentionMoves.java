package coref.inference.moves;

import coref.inference.moves.OwnedEntities.OwnedEntity;
import coref.model.Summary;
import coref.model.comparison.FixedPoint;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Moves one unit to a candidate entity, or to a new entity of its own.
 *
 * <p>Every destination but the present one is proposed in proportion to its probability: Liu's
 * Metropolised Gibbs step (Biometrika, 1996). At zero temperature that is the best destination.
 */
public record MentionMoves(
    OwnedEntities entities,
    CandidateSampler candidates,
    SplittableRandom random,
    WorkCounter work) {

  /** At a temperature of 1, a destination that loses this much is never proposed. */
  private static final long PRUNING_LOSS = 7L * FixedPoint.NAT;

  public boolean propose(int unit, double temperature, Move move) {
    IntList moving = IntList.of(unit);
    OwnedEntity home = entities.entityOf(unit);
    List<OwnedEntity> places = candidates.candidatesFor(unit, moving);
    int alone = places.size();
    int present = home.units.size() == 1 ? alone : places.indexOf(home);
    if ((present == alone && places.isEmpty()) || (present < 0 && temperature > 0)) {
      return false; // There is no destination, or the reverse move is impossible.
    }
    Summary summary = present == alone ? home.summary : entities.summaryOf(unit);
    long held = 0;
    if (present != alone) {
      held = home.summary.gainOfSubset(summary);
      work.countProposal(summary.size());
    }
    long[] gains = new long[alone + 1];
    long floor = temperature == 0 ? Math.max(0, held) : (long) (-PRUNING_LOSS * temperature);
    for (int place = 0; place < alone; place++) {
      gains[place] = place == present ? held : gainAbove(floor, places.get(place), summary);
      floor = temperature == 0 ? Math.max(floor, gains[place]) : floor;
    }
    int chosen = temperature == 0 ? best(gains, present) : draw(gains, present, temperature);
    if (chosen != alone && gains[chosen] < floor) {
      return false;
    }
    double ratio =
        temperature == 0
            ? 0
            : logProposalProbability(gains, chosen, present, temperature)
                - logProposalProbability(gains, present, chosen, temperature);
    OwnedEntity target = chosen == alone ? null : places.get(chosen);
    move.set(Move.Kind.MENTION, moving, target, gains[chosen] - held, ratio);
    return true;
  }

  private long gainAbove(long floor, OwnedEntity place, Summary summary) {
    work.countProposal(Math.min(summary.size(), place.summary.size()));
    return place.summary.gainAbove(summary, floor);
  }

  private static int best(long[] gains, int present) {
    int best = -1;
    for (int place = 0; place < gains.length; place++) {
      if (place != present && (best < 0 || gains[place] > gains[best])) {
        best = place;
      }
    }
    return best;
  }

  private int draw(long[] gains, int present, double temperature) {
    int best = best(gains, present);
    double left = random.nextDouble() * weightOfOthers(gains, present, gains[best], temperature);
    for (int place = 0; place < gains.length; place++) {
      left -= place == present ? 0 : weight(gains[place] - gains[best], temperature);
      if (left < 0) {
        return place;
      }
    }
    return best;
  }

  /** The log of the probability that {@link #draw} goes from one destination to the other. */
  private static double logProposalProbability(long[] gains, int from, int to, double temperature) {
    long top = gains[best(gains, from)];
    return MetropolisHastings.logOdds(gains[to] - top, temperature)
        - StrictMath.log(weightOfOthers(gains, from, top, temperature));
  }

  private static double weightOfOthers(long[] gains, int except, long top, double temperature) {
    double sum = 0;
    for (int place = 0; place < gains.length; place++) {
      sum += place == except ? 0 : weight(gains[place] - top, temperature);
    }
    return sum;
  }

  private static double weight(long gain, double temperature) {
    return StrictMath.exp(MetropolisHastings.logOdds(gain, temperature));
  }
}
