package coref.model.factors;

import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import coref.model.comparison.ComparisonLevel;
import coref.model.comparison.ValueComparison;
import coref.model.comparison.WeightedValue;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * The values that an entity's mentions give for one {@link
 * coref.model.comparison.SingleValuedField}, and their factor.
 *
 * <p>A mention that repeats a value earns the value's weight. The commonest value is taken for the
 * true one; each other value earns what it has in common with a commoner one, and pays the {@link
 * DisagreementCosts} of their difference. Comparing all pairs would be quadratic, so values are
 * compared only with the <i>leaders</i>: the few commonest. A change that leaves the leaders as
 * they are costs only the values that it touches.
 */
public final class SingleValuedFactor {
  /** More than any merge gains. */
  private static final long ANYTHING = 1L << 48;

  final DisagreementCosts noise;

  /** The commonest value; null if none is common. */
  private WeightedValue leader;

  /** Null if all mentions give the leader, as in most slots. */
  private ValueCounts ballot;

  private long mentions;

  /** The sum of the values' terms: the score, but for the leaders' rivalry and the discord. */
  private long terms;

  private long score;
  private long dissent;

  /** How many mentions give a value that is {@linkplain ValueComparison#isUnrelated unrelated}. */
  private long unrelated;

  public SingleValuedFactor(DisagreementCosts noise) {
    this.noise = noise;
  }

  public SingleValuedFactor(DisagreementCosts noise, WeightedValue value) {
    this.noise = noise;
    leader = value;
    mentions = 1;
  }

  public boolean isEmpty() {
    return mentions == 0;
  }

  /** How many mentions give a value. */
  public long mentions() {
    return mentions;
  }

  /** The commonest value; null if none is common. */
  public WeightedValue leader() {
    return leader;
  }

  public long score() {
    return score;
  }

  /** How many mentions give a value that rivals the commonest. */
  public long dissent() {
    return dissent;
  }

  /** The score if the other's values were added (sign 1) or taken away (sign -1). */
  public long scoreWith(SingleValuedFactor other, int sign) {
    return isUnanimousWith(other)
        ? noise.term(leader, ValueComparison.NONE, mentions + sign * other.mentions)
        : ComparisonCache.get().recount.score(this, other, sign);
  }

  /**
   * About the most that a merge could gain: a shared value once, and back what one side pays for a
   * difference that the other explains, or has paid for already.
   */
  public long gainAtBest(SingleValuedFactor other) {
    if (leader == null || other.leader == null) {
      return ANYTHING;
    }
    WeightedValue heavier = leader.weight > other.leader.weight ? leader : other.leader;
    long refund =
        ballot == null && other.ballot == null ? 0 : noise.first()[ComparisonLevel.TYPO.ordinal()];
    return noise.gainOfAgreeing(heavier, mentions, other.mentions) + refund;
  }

  /** By how much a merge falls short of {@link #gainAtBest}, if the sides are plainly rivals. */
  public long lossByRivalry(SingleValuedFactor other) {
    if (leader == null || other.leader == null) {
      return 0;
    }
    for (int j = 0; j < other.leaders(); j++) {
      if (find(other.value(j)) >= 0) {
        return 0;
      }
    }
    ComparisonCache memo = ComparisonCache.get();
    long best = Long.MIN_VALUE;
    for (int i = 0; i < leaders(); i++) {
      for (int j = 0; j < other.leaders() && standsApart(i); j++) {
        if (other.standsApart(j)) {
          int link = memo.compare(other.value(j), value(i), noise);
          if (!ValueComparison.dissents(link)) {
            return 0;
          }
          best = Math.max(best, noise.score(link));
        }
      }
    }
    return gainAtBest(other) - best;
  }

  /** Whether a leader is the first or a rival, and not just another form of one of those. */
  private boolean standsApart(int rank) {
    return rank == 0 || ValueComparison.dissents(link(rank));
  }

  /** Adds the other's values (sign 1) or takes them away (sign -1). The other is not empty. */
  public void add(SingleValuedFactor other, int sign) {
    if (mentions == 0) {
      leader = other.leader;
      ballot = other.ballot == null ? null : other.ballot.copy();
      mentions = other.mentions;
      terms = other.terms;
      score = other.score;
      dissent = other.dissent;
      unrelated = other.unrelated;
    } else if (isUnanimousWith(other)) {
      agree(leader, mentions + sign * other.mentions);
    } else {
      elect(other, sign);
    }
  }

