package coref.model.factors;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.model.comparison.ComparisonLevel;
import coref.model.comparison.FixedPoint;
import coref.model.comparison.NameVocabulary;
import coref.model.comparison.SingleValuedField;
import coref.model.comparison.ValueComparison;
import coref.model.comparison.WeightedValue;
import java.util.stream.IntStream;

/**
 * What it costs an entity to hold differing values of one single-valued field, as scores. Each
 * array is by {@link ComparisonLevel}.
 *
 * @param first for a value's first mention
 * @param repeat for each further one, since chance seldom makes the same error twice
 * @param competingValueCost for a value that is common within the entity: see {@link
 *     #competingValueCost(int, long, long)}
 * @param householdCredit what a nat in common earns a value that could be a relative's. In a corpus
 *     with relatives it is little, as they have the family name in common too
 * @param repeatedIdentifierCredit see {@link #repeatedIdentifierCredit(WeightedValue, long)}
 * @param unrelatedValueCost see {@link #unrelatedValueCost(long, long)}
 * @param unique the weight of a value that one entity alone has
 */
public record DisagreementCosts(
    SingleValuedField field,
    NameVocabulary vocabulary,
    long[] first,
    long[] repeat,
    long[] competingValueCost,
    long householdCredit,
    long repeatedIdentifierCredit,
    long unrelatedValueCost,
    long unique) {
  /** A value with this share of an entity's mentions is systematic, and no random error. */
  private static final double SYSTEMATIC_SHARE = 0.25;

  /**
   * More repeats prove no more, or two halves of a very large entity would outweigh an analyst's
   * decision.
   */
  private static final long MAX_CREDITED_REPEATS = 1 << 15;

  private static final double[] LOG_FACTORIALS =
      IntStream.range(0, 256).mapToDouble(DisagreementCosts::logFactorial).toArray();

  /** What a value's first mention earns. */
  long score(int link) {
    ComparisonLevel level = ValueComparison.level(link);
    long perNat = ValueComparison.isHouseholdOnly(link) ? householdCredit : FixedPoint.NAT;
    return ValueComparison.evidence(link) * perNat / WeightedValue.PER_NAT
        - first[level.ordinal()]
        - repeat[ValueComparison.inherited(link).ordinal()];
  }

  /** What all mentions of a value earn, but for the credit of a repeated identifier. */
  long term(WeightedValue value, int link, long count) {
    if (count == 0) {
      return 0;
    }
    long repeats = (count - 1) * value.weight * WeightedValue.UNIT;
    if (link == ValueComparison.NONE) {
      return repeats;
    }
    long rivalry =
        ValueComparison.level(link).isTypicalOfRelatives()
            ? Math.round(fullCompetingValueCost(link, count))
            : 0;
    repeats +=
        ValueComparison.isUnrelated(link)
            ? Math.round(unrelatedValueCost * logFactorialOf(count))
            : 0;
    return repeats
        + score(link)
        - (count - 1) * repeat[ValueComparison.worst(link).ordinal()]
        - rivalry;
  }

  /** What two sets gain by a merge if all their mentions give one value. */
  long gainOfAgreeing(WeightedValue value, long some, long others) {
    return (long) value.weight * WeightedValue.UNIT
        + repeatedIdentifierCredit(value, some + others)
        - repeatedIdentifierCredit(value, some)
        - repeatedIdentifierCredit(value, others);
  }

  /**
   * The cost of a top value that is a typo of a commoner one. A large entity may repeat a typo, but
   * not in a quarter of its mentions. A conflicting value has already paid in full in its {@link
   * #term}, however large the entity is.
   */
  long competingValueCost(int link, long count, long mentions) {
    if (link == ValueComparison.NONE
        || count == 1
        || ValueComparison.level(link).isTypicalOfRelatives()) {
      return 0;
    }
    return Math.round(
        fullCompetingValueCost(link, count) * Math.min(1, count / (SYSTEMATIC_SHARE * mentions)));
  }

  /** It grows with the root of the count, as do the values that two relatives come to share. */
  private double fullCompetingValueCost(int link, long count) {
    return competingValueCost[ValueComparison.level(link).ordinal()]
        * (Math.sqrt((double) count) - 1);
  }

  /**
   * What an entity pays if this many mentions give values that are {@linkplain
   * ValueComparison#isUnrelated unrelated} to its commonest. Each such value gets the part for its
   * own mentions back in its {@link #term}. So one such value costs nothing more, and among k
   * equally common ones each mention pays in proportion to log k: twice what the {@link
   * #repeatedIdentifierCredit} of a shared identifier earns it. No identifier can then hold many
   * unrelated names together, and no merge lowers this cost.
   *
   * @param rates the sum of those mentions' rates, which differ by source
   */
  static long unrelatedValueCost(long unrelated, long rates) {
    return unrelated == 0 ? 0 : Math.round((double) rates / unrelated * logFactorialOf(unrelated));
  }

  /**
   * An identifier that both sides of a merge repeat is no typo. This credit makes the merge gain
   * more as the sides grow, so that it covers the cost of every repeat of another name. A
   * placeholder that many entities were seen to have gets none, since it would draw them all
   * together.
   */
  long repeatedIdentifierCredit(WeightedValue value, long count) {
    return count > 1 && credits(value)
        ? Math.round(repeatedIdentifierCredit * logFactorialOf(count))
        : 0;
  }

  boolean credits(WeightedValue value) {
    return repeatedIdentifierCredit != 0 && (long) value.weight * WeightedValue.UNIT > unique;
  }

  /** How much more an identifier's repeats earn together than in two parts. */
  long creditOfJoining(long some, long others) {
    return Math.round(
        repeatedIdentifierCredit
            * (logFactorialOf(some + others) - logFactorialOf(some) - logFactorialOf(others)));
  }

  private static double logFactorialOf(long n) {
    return n < LOG_FACTORIALS.length ? LOG_FACTORIALS[(int) n] : logFactorial(n);
  }

  /**
   * By Stirling's formula, roughly; 0 for 1. Beyond {@link #MAX_CREDITED_REPEATS} it grows
   * linearly.
   */
  private static double logFactorial(long n) {
    double curved = (double) Math.min(n, MAX_CREDITED_REPEATS);
    return n <= 1 ? 0 : n * StrictMath.log(curved) - curved + 1;
  }

  void writeTo(ByteWriter out) {
    out.longs(first)
        .longs(repeat)
        .longs(competingValueCost)
        .varint(householdCredit)
        .varint(repeatedIdentifierCredit)
        .varint(unrelatedValueCost)
        .varint(unique);
  }

  static DisagreementCosts read(SingleValuedField field, NameVocabulary vocabulary, ByteReader in) {
    return new DisagreementCosts(
        field,
        vocabulary,
        in.longs(),
        in.longs(),
        in.longs(),
        in.varint(),
        in.varint(),
        in.varint(),
        in.varint());
  }
}
