package coref.model.factors;

import static coref.model.factors.ValueCounts.MAX_TOP_VALUES;

import coref.model.comparison.ComparisonLevel;
import coref.model.comparison.ValueComparison;
import coref.model.comparison.WeightedValue;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.Arrays;

/**
 * Computes what a {@link SingleValuedFactor} would be after a change, without changing it or
 * allocating. Its rows are the factor's contenders, then the other values that the change touches.
 * If the top values change, any value may be explained differently, and all of them become rows.
 */
final class ValueCountsDelta implements StrictFormCost.TopValues {
  /** A person with so many conflicts among the top values is a jumble: see {@link #isChance}. */
  private static final int CONFLICTS_OF_A_JUMBLE = 5;

  private final ComparisonCache cache;
  private CostsBySource costs;

  private WeightedValue[] values = new WeightedValue[16];
  private long[] before = new long[16];
  private long[] after = new long[16];
  private int[] comparisons = new int[16];
  private boolean[] isTop = new boolean[16];
  private int rows;

  /** This many rows are the factor's first values, in their positions. */
  private int copied;

  /** The top values' rows. */
  private final int[] ranked = new int[MAX_TOP_VALUES];

  private final int[] options = new int[MAX_TOP_VALUES];
  private int topValues;

  long total;
  long withAliases;
  long withTopName;
  long maxWithOtherName;
  long terms;
  long conflictingMentions;
  long unrelated;
  long unrelatedRates;
  long[] repeats = new long[0];

  ValueCountsDelta(ComparisonCache cache) {
    this.cache = cache;
  }

  /** The factor's score if the other's values were added (sign 1) or taken away (sign -1). */
  long score(SingleValuedFactor factor, SingleValuedFactor other, int sign) {
    costs = factor.costs;
    total = factor.mentions() + sign * other.mentions();
    long needed = ValueCounts.minTopCount(total);
    withAliases = factor.withAliases() + sign * other.withAliases();
    count(factor, other, sign, factor.contenders(needed));
    long ofTopName = changeOfName(factor.topValue());
    withTopName = factor.withTopName() + ofTopName;
    long ofOtherNames = sign > 0 ? other.mentions() - ofTopName : 0;
    maxWithOtherName = Math.min(total - withTopName, factor.maxWithOtherName() + ofOtherNames);
    rank(needed);
    boolean anew = mayMissTop(factor, needed);
    if (withAliases > 0 && withTopName > maxWithOtherName) {
      anew |= mayMissTrueValue(factor, needed);
      putFirst(factor.topValue(), needed);
    } else if (withAliases > 0) {
      rankAll(factor, other, sign, needed);
    } else {
      putCommonestFirst();
    }
    anew |= unchanged(factor) != topValues || topValues != factor.topValues();
    if (anew && copied < factor.distinct()) {
      rankAll(factor, other, sign, needed);
    }
    int unchanged = unchanged(factor);
    if (unchanged == 0 && topValues > 0) {
      if (!values[ranked[0]].saysTheSameAs(factor.topValue())) {
        maxWithOtherName = Math.max(maxWithOtherName, withTopName);
      }
      withTopName = mentionsOfName(values[ranked[0]]);
    }
    long rivalry = 0;
    for (int rank = 0; rank < topValues; rank++) {
      int row = ranked[rank];
      isTop[row] = true;
      comparisons[row] =
          rank < unchanged
              ? comparisons[row]
              : rank == 0 ? ValueComparison.NONE : bestComparison(row, rank);
      rivalry += costs.of(comparisons[row]).competingValueCost(comparisons[row], votes(row), total);
    }
    addUp(factor, anew);
    return terms
        + costs.creditAcrossSources(repeats)
        - rivalry
        - StrictFormCost.of(this, costs, unrelated)
        - DisagreementCosts.unrelatedValueCost(unrelated, unrelatedRates);
  }

  @Override
  public int topValues() {
    return topValues;
  }

  @Override
  public WeightedValue valueAt(int rank) {
    return values[ranked[rank]];
  }

  @Override
  public long countAt(int rank) {
    return after[ranked[rank]];
  }

  @Override
  public int linkAt(int rank) {
    return comparisons[ranked[rank]];
  }

