package coref.model.factors;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.util.Arrays;

/**
 * Tokens, each with how many mentions hold it and the sum of the weights that they give it.
 *
 * <p>Most bags are read from a row, asked about one mention's tokens, and dropped. So the tokens
 * lie in order, just as they are stored, and there is no index to build. A token that nobody holds
 * any more keeps its position for a while. A large bag has a small one for its new tokens, so that
 * it need not shift all the others for each.
 */
final class TokenBag {
  /** A token's statistics are a count in the high bits and a sum of weights in the low ones. */
  private static final int SUM_BITS = 36;

  private static final int LARGE = 1024;

  private int[] tokens;
  private long[] stats;
  private int size;
  private int zeroCounts;

  /** A bit for each token that is a field's number. Those come first. */
  private long fields;

  /** Null, or tokens that are not among the others. */
  private TokenBag recent;

  TokenBag(int capacity) {
    tokens = new int[capacity];
    stats = new long[capacity];
  }

  /**
   * Of one mention. Each entry is a token above a weight; of a repeated one the heaviest counts.
   */
  static TokenBag of(long[] entries, int count) {
    Arrays.sort(entries, 0, count);
    TokenBag bag = new TokenBag(count);
    for (int i = 0; i < count; i++) {
      int token = (int) (entries[i] >> 32);
      if (i == count - 1 || token != (int) (entries[i + 1] >> 32)) {
        bag.append(token, packStats(1, entries[i] & Integer.MAX_VALUE));
      }
    }
    return bag;
  }

  static long packStats(long count, long sum) {
    return count << SUM_BITS | sum;
  }

  static long count(long packedStats) {
    return packedStats >>> SUM_BITS;
  }

  static long sum(long packedStats) {
    return packedStats & ((1L << SUM_BITS) - 1);
  }

  /** A copy, with room for the new tokens of a mention or two. */
  TokenBag copy() {
    TokenBag copy = new TokenBag(compact().size + 24);
    System.arraycopy(tokens, 0, copy.tokens, 0, size);
    System.arraycopy(stats, 0, copy.stats, 0, size);
    copy.size = size;
    copy.fields = fields;
    return copy;
  }

  /** Gives a position to each token that is held, and to no other. Returns this. */
  TokenBag compact() {
    if (recent != null) {
      TokenBag others = recent.compact();
      recent = null;
      insert(others);
    }
    if (zeroCounts > 0) {
      int positions = size;
      size = 0;
      zeroCounts = 0;
      fields = 0;
      for (int i = 0; i < positions; i++) {
        if (stats[i] != 0) {
          append(tokens[i], stats[i]);
        }
      }
    }
    return this;
  }

  /** How many positions. */
  int size() {
    return size;
  }

  /** How many of the first positions are those of fields. */
  int fields() {
    return Long.bitCount(fields);
  }

  int tokenAt(int position) {
    return tokens[position];
  }

  long statsAt(int position) {
    return stats[position];
  }

  /**
   * For each token of a compacted bag, its position here, or a negative number. The searches take
   * their steps together and have no branch to mispredict, so the processor runs several at once.
   */
  int[] locate(TokenBag other) {
    int[] positions = new int[other.size];
    for (int i = 0; i < other.fields(); i++) {
      int field = other.tokens[i];
      positions[i] =
          Long.bitCount(fields & ((1L << field) - 1)) | ((int) (fields >> field & 1) - 1);
    }
    int[] sorted = tokens;
    int first = fields();
    if (first == size) {
      Arrays.fill(positions, other.fields(), other.size, -1);
      return positions;
    }
    int[] sought = other.tokens;
    int from = other.fields();
    Arrays.fill(positions, from, positions.length, first);
    for (int left = size - first; left > 1; left -= left >> 1) {
      int half = left >> 1;
      for (int i = from; i < positions.length; i++) {
        positions[i] += half & ((sorted[positions[i] + half] - sought[i] - 1) >> 31);
      }
    }
    for (int i = from; i < positions.length; i++) {
      positions[i] |= -(sorted[positions[i]] ^ sought[i]) >> 31;
    }
    return positions;
  }

  /**
   * The statistics of a token that was {@linkplain #locate located}; zero if no mention holds it.
   */
  long statsOf(int token, int position) {
    return position >= 0 ? stats[position] : recent == null ? 0 : recent.search(token);
  }

  private long search(int token) {
    int position = Arrays.binarySearch(tokens, 0, size, token);
    return statsOf(token, position);
  }

  /** Adds a bag that was {@linkplain #locate located} (sign 1), or takes it away (sign -1). */
  void add(TokenBag other, int[] positions, int sign) {
    TokenBag absent = null;
    for (int i = 0; i < other.size; i++) {
      int position = positions[i];
      if (position >= 0) {
        zeroCounts -= stats[position] == 0 ? 1 : 0;
        stats[position] += sign * other.stats[i];
        zeroCounts += stats[position] == 0 ? 1 : 0;
      } else {
        absent = absent == null ? new TokenBag(other.size - i) : absent;
        absent.append(other.tokens[i], other.stats[i]);
      }
    }
    if (absent != null && size < LARGE && recent == null) {
      insert(absent);
    } else if (absent != null) {
      recent = recent == null ? new TokenBag(0) : recent;
      recent.add(absent, recent.locate(absent), sign);
    }
    // At about the root of the size, shifting the recent tokens costs as much as taking them in.
    if (2 * zeroCounts > size
        || (recent != null && (long) recent.size * recent.size > 16L * size)) {
      compact();
    }
  }

