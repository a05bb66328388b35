package coref.model.factors;

import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import coref.model.comparison.ComparisonLevel;
import coref.model.comparison.FixedPoint;
import coref.model.comparison.NameVocabulary;
import coref.model.comparison.SingleValuedField;
import coref.model.comparison.ValueComparison;
import coref.model.comparison.WeightedValue;
import java.util.stream.IntStream;

/**
 * What it costs an entity to hold differing values of one trait, as scores. Each array is by {@link
 * ComparisonLevel}.
 *
 * @param first for a value's first mention
 * @param again for each further one, since chance does not make the same blunder twice
 * @param rivalry for a value that is common within the entity: see {@link #rivalry(int, long,
 *     long)}
 * @param kept what a nat in common earns a value that could be a relative's. Where there are
 *     relatives it is little, as they have the family name in common too
 * @param proof see {@link #proof(WeightedValue, long)}
 * @param discord see {@link #discord(long)}
 * @param unique the weight of a value that one entity alone has
 */
public record DisagreementCosts(
    SingleValuedField trait,
    NameVocabulary vocabulary,
    long[] first,
    long[] again,
    long[] rivalry,
    long kept,
    long proof,
    long discord,
    long unique) {
  /** A value with this share of the mentions is no accident. */
  private static final double NO_ACCIDENT = 0.25;

  /** More repeats prove no more, or two halves of a giant would outweigh an analyst's decision. */
  private static final long PROVEN = 1 << 15;

  private static final double[] LOG_FACTORIALS =
      IntStream.range(0, 256).mapToDouble(DisagreementCosts::logFactorial).toArray();

  /** What a value's first mention earns. */
  long score(int link) {
    ComparisonLevel relation = ValueComparison.relation(link);
    long perNat = ValueComparison.isOfRelatives(link) ? kept : FixedPoint.NAT;
    return ValueComparison.evidence(link) * perNat / WeightedValue.PER_NAT
        - first[relation.ordinal()]
        - again[ValueComparison.inherited(link).ordinal()];
  }

  /** What all mentions of a value earn. */
  long term(WeightedValue value, int link, long count) {
    if (count == 0) {
      return 0;
    }
    long repeats =
        (count - 1) * value.weight * WeightedValue.UNIT
            + (ValueComparison.dissents(link) ? 0 : proof(value, count));
    if (link == ValueComparison.NONE) {
      return repeats;
    }
    long rivalry =
        ValueComparison.relation(link).isRivalry() ? Math.round(fullRivalry(link, count)) : 0;
    repeats += ValueComparison.isUnrelated(link) ? discord(count) : 0;
    return repeats
        + score(link)
        - (count - 1) * again[ValueComparison.worst(link).ordinal()]
        - rivalry;
  }

  /** What two sets gain by a merge if all their mentions give one value. */
  long gainOfAgreeing(WeightedValue value, long some, long others) {
    return (long) value.weight * WeightedValue.UNIT
        + proof(value, some + others)
        - proof(value, some)
        - proof(value, others);
  }

  /**
   * What a leader pays for repeating a slip. A large entity may do that, but not in a quarter of
   * its mentions. A rival value has paid in its {@link #term}, in full however large the entity is.
   */
  long rivalry(int link, long count, long mentions) {
    if (link == ValueComparison.NONE || count == 1 || ValueComparison.relation(link).isRivalry()) {
      return 0;
    }
    return Math.round(fullRivalry(link, count) * Math.min(1, count / (NO_ACCIDENT * mentions)));
  }

  /** It grows with the root of the count, as do the values that two relatives come to share. */
  private double fullRivalry(int link, long count) {
    return rivalry[ValueComparison.relation(link).ordinal()] * (Math.sqrt((double) count) - 1);
  }

  /**
   * What an entity pays if so many mentions give values that are {@linkplain
   * ValueComparison#isUnrelated unrelated} to its commonest. Each such value gets the part for its
   * own mentions back in its {@link #term}. So one rival costs nothing more, and among k equal
   * rivals each mention pays in proportion to log k: twice what the {@link #proof} of a shared
   * identifier earns it. No identifier can then hold many unrelated names together, and no merge
   * lowers this cost.
   */
  long discord(long unrelated) {
    return Math.round(discord * logFactorialOf(unrelated));
  }

  /**
   * An identifier that both sides of a merge repeat is no typo. This makes the merge gain more as
   * they grow, so that it pays for every repeat of another name. It is not for a stand-in that many
   * entities were seen to have, which would draw them all together.
   */
  private long proof(WeightedValue value, long count) {
    if (proof == 0 || count == 1 || (long) value.weight * WeightedValue.UNIT <= unique) {
      return 0;
    }
    return Math.round(proof * logFactorialOf(count));
  }

  private static double logFactorialOf(long n) {
    return n < LOG_FACTORIALS.length ? LOG_FACTORIALS[(int) n] : logFactorial(n);
  }

  /** By Stirling's formula, roughly; 0 for 1. Beyond {@link #PROVEN} it goes straight on. */
  private static double logFactorial(long n) {
    double curved = (double) Math.min(n, PROVEN);
    return n <= 1 ? 0 : n * StrictMath.log(curved) - curved + 1;
  }

  void writeTo(ByteWriter out) {
    out.longs(first)
        .longs(again)
        .longs(rivalry)
        .varint(kept)
        .varint(proof)
        .varint(discord)
        .varint(unique);
  }

  static DisagreementCosts read(SingleValuedField trait, NameVocabulary vocabulary, ByteReader in) {
    return new DisagreementCosts(
        trait,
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