  private void count(SingleValuedFactor factor, SingleValuedFactor other, int sign, int first) {
    reserve(first + other.distinct());
    rows = 0;
    for (copied = 0; copied < first; copied++) {
      addRow(factor.value(copied), factor.count(copied), factor.comparison(copied));
    }
    for (int i = 0; i < other.distinct(); i++) {
      int row = factor.find(other.value(i));
      if (row < 0) {
        row = addRow(other.value(i), 0, ValueComparison.NONE);
      } else if (row >= copied) {
        row = addRow(other.value(i), factor.count(row), factor.comparison(row));
      }
      after[row] += sign * other.count(i);
    }
  }

  /** How many of the first top values are the factor's. */
  private int unchanged(SingleValuedFactor factor) {
    int unchanged = 0;
    while (unchanged < Math.min(topValues, factor.topValues()) && ranked[unchanged] == unchanged) {
      unchanged++;
    }
    return unchanged;
  }

  private void rankAll(SingleValuedFactor factor, SingleValuedFactor other, int sign, long needed) {
    count(factor, other, sign, factor.distinct());
    rank(needed);
    if (withAliases > 0) {
      putFirst(withTopName > maxWithOtherName ? factor.topValue() : commonestName(), needed);
    } else {
      putCommonestFirst();
    }
  }

  /** Of the top values, makes that one the first which has most {@link #votes}. */
  private void putCommonestFirst() {
    if (costs.sources() == 1 || topValues < 3) {
      return;
    }
    int best = 0;
    long most = votes(ranked[0]);
    for (int rank = 1; rank < topValues; rank++) {
      long votes = votes(ranked[rank]);
      if (votes > after[ranked[rank]] && votes > most) {
        best = rank;
        most = votes;
      }
    }
    int row = ranked[best];
    System.arraycopy(ranked, 0, ranked, 1, best);
    ranked[0] = row;
  }

  /** A top value's count, with those of the top values that say the same in other sources. */
  private long votes(int row) {
    long votes = 0;
    for (int rank = 0; rank < topValues; rank++) {
      votes += ValueCounts.votesFor(values[ranked[rank]], values[row]) ? after[ranked[rank]] : 0;
    }
    return votes;
  }

  private long changeOfName(WeightedValue name) {
    long change = 0;
    for (int row = 0; row < rows; row++) {
      if (after[row] != before[row] && values[row].saysTheSameAs(name)) {
        change += after[row] - before[row];
      }
    }
    return change;
  }

  private long mentionsOfName(WeightedValue name) {
    long mentions = 0;
    for (int row = 0; row < rows; row++) {
      mentions += values[row].saysTheSameAs(name) ? after[row] : 0;
    }
    return mentions;
  }

  /**
   * A value with the main name that most mentions give. All values have to be rows. It also makes
   * {@link #maxWithOtherName} exact, so that the next changes need not count again.
   */
  private WeightedValue commonestName() {
    Object2LongOpenHashMap<WeightedValue> votes = new Object2LongOpenHashMap<>(rows);
    WeightedValue[] names = new WeightedValue[rows];
    for (int row = 0; row < rows; row++) {
      names[row] = values[row].bare();
      votes.addTo(names[row], after[row]);
    }
    int best = 0;
    long most = 0;
    for (int row = 0; row < rows; row++) {
      long count = after[row] == 0 ? 0 : votes.getLong(names[row]);
      if (count > most || (count == most && outranks(row, best))) {
        best = row;
        most = count;
      }
    }
    votes.removeLong(names[best]);
    maxWithOtherName = votes.values().longStream().max().orElse(0);
    return values[best];
  }

  /** Makes the best row with this main name the first top value. */
  private void putFirst(WeightedValue name, long needed) {
    int best = 0;
    boolean found = false;
    for (int row = 0; row < rows; row++) {
      boolean common = after[row] > needed;
      if ((!found || (common == (after[best] > needed) ? outranks(row, best) : common))
          && values[row].saysTheSameAs(name)) {
        best = row;
        found = true;
      }
    }
    int at = 0;
    while (at < topValues && ranked[at] != best) {
      at++;
    }
    topValues = Math.min(MAX_TOP_VALUES, Math.max(topValues, at + 1));
    System.arraycopy(ranked, 0, ranked, 1, Math.min(at, topValues - 1));
    ranked[0] = best;
  }

  /** Whether a value that is no row may now be the best of the factor's commonest main name. */
  private boolean mayMissTrueValue(SingleValuedFactor factor, long needed) {
    return after[0] <= needed
        && (after[0] < before[0] || before[0] > ValueCounts.minTopCount(factor.mentions()));
  }

