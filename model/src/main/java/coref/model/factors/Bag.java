package coref.model.factors;

import coref.model.ByteReader;
import coref.model.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;

/**
 * Tokens, each with how many mentions hold it and the sum of the weights that they give it. The
 * tokens lie side by side, to be gone through quickly. They are indexed only once they are looked
 * up, which a single mention's seldom are.
 */
final class Bag {
  /** A tally is a count in the high bits and a sum of weights in the low ones. */
  private static final int SUM_BITS = 36;

  private static final int MOST_UNINDEXED = 24;

  private int[] tokens;
  private long[] tallies;
  private int distinct;
  private Int2IntOpenHashMap positions;

  Bag(int capacity) {
    tokens = new int[capacity];
    tallies = new long[capacity];
  }

  static long tally(long count, long sum) {
    return count << SUM_BITS | sum;
  }

  static long count(long tally) {
    return tally >>> SUM_BITS;
  }

  static long sum(long tally) {
    return tally & ((1L << SUM_BITS) - 1);
  }

  int distinct() {
    return distinct;
  }

  int tokenAt(int position) {
    return tokens[position];
  }

  long tallyAt(int position) {
    return tallies[position];
  }

  /** Zero if no mention holds the token. */
  long tallyOf(int token) {
    int position = find(token);
    return position < 0 ? 0 : tallies[position];
  }

  /** Adds to a token's tally, or takes from it. Returns what it was. */
  long add(int token, long change) {
    int position = find(token);
    if (position < 0) {
      append(token, change);
      return 0;
    }
    long before = tallies[position];
    tallies[position] += change;
    if (tallies[position] == 0) {
      distinct--;
      tokens[position] = tokens[distinct];
      tallies[position] = tallies[distinct];
      if (positions != null) {
        positions.put(tokens[position], position);
        positions.remove(token);
      }
    }
    return before;
  }

  /** Equal bags write equal bytes: the tokens in order, each as the step from the last. */
  void writeTo(ByteWriter out, boolean single) {
    long[] order = new long[distinct];
    for (int i = 0; i < distinct; i++) {
      order[i] = (long) tokens[i] << 32 | i;
    }
    Arrays.sort(order);
    out.varint(distinct);
    int last = 0;
    for (long entry : order) {
      int position = (int) entry;
      out.varint(tokens[position] - last).varint(sum(tallies[position]));
      if (!single) {
        out.varint(count(tallies[position]));
      }
      last = tokens[position];
    }
  }

  static Bag read(ByteReader in, boolean single) {
    int count = in.count();
    // A corrupt count runs out of bytes before it runs out of memory.
    Bag bag = new Bag(Math.min(count, 1 << 12));
    int token = 0;
    for (int i = 0; i < count; i++) {
      token += in.count();
      long sum = in.varint();
      bag.append(token, tally(single ? 1 : in.varint(), sum));
    }
    return bag;
  }

  private int find(int token) {
    if (positions == null && distinct > MOST_UNINDEXED) {
      positions = new Int2IntOpenHashMap(distinct, 0.5f);
      positions.defaultReturnValue(-1);
      for (int i = 0; i < distinct; i++) {
        positions.put(tokens[i], i);
      }
    }
    if (positions != null) {
      return positions.get(token);
    }
    for (int i = 0; i < distinct; i++) {
      if (tokens[i] == token) {
        return i;
      }
    }
    return -1;
  }

  private void append(int token, long tally) {
    if (distinct == tokens.length) {
      tokens = Arrays.copyOf(tokens, Math.max(16, 2 * distinct));
      tallies = Arrays.copyOf(tallies, tokens.length);
    }
    if (positions != null) {
      positions.put(token, distinct);
    }
    tokens[distinct] = token;
    tallies[distinct++] = tally;
  }
}
