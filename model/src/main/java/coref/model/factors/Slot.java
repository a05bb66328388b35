package coref.model.factors;

import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import coref.model.comparison.Link;
import coref.model.comparison.Relation;
import coref.model.comparison.Value;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * The values that an entity's mentions give for one {@link coref.model.comparison.Trait}, and their
 * factor.
 *
 * <p>A mention that repeats a value earns the value's weight. The commonest value is taken for the
 * true one; each other value earns what it has in common with a commoner one, and pays the {@link
 * Noise} of their difference. Comparing all pairs would be quadratic, so values are compared only
 * with the <i>leaders</i>: the few commonest. A change that leaves the leaders as they are costs
 * only the values that it touches.
 */
public final class Slot {
  /** More than any merge gains. */
  private static final long ANYTHING = 1L << 48;

  final Noise noise;

  /** The commonest value; null if none is common. */
  private Value leader;

  /** Null if all mentions give the leader, as in most slots. */
  private Ballot ballot;

  private long mentions;

  /** The sum of the values' terms: the score, but for the leaders' rivalry and the discord. */
  private long terms;

  private long score;
  private long dissent;

  /** How many mentions give a value that is {@linkplain Link#isUnrelated unrelated}. */
  private long unrelated;

  public Slot(Noise noise) {
    this.noise = noise;
  }

  public Slot(Noise noise, Value value) {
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
  public Value leader() {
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
  public long scoreWith(Slot other, int sign) {
    return isUnanimousWith(other)
        ? noise.term(leader, Link.NONE, mentions + sign * other.mentions)
        : Memo.get().recount.score(this, other, sign);
  }

  /**
   * About the most that a merge could gain: a shared value once, and back what one side pays for a
   * difference that the other explains, or has paid for already.
   */
  public long gainAtBest(Slot other) {
    if (leader == null || other.leader == null) {
      return ANYTHING;
    }
    Value heavier = leader.weight > other.leader.weight ? leader : other.leader;
    long refund =
        ballot == null && other.ballot == null ? 0 : noise.first()[Relation.TYPO.ordinal()];
    return noise.gainOfAgreeing(heavier, mentions, other.mentions) + refund;
  }

  /** By how much a merge falls short of {@link #gainAtBest}, if the sides are plainly rivals. */
  public long lossByRivalry(Slot other) {
    if (leader == null || other.leader == null) {
      return 0;
    }
    for (int j = 0; j < other.leaders(); j++) {
      if (find(other.value(j)) >= 0) {
        return 0;
      }
    }
    Memo memo = Memo.get();
    long best = Long.MIN_VALUE;
    for (int i = 0; i < leaders(); i++) {
      for (int j = 0; j < other.leaders() && standsApart(i); j++) {
        if (other.standsApart(j)) {
          int link = memo.compare(other.value(j), value(i), noise);
          if (!Link.dissents(link)) {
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
    return rank == 0 || Link.dissents(link(rank));
  }

  /** Adds the other's values (sign 1) or takes them away (sign -1). The other is not empty. */
  public void add(Slot other, int sign) {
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
  public Slot under(Noise costs) {
    if (costs == noise) {
      return this;
    }
    Slot copy = new Slot(costs);
    for (int i = 0; i < distinct() && !isEmpty(); i++) {
      Slot one = new Slot(costs);
      one.agree(value(i), count(i));
      copy.add(one, 1);
    }
    return copy;
  }

  private boolean isUnanimousWith(Slot other) {
    return ballot == null && other.ballot == null && leader.equals(other.leader);
  }

  private void agree(Value value, long count) {
    leader = count == 0 ? null : value;
    mentions = count;
    terms = noise.term(value, Link.NONE, count);
    score = terms;
  }

  private void elect(Slot other, int sign) {
    Recount recount = Memo.get().recount;
    score = recount.score(this, other, sign);
    if (ballot == null) {
      ballot = new Ballot(4);
      ballot.append(leader, mentions, Link.NONE);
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
  public void forEachRelation(Consumer<Relation> action) {
    for (int i = 0; i < distinct(); i++) {
      if (link(i) != Link.NONE) {
        action.accept(Link.relation(link(i)));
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

  int find(Value value) {
    return ballot != null ? ballot.find(value) : leader.equals(value) ? 0 : -1;
  }

  Value value(int position) {
    return ballot == null ? leader : ballot.values[position];
  }

  long count(int position) {
    return ballot == null ? mentions : ballot.counts[position];
  }

  int link(int position) {
    return ballot == null ? Link.NONE : ballot.links[position];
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
  public void writeTo(ByteWriter out, boolean single, Slot whole) {
    if (ballot != null) {
      ballot.writeTo(out.varint(0), whole);
    } else {
      writeValue(leader, single ? out : out.varint(mentions), whole);
    }
  }

  static void writeValue(Value value, ByteWriter out, Slot whole) {
    if (whole == null) {
      value.writeTo(out);
    } else if (whole.ballot != null) {
      out.varint(Objects.checkIndex(whole.find(value), whole.distinct()));
    }
  }

  static Value readValue(ByteReader in, Slot whole) {
    return whole == null ? Value.read(in) : whole.value(whole.ballot == null ? 0 : in.count());
  }

  public static Slot read(ByteReader in, Noise noise, boolean single, Slot whole) {
    if (single) {
      return new Slot(noise, readValue(in, whole));
    }
    Slot slot = new Slot(noise);
    long agreeing = in.varint();
    if (agreeing > 0) {
      slot.agree(readValue(in, whole), agreeing);
    } else {
      slot.addUp(Ballot.read(in, whole));
    }
    return slot;
  }

  private void addUp(Ballot read) {
    ballot = read;
    leader = ballot.leaders == 0 ? null : ballot.values[0];
    for (int i = 0; i < ballot.distinct; i++) {
      mentions += count(i);
      terms += noise.term(value(i), link(i), count(i));
      dissent += Link.dissents(link(i)) ? count(i) : 0;
      unrelated += Link.isUnrelated(link(i)) ? count(i) : 0;
    }
    score = terms - noise.discord(unrelated);
    for (int rank = 1; rank < ballot.leaders; rank++) {
      score -= noise.rivalry(link(rank), count(rank), mentions);
    }
  }
}
