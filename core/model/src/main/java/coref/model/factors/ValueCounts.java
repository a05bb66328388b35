package coref.model.factors;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.model.comparison.ValueComparison;
import coref.model.comparison.WeightedValue;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.Arrays;

/**
 * The distinct values of a single-valued field, each with its count and its {@link
 * ValueComparison}. The <i>top values</i> come first: the one that is taken for true, and the
 * others by rank; then the other <i>contenders</i>, which could become one; then the rest, whose
 * counts are at most {@link #threshold}. So the commonest can be found again after a change without
 * looking at them all.
 */
final class ValueCounts implements StrictFormCost.TopValues {
  static final int MAX_TOP_VALUES = 8;

  /**
   * A top value has more than one in this many of the mentions. Otherwise a very large entity's
   * rare values would take turns as its last top value, and each turn would have all its values
   * compared anew. If no value has that many, the first by rank are the top values all the same:
   * one name with ever new other names is many rare values, which explain each other.
   */
  private static final int TOP_VALUE_SHARE = 64;

  private static final int MAX_UNINDEXED = 24;

  WeightedValue[] values;
  long[] counts;
  int[] comparisons;
  int topValues;
  int contenders;
  int distinct;
  long threshold;

  /**
   * The sum of the values' terms: the score, but for the costs of competing and of unrelated
   * values, and the credit across sources.
   */
  long terms;

  long conflictingMentions;

  /** How many mentions give a value that is {@linkplain ValueComparison#isUnrelated unrelated}. */
  long unrelated;

  /** The sum of their {@link DisagreementCosts#unrelatedValueCost()}. */
  long unrelatedRates;

  /** How many mentions declare aliases. */
  long withAliases;

  /** How many give the first value, in whichever form. */
  long withTopName;

  /**
   * No other name is given more often than this. While the top name exceeds it, a change need not
   * count all names. No score depends on how tight it is.
   */
  long maxWithOtherName;

  /**
   * If the costs credit across sources: the mentions of each that {@link CostsBySource#repeats}.
   * Copies share it, so it is never changed.
   */
  long[] repeats;

  /** Positions by value. Null until there are many values and one is looked for. */
  private Object2IntOpenHashMap<WeightedValue> index;

  ValueCounts(int capacity) {
    values = new WeightedValue[capacity];
    counts = new long[capacity];
    comparisons = new int[capacity];
  }

  ValueCounts copy() {
    ValueCounts copy = new ValueCounts(distinct + 2);
    for (int i = 0; i < distinct; i++) {
      copy.append(values[i], counts[i], comparisons[i]);
    }
    copy.topValues = topValues;
    copy.contenders = contenders;
    copy.threshold = threshold;
    copy.terms = terms;
    copy.conflictingMentions = conflictingMentions;
    copy.unrelated = unrelated;
    copy.unrelatedRates = unrelatedRates;
    copy.withAliases = withAliases;
    copy.withTopName = withTopName;
    copy.maxWithOtherName = maxWithOtherName;
    copy.repeats = repeats;
    return copy;
  }

  @Override
  public int topValues() {
    return topValues;
  }

  @Override
  public WeightedValue valueAt(int rank) {
    return values[rank];
  }

  @Override
  public long countAt(int rank) {
    return counts[rank];
  }

  @Override
  public int linkAt(int rank) {
    return comparisons[rank];
  }

  /** A top value has a higher count than this, if any value has. */
  static long minTopCount(long total) {
    return rounded(total) / TOP_VALUE_SHARE;
  }

  /** Negative if the first ranks higher. Top values depend on the counts alone. */
  static int compareRanks(WeightedValue one, long votes, WeightedValue other, long otherVotes) {
    int order = Long.compare(rounded(otherVotes), rounded(votes));
    return order != 0 ? order : one.compareTo(other);
  }

  /** Whether one of a factor's values is the other, or says the same in another source. */
  @SuppressWarnings("ReferenceEquality") // A factor has each value once.
  static boolean votesFor(WeightedValue one, WeightedValue other) {
    return one == other || (one.source() != other.source() && one.saysTheSameAs(other));
  }

