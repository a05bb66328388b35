package coref.model.factors;

import coref.model.ByteReader;
import coref.model.ByteWriter;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/**
 * Tokens, each with how many mentions hold it and the sum of the weights that they give it.
 *
 * <p>An open-addressing table whose length stays within a constant factor of its content, so that
 * going through a small bag is cheap whatever it once held.
 */
public final class Bag {
  /** A tally is a count in the high bits and a sum of weights in the low ones. */
  private static final int SUM_BITS = 36;

  private static final int[] NO_TOKENS = new int[1];
  private static final long[] NO_TALLIES = new long[1];

  /** Positive; 0 marks a free place. */
  private int[] tokens = NO_TOKENS;

  private long[] tallies = NO_TALLIES;
  private int distinct;
  private Sums sums = Sums.NONE;

  /**
   * What the factors need of a bag.
   *
   * @param total of all weights, as a score
   * @param distinct of each token's mean weight, as a score
   * @param common the part of {@code distinct} that is from odd tokens, which many entities have
   */
  public record Sums(long total, long distinct, long common) {
    static final Sums NONE = new Sums(0, 0, 0);

    /** The weight of all mentions of a token but its first. */
    public long repeated() {
      return total - distinct;
    }
  }

  public Bag() {}

  /** The bag of one mention. Each entry is a token in the high half and its weight in the low. */
  Bag(long[] entries, int count) {
    resize(count);
    for (int i = 0; i < count; i++) {
      int token = (int) (entries[i] >> 32);
      if (tokens[find(token)] == 0) {
        put(token, tally(1, (int) entries[i]));
      }
    }
    sums = new Bag().sumsWith(this, 1);
  }

  public Sums sums() {
    return sums;
  }

  public boolean isEmpty() {
    return distinct == 0;
  }

  /** The sums if the other's tokens were added (sign 1) or taken away (sign -1). */
  public Sums sumsWith(Bag other, int sign) {
    if (other.distinct == 0) {
      return sums;
    }
    long total = sums.total;
    long means = sums.distinct;
    long common = sums.common;
    for (int i = 0; i < other.tokens.length; i++) {
      int token = other.tokens[i];
      if (token != 0) {
        long before = tallies[find(token)];
        long after = before + sign * other.tallies[i];
        total += (sum(after) - sum(before)) * Value.UNIT;
        means += mean(after) - mean(before);
        common += (token & 1) * (mean(after) - mean(before));
      }
    }
    return new Sums(total, means, common);
  }

  /** Adds the other's tokens (sign 1) or takes them away (sign -1). */
  public void add(Bag other, int sign) {
    sums = sumsWith(other, sign);
    if (sign > 0 && 3L * (distinct + other.distinct) > 2L * tokens.length) {
      resize(distinct + other.distinct);
    }
    for (int i = 0; i < other.tokens.length; i++) {
      if (other.tokens[i] != 0) {
        put(other.tokens[i], sign * other.tallies[i]);
      }
    }
    if (8L * distinct + 16 < tokens.length) {
      resize(distinct);
    }
  }

  /** Of one mention: its tokens, the heaviest first. */
  int[] heaviestFirst() {
    long[] ranked = new long[distinct];
    int count = 0;
    for (int i = 0; i < tokens.length; i++) {
      if (tokens[i] != 0) {
        ranked[count++] = -sum(tallies[i]) << 32 | tokens[i];
      }
    }
    Arrays.sort(ranked);
    int[] result = new int[count];
    Arrays.setAll(result, i -> (int) ranked[i]);
    return result;
  }

  /** Equal bags write equal bytes: the tokens in order, each as the step from the last. */
  public void writeTo(ByteWriter out, boolean single) {
    int[] sorted = new int[distinct];
    int count = 0;
    for (int token : tokens) {
      if (token != 0) {
        sorted[count++] = token;
      }
    }
    Arrays.sort(sorted);
    out.varint(distinct);
    int last = 0;
    for (int token : sorted) {
      long tally = tallies[find(token)];
      out.varint(token - last).varint(sum(tally));
      if (!single) {
        out.varint(tally >>> SUM_BITS);
      }
      last = token;
    }
  }

  public static Bag read(ByteReader in, boolean single) {
    Bag bag = new Bag();
    int count = in.count();
    int token = 0;
    for (int i = 0; i < count; i++) {
      if (3L * (i + 1) > 2L * bag.tokens.length) {
        // In steps, so that a corrupt count runs out of bytes before it runs out of memory.
        bag.resize(Math.min(count, 64 + 16 * i));
      }
      token += in.count();
      long sum = in.varint();
      bag.put(token, tally(single ? 1 : in.varint(), sum));
    }
    bag.sums = new Bag().sumsWith(bag, 1);
    return bag;
  }

  private static long tally(long count, long sum) {
    return count << SUM_BITS | sum;
  }

  private static long sum(long tally) {
    return tally & (1L << SUM_BITS) - 1;
  }

  private static long mean(long tally) {
    long count = tally >>> SUM_BITS;
    return count <= 1 ? sum(tally) * Value.UNIT : sum(tally) * Value.UNIT / count;
  }

  /** The token's place, or the free one where it would go. */
  private int find(int token) {
    int mask = tokens.length - 1;
    int at = HashCommon.mix(token) & mask;
    while (tokens[at] != token && tokens[at] != 0) {
      at = at + 1 & mask;
    }
    return at;
  }

  private void put(int token, long change) {
    int at = find(token);
    distinct += tokens[at] == 0 ? 1 : 0;
    tokens[at] = token;
    tallies[at] += change;
    if (tallies[at] == 0) {
      free(at);
    }
  }

  /** Puts the tokens that follow back in, since the gap would hide them. */
  private void free(int at) {
    int mask = tokens.length - 1;
    tokens[at] = 0;
    distinct--;
    for (int next = at + 1 & mask; tokens[next] != 0; next = next + 1 & mask) {
      int token = tokens[next];
      long tally = tallies[next];
      tokens[next] = 0;
      tallies[next] = 0;
      int to = find(token);
      tokens[to] = token;
      tallies[to] = tally;
    }
  }

  private void resize(int expected) {
    int[] oldTokens = tokens;
    long[] oldTallies = tallies;
    tokens = new int[HashCommon.arraySize(expected, 0.66f)];
    tallies = new long[tokens.length];
    distinct = 0;
    for (int i = 0; i < oldTokens.length; i++) {
      if (oldTokens[i] != 0) {
        put(oldTokens[i], oldTallies[i]);
      }
    }
  }
}