  private void append(int token, long packedStats) {
    fields |= TokenEncoding.isField(token) ? 1L << token : 0;
    tokens[size] = token;
    stats[size++] = packedStats;
  }

  /** Merges in tokens that are not here, from the highest down. */
  private void insert(TokenBag absent) {
    int count = absent.size;
    if (size + count > tokens.length) {
      tokens = Arrays.copyOf(tokens, size + count + size / 2);
      stats = Arrays.copyOf(stats, tokens.length);
    }
    int from = size - 1;
    for (int next = count - 1; next >= 0; next--) {
      for (; from >= 0 && tokens[from] > absent.tokens[next]; from--) {
        tokens[from + next + 1] = tokens[from];
        stats[from + next + 1] = stats[from];
      }
      tokens[from + next + 1] = absent.tokens[next];
      stats[from + next + 1] = absent.stats[next];
    }
    size += count;
    fields |= absent.fields;
  }

  /**
   * Equal bags write equal bytes: the fields' bits; how many values, and their tokens in four bytes
   * each; how many bits the sums and the counts need; all tokens' statistics, in as many bytes as
   * that makes.
   */
  void writeTo(ByteWriter out) {
    compact();
    out.varint(fields).varint(size - fields());
    for (int i = fields(); i < size; i++) {
      out.fixed32(tokens[i]);
    }
    long all = 0;
    for (int i = 0; i < size; i++) {
      all |= stats[i] - packStats(1, 0);
    }
    int sumBits = Long.SIZE - Long.numberOfLeadingZeros(sum(all));
    int countBits = Long.SIZE - Long.numberOfLeadingZeros(count(all));
    out.varint(countBits << 6 | sumBits);
    for (int i = 0; i < size; i++) {
      out.fixed((count(stats[i]) - 1) << sumBits | sum(stats[i]), (sumBits + countBits + 7) / 8);
    }
  }

  /**
   * Writes a subset of a bag that has just been written: how many tokens, and each as the step from
   * one position in that bag to the next. Its lowest bit is set if its statistics are that bag's
   * mean, as most are; otherwise they follow.
   */
  void writeTo(ByteWriter out, boolean single, TokenBag whole) {
    int[] positions = whole.locate(compact());
    out.varint(size);
    for (int i = 0, last = 0; i < size; last = positions[i++]) {
      writeEntry(positions[i] - last, stats[i], whole.meanAt(positions[i]), single, out);
    }
  }

  private static void writeEntry(
      int step, long packedStats, long mean, boolean single, ByteWriter out) {
    out.varint(step << 1 | (packedStats == mean ? 1 : 0));
    if (packedStats != mean) {
      (single ? out : out.varint(count(packedStats))).varint(sum(packedStats));
    }
  }

  /**
   * Turns the subsets of one bag into those of another that has all its tokens, without a search.
   */
  static final class Translation {
    private final int[] positions;
    private final long[] oldMeans;
    private final long[] newMeans;

    Translation(TokenBag from, TokenBag to) {
      positions = new int[from.size];
      oldMeans = new long[from.size];
      newMeans = new long[from.size];
      for (int i = 0, at = 0; i < from.size; i++, at++) {
        while (to.tokens[at] != from.tokens[i]) {
          at++;
        }
        positions[i] = at;
        oldMeans[i] = from.meanAt(i);
        newMeans[i] = to.meanAt(at);
      }
    }

    void copySubset(ByteReader in, boolean single, ByteWriter out) {
      int left = in.items();
      out.varint(left);
      for (int old = 0, last = 0; left > 0; left--) {
        int step = in.count();
        old += step >> 1;
        long packedStats = (step & 1) == 1 ? oldMeans[old] : readStats(in, single);
        writeEntry(positions[old] - last, packedStats, newMeans[old], single, out);
        last = positions[old];
      }
    }
  }

  private static long readStats(ByteReader in, boolean single) {
    return packStats(single ? 1 : in.varint(), in.varint());
  }

  static TokenBag read(ByteReader in, boolean single, TokenBag whole) {
    TokenBag bag = new TokenBag(in.items());
    for (int position = 0; bag.size < bag.tokens.length; ) {
      int step = in.count();
      position += step >> 1;
      long packedStats = step % 2 == 1 ? whole.meanAt(position) : readStats(in, single);
      bag.append(whole.tokens[position], packedStats);
    }
    return bag;
  }

  /** The statistics of one mention that gives a token its mean weight. */
  private long meanAt(int position) {
    long count = count(stats[position]);
    return packStats(1, (long) ((double) sum(stats[position]) / count + 0.5));
  }

  static TokenBag read(ByteReader in) {
    long fields = in.varint();
    TokenBag bag = new TokenBag(Long.bitCount(fields) + in.items());
    bag.fields = fields;
    bag.size = bag.tokens.length;
    int position = 0;
    for (; fields != 0; fields &= fields - 1) {
      bag.tokens[position++] = Long.numberOfTrailingZeros(fields);
    }
    in.fixed32s(bag.tokens, position);
    int bits = in.count();
    int sumBits = bits & 63;
    in.fixeds(bag.stats, (sumBits + (bits >> 6) + 7) / 8);
    for (int i = 0; i < bag.size; i++) {
      long packed = bag.stats[i];
      bag.stats[i] = packStats((packed >>> sumBits) + 1, packed & ((1L << sumBits) - 1));
    }
    return bag;
  }
}
