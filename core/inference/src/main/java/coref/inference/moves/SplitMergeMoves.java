package coref.inference.moves;

import coref.inference.moves.OwnedEntities.OwnedEntity;
import coref.model.Summary;
import coref.model.comparison.FixedPoint;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Merges two entities, or splits one.
 *
 * <p>A split grows two sides from two anchors, allocating each other unit in turn by how well it
 * suits each side (Dahl's sequential allocation, 2003). A merge is its reverse, so its proposal
 * ratio is the probability that this allocation would have made the two entities.
 */
public record SplitMergeMoves(
    OwnedEntities entities,
    CandidateSampler candidates,
    SplittableRandom random,
    WorkCounter work) {

  /**
   * An allocation costs time in the entity's size, and while annealing any of its units may propose
   * one.
   */
  private static final int MAX_RANDOM_SPLIT_SIZE = 12;

  /** Larger entities come apart by their sub-entities only. */
  private static final int MAX_SPLIT_SIZE = 4096;

  private static final int ANCHOR_CANDIDATES = 8;

  /** Two units that lose less than this by being together are no reason to try a split. */
  private static final long MIN_SPLIT_CONFLICT = 2L * FixedPoint.NAT;

  /** Takes the unit and a neighbour: merges their entities, or splits the one that they share. */
  public boolean proposeAtRandom(int unit, double temperature, Move move) {
    int other = candidates.randomBlockNeighbour(unit);
    OwnedEntity ours = entities.entityOf(unit);
    OwnedEntity theirs = entities.entityOf(other);
    if (other == unit
        || ours.summary.size() + (ours == theirs ? 0 : theirs.summary.size())
            > MAX_RANDOM_SPLIT_SIZE) {
      return false;
    }
    if (ours == theirs) {
      split(unit, other, temperature, move);
    } else {
      merge(ours, theirs, move);
      IntList union = new IntArrayList(ours.units);
      union.addAll(theirs.units);
      move.logProposalRatio = allocate(union, unit, other, temperature, theirs).logProbability;
    }
    return true;
  }

  /** Proposes the best merge of the entity with one of its candidates. */
  public boolean proposeBestMerge(OwnedEntity entity, Move move) {
    if (entities.count() == 1) {
      return false;
    }
    OwnedEntity best = null;
    long most = 0;
    for (OwnedEntity other : candidates.candidatesFor(entity)) {
      work.countProposal(Math.min(entity.summary.size(), other.summary.size()));
      long gain = entity.summary.gainAbove(other.summary, most);
      if (gain > most) {
        most = gain;
        best = other;
      }
    }
    if (best != null) {
      merge(entity, best, most, move);
    }
    return best != null;
  }

  public void merge(OwnedEntity one, OwnedEntity other, Move move) {
    merge(one, other, gain(one, other), move);
  }

  private static void merge(OwnedEntity one, OwnedEntity other, long gain, Move move) {
    boolean smaller = one.summary.size() <= other.summary.size();
    move.set(Move.Kind.MERGE, (smaller ? one : other).units, smaller ? other : one, gain, 0);
  }

  private long gain(OwnedEntity one, OwnedEntity other) {
    work.countProposal(Math.min(one.summary.size(), other.summary.size()));
    return one.summary.gain(other.summary);
  }

  /** Proposes to split the unit's entity between the unit and the member least like it. */
  public boolean proposeSplit(int unit, Move move) {
    OwnedEntity entity = entities.entityOf(unit);
    int size = entity.units.size();
    if (size < 3 || entity.summary.size() > MAX_SPLIT_SIZE) {
      return false;
    }
    int rival = -1;
    long worst = -MIN_SPLIT_CONFLICT;
    for (int i = 0; i < Math.min(size, ANCHOR_CANDIDATES); i++) {
      int other = entity.units.getInt(size <= ANCHOR_CANDIDATES ? i : random.nextInt(size));
      long gain = other == unit ? 0 : entities.summaryOf(unit).gain(entities.summaryOf(other));
      work.addWork(1);
      if (gain < worst) {
        worst = gain;
        rival = other;
      }
    }
    if (rival >= 0) {
      split(unit, rival, 0, move);
    }
    return rival >= 0;
  }

  private void split(int unit, int other, double temperature, Move move) {
    OwnedEntity entity = entities.entityOf(unit);
    Allocation allocation =
        allocate(new IntArrayList(entity.units), unit, other, temperature, null);
    work.countProposal(0);
    long delta = allocation.score - entity.summary.score();
    move.set(Move.Kind.SPLIT, allocation.second, null, delta, -allocation.logProbability);
  }

  /**
   * The units that went with the second anchor, both sides' scores, and the probability of that
   * allocation.
   */
  private record Allocation(IntList second, long score, double logProbability) {}

  /**
   * Allocates at random or, if {@code forced} is an entity, so that its units make the second side.
   */
  private Allocation allocate(
      IntList units, int first, int second, double temperature, OwnedEntity forced) {
    units.sort(null);
    List<Summary> sides = List.of(entities.copyOf(first), entities.copyOf(second));
    IntList withSecond = IntArrayList.of(second);
    double logChance = 0;
    for (int i = 0; i < units.size(); i++) {
      int unit = units.getInt(i);
      if (unit == first || unit == second) {
        continue;
      }
      Summary summary = entities.summaryOf(unit);
      work.addWork(2 * summary.size());
      long pull = sides.get(1).gain(summary) - sides.get(0).gain(summary);
      boolean goes = pull > 0;
      if (temperature > 0) {
        double logOdds = MetropolisHastings.logOdds(pull, temperature);
        goes =
            forced == null
                ? random.nextDouble() < StrictMath.exp(logSigmoid(logOdds))
                : entities.entityOf(unit) == forced;
        logChance += logSigmoid(goes ? logOdds : -logOdds);
      }
      sides.get(goes ? 1 : 0).add(summary);
      if (goes) {
        withSecond.add(unit);
      }
    }
    return new Allocation(withSecond, sides.get(0).score() + sides.get(1).score(), logChance);
  }

  private static double logSigmoid(double x) {
    return Math.min(x, 0) - StrictMath.log1p(StrictMath.exp(-Math.abs(x)));
  }
}