  /** The same values at another source's costs. Unless those are this slot's, it is a copy. */
  @SuppressWarnings("ReferenceEquality") // A model has each of its costs once.
  public SingleValuedFactor under(DisagreementCosts costs) {
    if (costs == noise) {
      return this;
    }
    SingleValuedFactor copy = new SingleValuedFactor(costs);
    for (int i = 0; i < distinct() && !isEmpty(); i++) {
      SingleValuedFactor one = new SingleValuedFactor(costs);
      one.agree(value(i), count(i));
      copy.add(one, 1);
    }
    return copy;
  }

  private boolean isUnanimousWith(SingleValuedFactor other) {
    return ballot == null && other.ballot == null && leader.equals(other.leader);
  }

  private void agree(WeightedValue value, long count) {
    leader = count == 0 ? null : value;
    mentions = count;
    terms = noise.term(value, ValueComparison.NONE, count);
    score = terms;
  }

  private void elect(SingleValuedFactor other, int sign) {
    ValueCountsDelta recount = ComparisonCache.get().recount;
    score = recount.score(this, other, sign);
    if (ballot == null) {
      ballot = new ValueCounts(4);
      ballot.append(leader, mentions, ValueComparison.NONE);
    }
    recount.commit(ballot);
    mentions = recount.total;
    terms = recount.terms;
    dissent = recount.dissent;
    unrelated = recount.unrelated;
    leader = ballot.leaders == 0 ? null : ballot.values[0];
    ballot = ballot.distinct > 1 ? ballot : null;
  }

  /** Tells how each value but the commonest is explained. */
  public void forEachRelation(Consumer<ComparisonLevel> action) {
    for (int i = 0; i < distinct(); i++) {
      if (link(i) != ValueComparison.NONE) {
        action.accept(ValueComparison.relation(link(i)));
      }
    }
  }

  // The values of a slot that is not empty, by their positions in its ballot.

  int distinct() {
    return ballot == null ? 1 : ballot.distinct;
  }

  int leaders() {
    return ballot == null ? 1 : ballot.leaders;
  }

  /** How many of the first values include all that have more than so many votes. */
  int contenders(long votes) {
    return ballot == null ? 1 : votes < ballot.bar ? ballot.distinct : ballot.contenders;
  }

  int find(WeightedValue value) {
    return ballot != null ? ballot.find(value) : leader.equals(value) ? 0 : -1;
  }

  WeightedValue value(int position) {
    return ballot == null ? leader : ballot.values[position];
  }

  long count(int position) {
    return ballot == null ? mentions : ballot.counts[position];
  }

  int link(int position) {
    return ballot == null ? ValueComparison.NONE : ballot.links[position];
  }

  long unrelated() {
    return unrelated;
  }

  long terms() {
    return terms;
  }

  /**
   * Equal slots write equal bytes: a count and the only value, or 0 and the ballot.
   *
   * @param whole null, or a slot that has all these values and has just been written. Then each is
   *     written as its position there
   */
  public void writeTo(ByteWriter out, boolean single, SingleValuedFactor whole) {
    if (ballot != null) {
      ballot.writeTo(out.varint(0), whole);
    } else {
      writeValue(leader, single ? out : out.varint(mentions), whole);
    }
  }

  static void writeValue(WeightedValue value, ByteWriter out, SingleValuedFactor whole) {
    if (whole == null) {
      value.writeTo(out);
    } else if (whole.ballot != null) {
      out.varint(Objects.checkIndex(whole.find(value), whole.distinct()));
    }
  }

  static WeightedValue readValue(ByteReader in, SingleValuedFactor whole) {
    return whole == null
        ? WeightedValue.read(in)
        : whole.value(whole.ballot == null ? 0 : in.count());
  }

  public static SingleValuedFactor read(
      ByteReader in, DisagreementCosts noise, boolean single, SingleValuedFactor whole) {
    if (single) {
      return new SingleValuedFactor(noise, readValue(in, whole));
    }
    SingleValuedFactor slot = new SingleValuedFactor(noise);
    long agreeing = in.varint();
    if (agreeing > 0) {
      slot.agree(readValue(in, whole), agreeing);
    } else {
      slot.addUp(ValueCounts.read(in, whole));
    }
    return slot;
  }

  private void addUp(ValueCounts read) {
    ballot = read;
    leader = ballot.leaders == 0 ? null : ballot.values[0];
    for (int i = 0; i < ballot.distinct; i++) {
      mentions += count(i);
      terms += noise.term(value(i), link(i), count(i));
      dissent += ValueComparison.dissents(link(i)) ? count(i) : 0;
      unrelated += ValueComparison.isUnrelated(link(i)) ? count(i) : 0;
    }
    score = terms - noise.discord(unrelated);
    for (int rank = 1; rank < ballot.leaders; rank++) {
      score -= noise.rivalry(link(rank), count(rank), mentions);
    }
  }
}
