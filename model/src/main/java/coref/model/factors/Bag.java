package coref.model.factors;

import coref.model.ByteReader;
import coref.model.ByteWriter;
import java.util.Arrays;

/**
 * Tokens, each with how many mentions hold it and the sum of the weights that they give it. The
 * tokens lie side by side, to be gone through quickly, and are indexed once one is looked up. A
 * token that nobody holds any more keeps its position until there are many such.
 */
final class Bag {
  /** A tally is a count in the high bits and a sum of weights in the low ones. */
  private static final int SUM_BITS = 36;

  private static final int SCATTER = 0x9E3779B9;

  private int[] tokens;
  private long[] tallies;
  private int size;
  private int unheld;

  /** Open addressing, at most half full. Each cell is a position plus one, or 0. */
  private int[] index;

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

  /** A copy, with room for the new tokens of a mention or two. */
  Bag copy() {
    Bag copy = new Bag(size + 24);
    System.arraycopy(tokens, 0, copy.tokens, 0, size);
    System.arraycopy(tallies, 0, copy.tallies, 0, size);
    copy.size = size;
    copy.unheld = unheld;
    return copy;
  }

  /** How many positions. */
  int size() {
    return size;
  }

  int tokenAt(int position) {
    return tokens[position];
  }

  /** Zero if no mention holds the token. */
  long tallyAt(int position) {
    return tallies[position];
  }

  /** Zero if no mention holds the token. */
  long tallyOf(int token) {
    int cell = cellOf(token);
    return index[cell] == 0 ? 0 : tallies[index[cell] - 1];
  }

  /** Adds to a token's tally, or takes from it. Returns what it was. */
  long add(int token, long change) {
    if (size == tokens.length) {
      makeRoom();
    }
    int cell = cellOf(token);
    if (index[cell] == 0) {
      tokens[size] = token;
      tallies[size] = 0;
      index[cell] = ++size;
      unheld++;
    }
    int position = index[cell] - 1;
    long before = tallies[position];
    tallies[position] += change;
    unheld += (tallies[position] == 0 ? 1 : 0) - (before == 0 ? 1 : 0);
    return before;
  }

  /** Adds a token that is new, to a bag that has room and was never looked into. */
  void append(int token, long tally) {
    tokens[size] = token;
    tallies[size++] = tally;
  }

  /** Drops the tokens that nobody holds, if they are most. */
  void tidy() {
    if (2 * unheld > size) {
      makeRoom();
    }
  }

  private void makeRoom() {
    int[] oldTokens = tokens;
    long[] oldTallies = tallies;
    int oldSize = size;
    tokens = new int[Math.max(32, 2 * (size - unheld))];
    tallies = new long[tokens.length];
    size = 0;
    unheld = 0;
    index = null;
    for (int i = 0; i < oldSize; i++) {
      if (oldTallies[i] != 0) {
        append(oldTokens[i], oldTallies[i]);
      }
    }
  }

  /** The cell that leads to the token, or else the free one where it would go. */
  private int cellOf(int token) {
    if (index == null) {
      buildIndex();
    }
    int[] cells = index;
    int cell = token * SCATTER >>> Integer.numberOfLeadingZeros(cells.length - 1);
    while (cells[cell] != 0 && tokens[cells[cell] - 1] != token) {
      cell = (cell + 1) & (cells.length - 1);
    }
    return cell;
  }

  private void buildIndex() {
    int[] cells = new int[4 * Integer.highestOneBit(tokens.length + 8)];
    int shift = Integer.numberOfLeadingZeros(cells.length - 1);
    for (int position = 0; position < size; position++) {
      int cell = tokens[position] * SCATTER >>> shift;
      while (cells[cell] != 0) {
        cell = (cell + 1) & (cells.length - 1);
      }
      cells[cell] = position + 1;
    }
    index = cells;
  }

  /**
   * Equal bags write equal bytes: how many fields and how many values, then the tokens in order. A
   * field takes a byte and a value four. The lowest bit of its sum says if a count follows.
   */
  void writeTo(ByteWriter out, boolean single) {
    long[] order = new long[size - unheld];
    int fields = 0;
    for (int i = 0, held = 0; i < size; i++) {
      if (tallies[i] != 0) {
        order[held++] = (long) tokens[i] << 32 | i;
        fields += Token.isField(tokens[i]) ? 1 : 0;
      }
    }
    Arrays.sort(order);
    out.varint(fields).varint(order.length - fields);
    for (long entry : order) {
      int token = tokens[(int) entry];
      long tally = tallies[(int) entry];
      (Token.isField(token) ? out.varint(token) : out.fixed32(token))
          .varint(single ? sum(tally) : sum(tally) << 1 | (count(tally) > 1 ? 1 : 0));
      if (count(tally) > 1) {
        out.varint(count(tally));
      }
    }
  }

  static Bag read(ByteReader in, boolean single) {
    int fields = in.items();
    int size = fields + in.items();
    Bag bag = new Bag(size);
    for (int i = 0; i < size; i++) {
      int token = i < fields ? in.count() : in.fixed32();
      long sum = in.varint();
      bag.append(token, single ? tally(1, sum) : tally(sum % 2 == 0 ? 1 : in.varint(), sum >> 1));
    }
    return bag;
  }
}
