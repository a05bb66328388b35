package coref.model.factors;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.model.comparison.WeightedValue;
import coref.model.crowds.ChanceRepeats;

/**
 * The factor of the fields of which an entity may have many values, such as addresses and
 * employers. It has three terms.
 *
 * <ul>
 *   <li><b>Shared.</b> Each mention of a value but the first earns the value's weight. So a merge
 *       earns a shared value once, however large its two sides are.
 *   <li><b>Unshared.</b> Each mention of a field but the first pays the field's cost of a miss. The
 *       weights of its values give that back.
 *   <li><b>Spread.</b> An entity with many values shares some with anyone by chance, and would
 *       absorb all its namesakes. So it pays for its distinct values, more for each as they grow in
 *       number, and gives back its {@link ChanceRepeats}.
 * </ul>
 */
public final class MultiValuedFactor {
  /** The share of its weight that a new value costs an entity that has very many. */
  private static final double SPREAD = 0.6;

  /** Half of that cost is reached at this many mentions' worth of distinct values. */
  private static final double HALF_SPREAD_MENTIONS = 8;

  /** A rare value is seldom shared by chance, so only this share of it counts as spread. */
  private static final double RARE = 0.25;

  /** Null before the first mention. */
  private TokenBag bag;

  // All that the score depends on. Weights are scores; a token's weight is its mentions' mean.
  private long mentions;

  private ChanceRepeats chance = ChanceRepeats.NONE;

  /** The weights of all mentions of all values. */
  private long total;

  /** The weights of the distinct values, the common and the rare. */
  private long common;

  private long rare;

  /** The part of {@link #total} that is of common values. */
  private long commonTotal;

  /** Of each value's {@link #repeatLog}, the common and the rare. */
  private long commonLogs;

  private long rareLogs;
  private long unshared;

  /** The score, before {@link #byChance} is taken from it. */
  private long score;

  /** What the repeats would owe to chance, were the mentions a crowd. */
  private long byChance;

  /** The factor of no mentions. */
  public MultiValuedFactor() {}

  MultiValuedFactor(TokenBag bag, long mentions, ChanceRepeats chance) {
    this.bag = bag;
    this.mentions = mentions;
    this.chance = chance;
    for (int i = 0; i < bag.fields() && mentions > 1; i++) {
      unshared += TokenBag.sum(bag.statsAt(i)) * WeightedValue.UNIT - mean(bag.statsAt(i));
    }
    for (int i = bag.fields(); i < bag.size(); i++) {
      long sum = TokenBag.sum(bag.statsAt(i)) * WeightedValue.UNIT;
      long mean = mentions == 1 ? sum : mean(bag.statsAt(i));
      long log = mentions == 1 ? 0 : repeatLog(bag.statsAt(i), mean);
      total += sum;
      commonTotal += TokenEncoding.ifCommon(bag.tokenAt(i), sum);
      commonLogs += TokenEncoding.ifCommon(bag.tokenAt(i), log);
      rareLogs += log - TokenEncoding.ifCommon(bag.tokenAt(i), log);
      common += TokenEncoding.ifCommon(bag.tokenAt(i), mean);
      rare += mean - TokenEncoding.ifCommon(bag.tokenAt(i), mean);
    }
    score = shared() + spread(mentions, chance.ambiguity(), total, common, rare);
    byChance =
        chance.ofCommon(mentions, commonTotal - common, commonLogs)
            + chance.ofRare(mentions, total - commonTotal - rare, rareLogs);
  }

  /** The terms for shared and unshared values. */
  public long shared() {
    return total - common - rare - unshared;
  }

  public long score(ChanceRepeats.Codes codes) {
    return score - owed(byChance, chance, mentions, codes);
  }

  private static long owed(
      long byChance, ChanceRepeats chance, long mentions, ChanceRepeats.Codes codes) {
    return byChance == 0 ? 0 : Math.round(byChance * chance.doubt(mentions, codes));
  }

  private static long spread(long mentions, long ambiguity, long total, long common, long rare) {
    if (ambiguity == 0 || total == 0 || mentions == 1) {
      return 0;
    }
    double own = (double) total / mentions;
    double beyond = Math.max(0, common + RARE * rare - own);
    double weight = SPREAD * ambiguity / mentions / Weights.FULLY_AMBIGUOUS;
    return -Math.round(weight * beyond * beyond / (beyond + HALF_SPREAD_MENTIONS * own));
  }

  /** About how many distinct tokens it has. */
  public int tokens() {
    return bag == null ? 0 : bag.size();
  }

  /** The weight of all values of all mentions. */
  long weight() {
    return total;
  }

  /**
   * The score if the other's values were added (sign 1) or taken away (sign -1), leaving these
   * codes.
   */
  public long scoreWith(MultiValuedFactor other, int sign, ChanceRepeats.Codes codes) {
    return mentions == 0 || other.mentions == 0
        ? score(codes) + other.score(codes)
        : change(other, sign, codes);
  }

  /** Adds the other's values (sign 1) or takes them away (sign -1). */
  public void add(MultiValuedFactor other, int sign) {
    if (other.mentions == 0) {
      return;
    }
    if (mentions > 0) {
      change(other, sign, null);
      return;
    }
    bag = other.bag.copy();
    mentions = other.mentions;
    chance = other.chance;
    commonTotal = other.commonTotal;
    commonLogs = other.commonLogs;
    rareLogs = other.rareLogs;
    total = other.total;
    common = other.common;
    rare = other.rare;
    unshared = other.unshared;
    score = other.score;
    byChance = other.byChance;
  }

