package coref.model.factors;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.Hashes;
import coref.model.comparison.FixedPoint;
import coref.model.comparison.WeightedValue;
import java.util.Arrays;

/**
 * The sum of some {@link TfIdfVector}s of one name, and their factor: over all pairs of them, by
 * how much their dot product exceeds what chance gives. That follows from the length of the sum, so
 * a change costs only the words that it moves.
 *
 * <p>The total is divided by n^g, for n texts. Two equal groups then gain by a merge only if the
 * texts of one resemble those of the other 2^g - 1 times as much as they resemble each other. The
 * exponent grows with the number of entities that have the name: it is 0.07 for two, 0.23 for ten,
 * and at most 0.3. So a frequently named person may have many subjects, while a hundred namesakes
 * in one trade stay apart.
 */
final class TfIdfSum {
  /** In nats: what two texts earn for each square nat of their dot product. */
  private static final double WEIGHT = 1.0 / 16;

  /** In nats: the exponent would reach 1 with e to this power of namesakes. */
  static final double MAX_LOG_NAME_ENTITIES = 10;

  /** Beyond this many texts, each earns no more, or one could outweigh an analyst's decision. */
  private static final double MAX_PAIRED = 1 << 15;

  /** The roots of the chance levels have this many steps for each unit of a word's weight. */
  private static final int STEPS = 16;

  private final TokenBag words;
  private long texts;

  /** The squared length of the sum of the vectors. */
  private long squared;

  /** Of the root of each text's dot product with a random one. A pair's is the product of two. */
  private long chance;

  /** Of each text's log of its name's bearers, in units of weight. */
  private long logNameEntities;

  /** The part of {@link #excess} that comes from pairing each text with itself. */
  private long own;

  private long score;

  /** Of no texts. */
  TfIdfSum() {
    words = new TokenBag(0);
  }

  private TfIdfSum(TokenBag words, long texts, long chance, long logNameEntities) {
    this.words = words;
    this.texts = texts;
    this.chance = chance;
    this.logNameEntities = logNameEntities;
    for (int i = 0; i < words.size(); i++) {
      squared += TokenBag.sum(words.statsAt(i)) * TokenBag.sum(words.statsAt(i));
    }
    own = excess(squared, chance);
  }

  /** Of one text, which has this dot product with a random one. */
  static TfIdfSum of(TokenBag words, double chance, double logNamesakes) {
    int bearers = WeightedValue.units(logNamesakes);
    return new TfIdfSum(words, 1, Math.round(STEPS * Math.sqrt(chance)), bearers);
  }

  boolean isEmpty() {
    return texts == 0;
  }

  long score() {
    return score;
  }

  private static long excess(long squared, long chance) {
    return squared - (long) ((double) chance * chance / (STEPS * STEPS));
  }

  private static long score(long texts, long pairs, long bearers) {
    if (texts <= 1) {
      return 0;
    }
    double nats =
        WEIGHT
            * pairs
            / (2 * WeightedValue.PER_NAT * WeightedValue.PER_NAT)
            * Math.min(1, MAX_PAIRED / texts);
    double exponent = bearers / (MAX_LOG_NAME_ENTITIES * WeightedValue.PER_NAT * texts);
    return Math.round(FixedPoint.NAT * nats / StrictMath.pow(texts / 2.0, exponent));
  }

  /** The score if the other's texts were added (sign 1) or taken away (sign -1). */
  long scoreWith(TfIdfSum other, int sign) {
    long newSquared = squaredWith(other, words.locate(other.words.compact()), sign);
    return score(
        texts + sign * other.texts,
        excess(newSquared, chance + sign * other.chance) - own - sign * other.own,
        logNameEntities + sign * other.logNameEntities);
  }

  void add(TfIdfSum other, int sign) {
    int[] positions = words.locate(other.words.compact());
    squared = squaredWith(other, positions, sign);
    words.add(other.words, positions, sign);
    texts += sign * other.texts;
    chance += sign * other.chance;
    logNameEntities += sign * other.logNameEntities;
    own += sign * other.own;
    addUpScore();
  }

  private void addUpScore() {
    score = score(texts, excess(squared, chance) - own, logNameEntities);
  }

  private long squaredWith(TfIdfSum other, int[] positions, int sign) {
    long product = 0;
    for (int i = 0; i < positions.length; i++) {
      long ours = words.statsOf(other.words.tokenAt(i), positions[i]);
      product += TokenBag.sum(ours) * TokenBag.sum(other.words.statsAt(i));
    }
    return squared + other.squared + 2L * sign * product;
  }

  /**
   * Of one text: a weighted min-hash, so that two texts tend to choose the words that they share.
   */
  long[] keys(long name, int most) {
    long[] ranked = new long[words.compact().size()];
    Arrays.setAll(
        ranked, i -> (words.tokenAt(i) / TokenBag.sum(words.statsAt(i))) << 32 | words.tokenAt(i));
    Arrays.sort(ranked);
    return Arrays.stream(ranked)
        .limit(most)
        .mapToInt(entry -> (int) entry)
        .mapToLong(token -> Hashes.of(name, token))
        .toArray();
  }

  void writeTo(ByteWriter out, TfIdfSum whole) {
    out.varint(texts).varint(chance).varint(logNameEntities);
    if (whole == null) {
      words.writeTo(out);
    } else {
      words.writeTo(out, texts == 1, whole.words);
    }
    if (texts > 1) {
      out.signed(own);
    }
  }

  static TfIdfSum read(ByteReader in, TfIdfSum whole) {
    long texts = in.varint();
    long chance = in.varint();
    long bearers = in.varint();
    TokenBag words = whole == null ? TokenBag.read(in) : TokenBag.read(in, texts == 1, whole.words);
    TfIdfSum sum = new TfIdfSum(words, texts, chance, bearers);
    if (texts > 1) {
      sum.own = in.signed();
      sum.addUpScore();
    }
    return sum;
  }
}