  /**
   * Where no value is common, one that is no row may outrank the rows, unless the factor's top
   * values were the first of all and have lost nothing.
   */
  private boolean mayMissTop(SingleValuedFactor factor, long needed) {
    if (topValues == 0 || after[ranked[0]] > needed) {
      return false;
    }
    for (int row = 0; row < factor.topValues(); row++) {
      if (after[row] < before[row] || before[row] > ValueCounts.minTopCount(factor.mentions())) {
        return true;
      }
    }
    return false;
  }

  private void rank(long needed) {
    rankAbove(needed);
    if (topValues == 0) {
      rankAbove(0);
    }
  }

  private void rankAbove(long needed) {
    topValues = 0;
    for (int row = 0; row < rows; row++) {
      if (after[row] > needed
          && (topValues < MAX_TOP_VALUES || outranks(row, ranked[topValues - 1]))) {
        int at = topValues < MAX_TOP_VALUES ? topValues++ : topValues - 1;
        for (; at > 0 && outranks(row, ranked[at - 1]); at--) {
          ranked[at] = ranked[at - 1];
        }
        ranked[at] = row;
      }
    }
  }

  private boolean outranks(int row, int other) {
    return ValueCounts.compareRanks(values[row], after[row], values[other], after[other]) < 0;
  }

  private void addUp(SingleValuedFactor factor, boolean anew) {
    terms = anew ? 0 : factor.terms();
    conflictingMentions = anew ? 0 : factor.conflictingMentions();
    unrelated = anew ? 0 : factor.unrelated();
    unrelatedRates = anew ? 0 : factor.unrelatedRates();
    if (costs.creditsAcrossSources()) {
      repeats = repeats.length < costs.sources() ? new long[costs.sources()] : repeats;
      for (int source = 0; source < costs.sources(); source++) {
        repeats[source] = anew ? 0 : factor.repeats(source);
      }
    }
    for (int row = 0; row < rows; row++) {
      long counted = anew ? 0 : before[row];
      if (after[row] != counted) {
        if (counted == 0 && !isTop[row]) {
          comparisons[row] = bestComparison(row, topValues);
        }
        terms += costs.term(values[row], comparisons[row], after[row]);
        terms -= costs.term(values[row], comparisons[row], counted);
        if (costs.repeats(values[row], values[ranked[0]])) {
          repeats[values[row].source()] += after[row] - counted;
        }
        conflictingMentions +=
            ValueComparison.conflictsWithTopValue(comparisons[row]) ? after[row] - counted : 0;
        if (ValueComparison.isUnrelated(comparisons[row])) {
          unrelated += after[row] - counted;
          unrelatedRates +=
              (after[row] - counted) * costs.of(comparisons[row]).unrelatedValueCost();
        }
      }
    }
  }

  /** A row's best link to one of the first few top values. */
  private int bestComparison(int row, int few) {
    int conflicts = 0;
    for (int rank = 0; rank < few; rank++) {
      int link = cache.compare(values[row], values[ranked[rank]], costs);
      if (ValueComparison.level(link) == ComparisonLevel.PART
          && ValueComparison.evidence(link) >= values[row].weight
          && !ValueComparison.conflictsWithTopValue(comparisons[ranked[rank]])) {
        return link; // None can do better.
      }
      options[rank] = link;
      conflicts += isConflict(comparisons[ranked[rank]]) ? 1 : 0;
    }
    for (int rank = 0; conflicts >= CONFLICTS_OF_A_JUMBLE && rank < few; rank++) {
      if (isChance(options[rank])) {
        options[rank] =
            ValueComparison.under(ValueComparison.source(options[rank]), ValueComparison.CONFLICT);
      }
    }
    int best = ValueComparison.under(values[row].source(), ValueComparison.CONFLICT);
    int sourceOfConflict = isTop[row] ? mildestOfOptions(few) : values[row].source();
    long most = Long.MIN_VALUE;
    for (int rank = 0; rank < few; rank++) {
      int link = ValueComparison.after(options[rank], comparisons[ranked[rank]]);
      if (ValueComparison.conflictsWithTopValue(link)) {
        link = ValueComparison.under(sourceOfConflict, link);
      }
      long score = costs.of(link).score(link);
      if (score > most
          && !(ValueComparison.level(link) == ComparisonLevel.REFINEMENT && isTaken(rank, few))
          && !(isRemote(link) && isBridge(rank, few))) {
        best = link;
        most = score;
      }
    }
    return best;
  }

  private static boolean isConflict(int link) {
    return link != ValueComparison.NONE && ValueComparison.level(link) == ComparisonLevel.CONFLICT;
  }

