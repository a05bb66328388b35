package coref.model.sampling;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.Hashes;
import coref.model.comparison.IdfKeys;
import coref.model.factors.Weights;
import coref.model.features.ParsedName;
import coref.model.features.TokenizedField;
import coref.model.mentions.Mention;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.function.DoubleUnaryOperator;

/**
 * How often the words of names occur in the whole corpus. A sample gives one IDF to all words that
 * it has under three times, and among a billion mentions those belong to anything from one entity
 * to tens of thousands.
 *
 * <p>It is built in three steps, each in bounded memory: a {@link WordCounter} for each share of
 * the mentions; a {@link WordCounter} for each share of the words, which adds up what the former
 * found and {@linkplain WordCounter#commonest keeps the commonest}; and this, which merges those.
 */
public final class WordCounts {
  /** Of both types. Each takes eight bytes of the model. */
  private static final int MAX_LISTED = 400_000;

  /** A word with fewer mentions is one entity's or two's. */
  private static final int MIN_MENTIONS = 8;

  private static final int TYPES = Mention.Type.values().length;

  private final Long2LongMap listed = new Long2LongOpenHashMap();

  // By type: the mentions, and the sums of the unlisted words' counts and of their squares.
  private final long[] mentions = new long[TYPES];
  private final long[] unlisted = new long[TYPES];
  private final long[] unlistedSquares = new long[TYPES];

  /**
   * Counts by word. A count is the word's mentions, above a bitmap of the hashes of the whole names
   * that it was seen in (linear counting). So counts can be added, and one frequently named entity
   * does not pass for many.
   */
  public static final class WordCounter {
    /** A share of the mentions that has more words than this counts the first that it meets. */
    private static final int MAX_WORDS = 1 << 20;

    private static final int NAME_BITS = 32;
    private static final long NAMES = (1L << NAME_BITS) - 1;

    /** Beyond this many set bits, the bitmap tells only that there are many names. */
    private static final int SATURATED = 24;

    /** About how many mentions an entity has for each way that its name is written. */
    private static final int MENTIONS_PER_NAME = 3;

    /** By word: its token, with the type in place of the lowest bit. */
    private final Long2LongOpenHashMap counts = new Long2LongOpenHashMap();

    private final long[] mentions = new long[TYPES];

    /** Only the mention's type and name are read. */
    public void offer(Mention mention) {
      offer(mention, ParsedName.of(mention));
    }

    /** The same, for a caller that has read the name already. */
    public void offer(Mention mention, ParsedName name) {
      int type = mention.type().ordinal();
      mentions[type]++;
      long whole = IdfKeys.wholeName(name.words(), mention.type() == Mention.Type.PERSON);
      long count = 1L << NAME_BITS | 1L << Math.floorMod(Hashes.of(whole, 0), NAME_BITS);
      for (String word : name.words()) {
        addIfRoom((TokenizedField.token(IdfKeys.WORD, word) & ~1L) | type, count);
      }
    }

    /** Adds what another counter has {@linkplain #counts found} of one word. */
    public void add(long word, long count) {
      long before = counts.get(word);
      counts.put(word, ((before & ~NAMES) + (count & ~NAMES)) | ((before | count) & NAMES));
    }

    /**
     * All that it has counted, for {@link #merge}. The words are sorted: in the hash table's own
     * order, they would take quadratic time to insert into another.
     */
    public byte[] toBytes() {
      ByteWriter out = new ByteWriter().longs(mentions);
      counts
          .keySet()
          .longStream()
          .sorted()
          .forEach(word -> out.fixed64(word).varint(counts.get(word)));
      return out.toBytes();
    }

    /** Adds what a counter of other mentions has written. */
    public void merge(byte[] other) {
      ByteReader in = new ByteReader(other);
      long[] more = in.longs();
      Arrays.setAll(mentions, type -> mentions[type] + more[type]);
      while (in.hasMore()) {
        addIfRoom(in.fixed64(), in.varint());
      }
    }

    private void addIfRoom(long word, long count) {
      if (counts.size() < MAX_WORDS || counts.containsKey(word)) {
        add(word, count);
      }
    }

    public Long2LongMap counts() {
      return counts;
    }

    /**
     * For {@link WordCounts#merge}: the mentions that were offered, and the commonest of the words
     * that were added, if these are one of this many equal shares of all words.
     */
    public byte[] commonest(int shares) {
      long[] sorted = counts.values().longStream().map(WordCounter::mentionsOf).sorted().toArray();
      int room = MAX_LISTED / shares;
      long least =
          Math.max(MIN_MENTIONS, sorted.length > room ? sorted[sorted.length - room - 1] + 1 : 0);
      WordCounts share = new WordCounts();
      System.arraycopy(mentions, 0, share.mentions, 0, TYPES);
      counts.forEach((word, count) -> share.add(word, mentionsOf(count), least));
      return share.toBytes();
    }

    /** The mentions, but no more than entities of the usual size would have under these names. */
    private static long mentionsOf(long count) {
      int bits = Long.bitCount(count & NAMES);
      double names = -NAME_BITS * StrictMath.log(1 - (double) bits / NAME_BITS);
      long all = count >>> NAME_BITS;
      return bits > SATURATED ? all : Math.min(all, Math.round(MENTIONS_PER_NAME * names));
    }
  }

  private void add(long word, long count, long leastListed) {
    if (count >= leastListed) {
      listed.put(word, count);
    } else {
      unlisted[(int) (word & 1)] += count;
      unlistedSquares[(int) (word & 1)] += count * count;
    }
  }

  private byte[] toBytes() {
    ByteWriter out = new ByteWriter().longs(mentions).longs(unlisted).longs(unlistedSquares);
    listed
        .keySet()
        .longStream()
        .sorted()
        .forEach(word -> out.fixed64(word).varint(listed.get(word)));
    return out.toBytes();
  }

  /** Adds what {@link WordCounter#commonest} wrote. */
  public void merge(byte[] share) {
    ByteReader in = new ByteReader(share);
    for (long[] sums : new long[][] {mentions, unlisted, unlistedSquares}) {
      long[] more = in.longs();
      Arrays.setAll(sums, type -> sums[type] + more[type]);
    }
    while (in.hasMore()) {
      listed.put(in.fixed64(), in.varint());
    }
  }

  /**
   * Gives each word that the sample could not list the IDF that its count shows. Those that it did
   * list were counted by entity, which is better, and stay. Changes the weights' IDFs.
   *
   * @param fitted the mentions that the weights are for, which may be one source's. All uses of a
   *     word are then taken for that source's
   */
  public Weights refine(Weights weights, Mention.Type type, long fitted) {
    int t = type.ordinal();
    double among = (double) Math.min(fitted, mentions[t]);
    DoubleUnaryOperator rarity =
        count -> Math.min(weights.uniqueIdf(), StrictMath.log(among / count));
    double bySample = weights.unlistedWord();
    double rest = rarity.applyAsDouble((unlistedSquares[t] + 1.0) / (unlisted[t] + 1));
    if (rest <= bySample) {
      return weights;
    }
    listed.forEach(
        (word, count) -> {
          if ((word & 1) == t && weights.idfTable().get(word, -1) < 0) {
            // Were it much commoner among these entities, their sample would have listed it.
            weights
                .idfTable()
                .put(word, Math.max(bySample - 1, rarity.applyAsDouble((double) count)));
          }
        });
    return weights.withUnlistedWord(rest);
  }
}
