package coref.model.factors;

import coref.model.comparison.ValueComparison;
import coref.model.comparison.WeightedValue;

/**
 * What an entity pays if a strict source gives one form of a value and a mild source gives another.
 * The mild form lowers the price of a conflict, though the strict form is still part of it. This
 * cost restores the price, or a lookalike would earn the difference by joining. It covers no more
 * mentions than the strict form has, so that one filing of a register can still join a noisy list's
 * entity.
 */
final class StrictFormCost {
  /** A factor's top values, by rank. */
  interface TopValues {
    int topValues();

    WeightedValue valueAt(int rank);

    long countAt(int rank);

    int linkAt(int rank);
  }

  private StrictFormCost() {}

  /**
   * @param unrelated how many of the entity's mentions give an unrelated value
   */
  static long of(TopValues top, CostsBySource costs, long unrelated) {
    if (costs.sources() == 1 || !hasConflictAndSeveralSources(top)) {
      return 0;
    }
    int[] strictest = strictestForms(top, costs);
    int mildest = strictest[0];
    long cost = 0;
    long rates = 0;
    for (int rank = 1; rank < top.topValues(); rank++) {
      if (!isIndependent(top, rank)) {
        continue;
      }
      boolean milder = strictness(top, strictest[rank], costs) < strictness(top, mildest, costs);
      int form = milder ? mildest : strictest[rank];
      mildest = milder ? strictest[rank] : mildest;
      int link = top.linkAt(rank);
      if (strictness(top, form, costs) > costs.strictness(ValueComparison.source(link))) {
        WeightedValue value = top.valueAt(rank);
        DisagreementCosts paid = costs.of(link);
        DisagreementCosts due = costs.of(top.valueAt(form));
        long count = Math.min(top.countAt(form), top.countAt(rank));
        cost += paid.term(value, link, count) - due.term(value, link, count);
        if (ValueComparison.isUnrelated(link)) {
          rates += count * (due.unrelatedValueCost() - paid.unrelatedValueCost());
        }
      }
    }
    return cost + DisagreementCosts.unrelatedValueCost(unrelated, rates);
  }

  private static boolean hasConflictAndSeveralSources(TopValues top) {
    boolean conflict = false;
    boolean several = false;
    for (int rank = 1; rank < top.topValues(); rank++) {
      conflict |= isIndependent(top, rank);
      several |= top.valueAt(rank).source() != top.valueAt(0).source();
    }
    return conflict && several;
  }

  /** For the rank of each independent value, that of its strictest form. */
  private static int[] strictestForms(TopValues top, CostsBySource costs) {
    int[] original = new int[top.topValues()];
    int[] strictest = new int[top.topValues()];
    for (int rank = 0; rank < top.topValues(); rank++) {
      original[rank] = isIndependent(top, rank) ? rank : original[resembled(top, rank, costs)];
      strictest[rank] = rank;
      int known = strictest[original[rank]];
      if (!isGivenByMilderSource(top, rank, costs)
          && (strictness(top, rank, costs) > strictness(top, known, costs)
              || isGivenByMilderSource(top, known, costs))) {
        strictest[original[rank]] = rank;
      }
    }
    return strictest;
  }

  /** Whether a value is no form of one that ranks above it. */
  private static boolean isIndependent(TopValues top, int rank) {
    return rank == 0 || ValueComparison.level(top.linkAt(rank)).isTypicalOfRelatives();
  }

  /** The rank of the first value of which this is a form. A link does not name its target. */
  private static int resembled(TopValues top, int form, CostsBySource costs) {
    for (int rank = 0; rank < form - 1; rank++) {
      int link = ComparisonCache.usual().compare(top.valueAt(form), top.valueAt(rank), costs);
      if (!ValueComparison.level(link).isTypicalOfRelatives()) {
        return rank;
      }
    }
    return form - 1;
  }

  private static boolean isGivenByMilderSource(TopValues top, int form, CostsBySource costs) {
    for (int rank = 0; rank < top.topValues(); rank++) {
      if (strictness(top, rank, costs) < strictness(top, form, costs)
          && top.valueAt(rank).saysTheSameAs(top.valueAt(form))) {
        return true;
      }
    }
    return false;
  }

  private static long strictness(TopValues top, int rank, CostsBySource costs) {
    return costs.strictness(top.valueAt(rank).source());
  }
}
