package coref.model.factors;

import coref.model.ByteReader;
import coref.model.ByteWriter;
import java.util.Arrays;

/**
 * The values of an entity's fields, of which it may have many, and their factor. It has three
 * terms.
 *
 * <ul>
 *   <li><b>Shared.</b> Each mention of a value but the first earns the value's weight. So a merge
 *       earns a shared value once, however large its two sides are.
 *   <li><b>Unshared.</b> Each mention of a field but the first pays the field's cost of a miss. The
 *       weights of its values give that back.
 *   <li><b>Spread.</b> An entity with many values shares some with anyone, and would swallow all
 *       its namesakes. So it pays for its distinct values, more for each as they grow in number.
 * </ul>
 */
public final class Circumstances {
  /** The share of its weight that a new value costs an entity that has very many. */
  private static final double SPREAD = 0.6;

  /** Half of that cost is reached at this many mentions' worth of distinct values. */
  private static final double ROOM = 8;

  /** A rare value is seldom shared by chance, so only this share of it counts as spread. */
  private static final double RARE = 0.25;

  private final Bag bag;
  private Sums sums = new Sums();

  /** All that the score depends on. Weights are scores; a token's weight is its mentions' mean. */
  private static final class Sums {
    long mentions;

    /** Of each mention's {@link Weights#ambiguity}. */
    long ambiguity;

    /** The weights of all mentions of all values. */
    long total;

    /** The weights of the distinct values, the common and the rare. */
    long common;

    long rare;
    long unshared;

    Sums plus(Sums other, int sign) {
      Sums result = new Sums();
      result.mentions = mentions + sign * other.mentions;
      result.ambiguity = ambiguity + sign * other.ambiguity;
      result.total = total + sign * other.total;
      result.common = common;
      result.rare = rare;
      result.unshared = unshared;
      return result;
    }

    void retally(int token, long before, long after) {
      long change = mean(after) - mean(before);
      if (Token.isField(token)) {
        unshared += (Bag.sum(after) - Bag.sum(before)) * Value.UNIT - change;
      } else if (Token.isCommon(token)) {
        common += change;
      } else {
        rare += change;
      }
    }

    long shared() {
      return total - common - rare - unshared;
    }

    long spread() {
      if (ambiguity == 0 || total == 0) {
        return 0;
      }
      double own = (double) total / mentions;
      double beyond = Math.max(0, common + RARE * rare - own);
      double weight = SPREAD * ambiguity / mentions / Weights.FULLY_AMBIGUOUS;
      return -Math.round(weight * beyond * beyond / (beyond + ROOM * own));
    }

    long score() {
      return shared() + spread();
    }

    private static long mean(long tally) {
      long count = Bag.count(tally);
      return count <= 1 ? Bag.sum(tally) * Value.UNIT : Bag.sum(tally) * Value.UNIT / count;
    }
  }

  /** Those of no mentions. */
  public Circumstances() {
    bag = new Bag(0);
  }

  Circumstances(Bag bag, long mentions, long ambiguity) {
    this.bag = bag;
    sums.mentions = mentions;
    sums.ambiguity = ambiguity;
    for (int i = 0; i < bag.distinct(); i++) {
      sums.retally(bag.tokenAt(i), 0, bag.tallyAt(i));
      sums.total += Token.isField(bag.tokenAt(i)) ? 0 : Bag.sum(bag.tallyAt(i)) * Value.UNIT;
    }
  }

  /** The terms for shared and unshared values. */
  public long shared() {
    return sums.shared();
  }

  public long spread() {
    return sums.spread();
  }

  /** The weight of all values of all mentions. */
  long weight() {
    return sums.total;
  }

  /** The score if the other's values were added (sign 1) or taken away (sign -1). */
  public long scoreWith(Circumstances other, int sign) {
    Sums changed = sums.plus(other.sums, sign);
    for (int i = 0; i < other.bag.distinct(); i++) {
      int token = other.bag.tokenAt(i);
      long before = bag.tallyOf(token);
      changed.retally(token, before, before + sign * other.bag.tallyAt(i));
    }
    return changed.score();
  }

  /** Adds the other's values (sign 1) or takes them away (sign -1). */
  public void add(Circumstances other, int sign) {
    sums = sums.plus(other.sums, sign);
    for (int i = 0; i < other.bag.distinct(); i++) {
      int token = other.bag.tokenAt(i);
      long change = sign * other.bag.tallyAt(i);
      long before = bag.add(token, change);
      sums.retally(token, before, before + change);
    }
  }

  /** The tokens of at most so many values, the heaviest first. */
  int[] heaviest(int most) {
    long[] ranked = new long[bag.distinct()];
    int count = 0;
    for (int i = 0; i < bag.distinct(); i++) {
      if (!Token.isField(bag.tokenAt(i))) {
        ranked[count++] = -Bag.sum(bag.tallyAt(i)) << 32 | bag.tokenAt(i);
      }
    }
    Arrays.sort(ranked, 0, count);
    int[] tokens = new int[Math.min(most, count)];
    Arrays.setAll(tokens, i -> (int) ranked[i]);
    return tokens;
  }

  public void writeTo(ByteWriter out) {
    bag.writeTo(out, sums.mentions == 1);
    out.varint(sums.ambiguity);
  }

  public static Circumstances read(ByteReader in, long mentions) {
    return new Circumstances(Bag.read(in, mentions == 1), mentions, in.varint());
  }
}