  /**
   * A count's four highest bits. Ranking by these keeps two values that are about as common from
   * swapping places with every mention.
   */
  private static long rounded(long count) {
    return count < 16 ? count : count & -(Long.highestOneBit(count) >> 3);
  }

  /** The value's position, or -1. */
  int find(WeightedValue value) {
    if (index == null && distinct > MAX_UNINDEXED) {
      index = new Object2IntOpenHashMap<>(distinct);
      index.defaultReturnValue(-1);
      for (int i = 0; i < distinct; i++) {
        index.put(values[i], i);
      }
    }
    if (index != null) {
      return index.getInt(value);
    }
    for (int i = 0; i < distinct; i++) {
      if (values[i].equals(value)) {
        return i;
      }
    }
    return -1;
  }

  void append(WeightedValue value, long count, int link) {
    if (distinct == values.length) {
      values = Arrays.copyOf(values, 2 * distinct + 2);
      counts = Arrays.copyOf(counts, values.length);
      comparisons = Arrays.copyOf(comparisons, values.length);
    }
    set(distinct++, value, count, link);
  }

  /** Overwrites a position. The caller gives its former value another, or {@link #unindex}s it. */
  void set(int position, WeightedValue value, long count, int link) {
    if (index != null) {
      index.put(value, position);
    }
    values[position] = value;
    counts[position] = count;
    comparisons[position] = link;
  }

  /** Swaps a value into a position, having appended it if it is new. */
  void swapIn(WeightedValue value, int position) {
    int from = find(value);
    if (from < 0) {
      from = distinct;
      append(value, 0, ValueComparison.NONE);
    }
    swap(from, position);
  }

  private void swap(int one, int other) {
    WeightedValue value = values[one];
    long count = counts[one];
    int link = comparisons[one];
    set(one, values[other], counts[other], comparisons[other]);
    set(other, value, count, link);
  }

  void unindex(WeightedValue value) {
    if (index != null) {
      index.removeInt(value);
    }
  }

  /** Fills the positions that forgotten values have left, with the last values. */
  void closeGap(int from, int to) {
    for (int position = to - 1; position >= from; position--) {
      if (--distinct > position) {
        set(position, values[distinct], counts[distinct], comparisons[distinct]);
      }
      values[distinct] = null;
    }
  }

  /**
   * All values by rank, which is their order here too from now on. Links are written as well, so
   * that reading compares nothing.
   *
   * @param whole see {@link SingleValuedFactor#writeTo}
   */
  void writeTo(ByteWriter out, SingleValuedFactor whole) {
    it.unimi.dsi.fastutil.Arrays.quickSort(
        topValues,
        distinct,
        (i, j) -> compareRanks(values[i], counts[i], values[j], counts[j]),
        this::swap);
    findContenders();
    out.varint(distinct);
    for (int i = 0; i < distinct; i++) {
      SingleValuedFactor.writeValue(values[i], out, whole);
      out.varint(counts[i]).varint((comparisons[i] + 1) & ValueComparison.NONE);
    }
  }

  static ValueCounts read(ByteReader in, SingleValuedFactor whole) {
    int distinct = in.items();
    ValueCounts valueCounts = new ValueCounts(distinct);
    long total = 0;
    for (int i = 0; i < distinct; i++) {
      valueCounts.append(
          SingleValuedFactor.readValue(in, whole),
          in.varint(),
          (in.count() - 1) & ValueComparison.NONE);
      total += valueCounts.counts[i];
    }
    long needed = minTopCount(total);
    boolean noneCommon = Math.max(valueCounts.counts[0], valueCounts.counts[1]) <= needed;
    valueCounts.topValues = 1;
    while (valueCounts.topValues < Math.min(MAX_TOP_VALUES, distinct)
        && (valueCounts.counts[valueCounts.topValues] > needed || noneCommon)) {
      valueCounts.topValues++;
    }
    valueCounts.threshold = needed / 2;
    valueCounts.findContenders();
    return valueCounts;
  }

  private void findContenders() {
    contenders = distinct;
    while (contenders > topValues && counts[contenders - 1] <= threshold) {
      contenders--;
    }
  }
}