  /**
   * The sums of two sets add up, but for the tokens that both hold. Returns the score that they
   * would have with the codes; with null, it makes the change instead.
   */
  private long change(MultiValuedFactor other, int sign, ChanceRepeats.Codes codes) {
    long sharedFields = 0;
    long sharedValues = 0;
    long sharedCommon = 0;
    long sharedLogs = 0;
    long sharedCommonLogs = 0;
    TokenBag theirs = other.bag.compact();
    int[] positions = bag.locate(theirs);
    for (int i = 0; i < positions.length; i++) {
      int token = theirs.tokenAt(i);
      long stats = theirs.statsAt(i);
      long rest = bag.statsOf(token, positions[i]) - (sign > 0 ? 0 : stats);
      if (rest != 0) {
        long ofRest = mean(rest);
        long ofOther = mean(stats);
        long ofBoth = mean(rest + stats);
        long overlap = ofRest + ofOther - ofBoth;
        if (TokenEncoding.isField(token)) {
          sharedFields += overlap;
        } else {
          sharedValues += overlap;
          sharedCommon += TokenEncoding.ifCommon(token, overlap);
          long logs =
              repeatLog(rest + stats, ofBoth) - repeatLog(rest, ofRest) - repeatLog(stats, ofOther);
          sharedLogs += logs;
          sharedCommonLogs += TokenEncoding.ifCommon(token, logs);
        }
      }
    }
    long newMentions = mentions + sign * other.mentions;
    ChanceRepeats newChance = chance.with(other.chance, sign);
    long newCommonTotal = commonTotal + sign * other.commonTotal;
    long newCommonLogs = commonLogs + sign * (other.commonLogs + sharedCommonLogs);
    long newRareLogs = rareLogs + sign * (other.rareLogs + sharedLogs - sharedCommonLogs);
    long newTotal = total + sign * other.total;
    long newCommon = common + sign * (other.common - sharedCommon);
    long newRare = rare + sign * (other.rare - sharedValues + sharedCommon);
    long newUnshared = unshared + sign * (other.unshared + sharedFields);
    long newScore =
        newTotal
            - newCommon
            - newRare
            - newUnshared
            + spread(newMentions, newChance.ambiguity(), newTotal, newCommon, newRare);
    long newByChance =
        newChance.ofCommon(newMentions, newCommonTotal - newCommon, newCommonLogs)
            + newChance.ofRare(newMentions, newTotal - newCommonTotal - newRare, newRareLogs);
    if (codes != null) {
      return newScore - owed(newByChance, newChance, newMentions, codes);
    }
    mentions = newMentions;
    chance = newChance;
    commonTotal = newCommonTotal;
    commonLogs = newCommonLogs;
    rareLogs = newRareLogs;
    total = newTotal;
    common = newCommon;
    rare = newRare;
    unshared = newUnshared;
    score = newScore;
    byChance = newByChance;
    bag.add(theirs, positions, sign);
    return 0;
  }

  /** What a value's repeats earn, times the log of its mentions. */
  private static long repeatLog(long stats, long mean) {
    long repeats = TokenBag.sum(stats) * WeightedValue.UNIT - mean;
    return (long) ((double) repeats * ChanceRepeats.log(TokenBag.count(stats)));
  }

  /** Dividing doubles is faster than dividing longs, and gives the same on every JVM. */
  private static long mean(long stats) {
    return (long) ((double) (TokenBag.sum(stats) * WeightedValue.UNIT) / TokenBag.count(stats));
  }

  /** The weight of the other's values that several of these mentions hold, and at most so many. */
  public long weightHeldByFew(MultiValuedFactor other, long most) {
    TokenBag theirs = other.bag.compact();
    int[] positions = bag.locate(theirs);
    long weight = 0;
    for (int i = theirs.fields(); i < positions.length; i++) {
      long holders = TokenBag.count(bag.statsOf(theirs.tokenAt(i), positions[i]));
      weight += holders > 1 && holders <= most ? mean(theirs.statsAt(i)) : 0;
    }
    return weight;
  }

  /** The tokens of at most this many values, the heaviest first. */
  public int[] heaviest(int most) {
    long[] ranked = new long[most];
    for (int i = bag.compact().fields(); i < bag.size(); i++) {
      long entry = TokenBag.sum(bag.statsAt(i)) << 32 | bag.tokenAt(i);
      // One pass of an insertion sort, without branches.
      for (int at = 0; at < most; at++) {
        long excess = (entry - ranked[at]) & ((ranked[at] - entry) >> 63);
        ranked[at] += excess;
        entry -= excess;
      }
    }
    int[] tokens = new int[Math.min(most, bag.size() - bag.fields())];
    for (int i = 0; i < tokens.length; i++) {
      tokens[i] = (int) ranked[i];
    }
    return tokens;
  }

  /** With a whole that is not null, writes less by referring to that: see {@link TokenBag}. */
  public void writeTo(ByteWriter out, MultiValuedFactor whole) {
    if (whole == null) {
      bag.writeTo(out);
    } else {
      bag.writeTo(out, mentions == 1, whole.bag);
    }
    chance.writeTo(out);
  }

  /** Turns the packed subsets of one factor into those of a superset. */
  public static final class Translation {
    private final TokenBag.Translation tokens;

    public Translation(MultiValuedFactor from, MultiValuedFactor to) {
      tokens = new TokenBag.Translation(from.bag, to.bag.compact());
    }

    public void copySubset(ByteReader in, long mentions, ByteWriter out) {
      tokens.copySubset(in, mentions == 1, out);
      ChanceRepeats.read(in).writeTo(out);
    }
  }

  public static MultiValuedFactor read(ByteReader in, long mentions, MultiValuedFactor whole) {
    TokenBag bag = whole == null ? TokenBag.read(in) : TokenBag.read(in, mentions == 1, whole.bag);
    return new MultiValuedFactor(bag, mentions, ChanceRepeats.read(in));
  }
}