  /**
   * Whether some of a jumble's many pairs are this alike by chance. A merge of two jumbles changes
   * the top values, and two such pairs would pay for it.
   */
  private boolean isChance(int link) {
    return ValueComparison.level(link).compareTo(ComparisonLevel.TYPO) >= 0
        && costs.of(link).vocabulary().person();
  }

  /** The source at whose costs a top value conflicts: see {@link CostsBySource}. */
  private int mildestOfOptions(int few) {
    int mildest = ValueComparison.source(options[0]);
    for (int rank = 1; rank < few; rank++) {
      int source = ValueComparison.source(options[rank]);
      if (costs.strictness(source) < costs.strictness(mildest)) {
        mildest = source;
      }
    }
    return mildest;
  }

  /**
   * Whether a conflicting value matches a vague top value too: "J. Smith" may be John or Jane, but
   * not both.
   */
  private boolean isTaken(int vague, int few) {
    for (int rank = 0; rank < few; rank++) {
      if (ValueComparison.level(options[rank]).isTypicalOfRelatives()) {
        int link = cache.compare(values[ranked[rank]], values[ranked[vague]], costs);
        if (!ValueComparison.level(link).isNoise()) {
          return true;
        }
      }
    }
    return false;
  }

  /** Whether strangers are often this alike. Companies' names seldom are within two typos. */
  private boolean isRemote(int link) {
    ComparisonLevel level = ValueComparison.level(link);
    return level == ComparisonLevel.RENAMING
        || (level == ComparisonLevel.TYPOS && costs.of(link).vocabulary().person());
  }

  /**
   * Whether a value with which the row conflicts is no conflict to this top value either. Two
   * renamings may cost less than one conflict: "J. Brown" would join John Smith and Jane Doe.
   */
  private boolean isBridge(int between, int few) {
    for (int rank = 0; rank < few; rank++) {
      if (ValueComparison.level(options[rank]) == ComparisonLevel.CONFLICT) {
        int link = cache.compare(values[ranked[rank]], values[ranked[between]], costs);
        if (ValueComparison.level(link) != ComparisonLevel.CONFLICT) {
          return true;
        }
      }
    }
    return false;
  }

  /** Applies the change that was last computed to that factor's counts. */
  void commit(ValueCounts valueCounts) {
    long bar = ValueCounts.minTopCount(total) / 2;
    valueCounts.threshold =
        copied == valueCounts.distinct ? bar : Math.max(bar, valueCounts.threshold);
    for (int row = copied; row < rows; row++) {
      valueCounts.swapIn(values[row], row);
    }
    int position = 0;
    for (int rank = 0; rank < topValues; rank++) {
      put(ranked[rank], valueCounts, position++);
    }
    valueCounts.topValues = topValues;
    for (int row = 0; row < rows; row++) {
      if (!isTop[row] && after[row] > valueCounts.threshold) {
        put(row, valueCounts, position++);
      }
    }
    valueCounts.contenders = position;
    for (int row = 0; row < rows; row++) {
      if (after[row] == 0) {
        valueCounts.unindex(values[row]);
      } else if (!isTop[row] && after[row] <= valueCounts.threshold) {
        put(row, valueCounts, position++);
      }
    }
    valueCounts.closeGap(position, rows);
    valueCounts.terms = terms;
    valueCounts.conflictingMentions = conflictingMentions;
    valueCounts.unrelated = unrelated;
    valueCounts.unrelatedRates = unrelatedRates;
    valueCounts.withAliases = withAliases;
    valueCounts.withTopName = withTopName;
    valueCounts.maxWithOtherName = maxWithOtherName;
    valueCounts.repeats =
        costs.creditsAcrossSources() ? Arrays.copyOf(repeats, costs.sources()) : null;
  }

  private void put(int row, ValueCounts valueCounts, int position) {
    valueCounts.set(position, values[row], after[row], comparisons[row]);
  }

  private int addRow(WeightedValue value, long count, int link) {
    values[rows] = value;
    before[rows] = count;
    after[rows] = count;
    comparisons[rows] = link;
    isTop[rows] = false;
    return rows++;
  }

  /**
   * Also frees the memory that a very large entity needed, and the values that it would keep alive.
   */
  private void reserve(int size) {
    if (size > values.length || values.length > 64L * size + 4096) {
      values = new WeightedValue[2 * size];
      before = new long[2 * size];
      after = new long[2 * size];
      comparisons = new int[2 * size];
      isTop = new boolean[2 * size];
    }
  }
}
