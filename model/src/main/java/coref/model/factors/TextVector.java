package coref.model.factors;

import coref.model.codec.Hashes;
import coref.model.comparison.Marks;
import coref.model.comparison.Value;
import coref.model.features.Features;
import coref.model.features.Field;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Turns one mention into a vector for {@link Topics}: its rarest words that recur in the corpus,
 * each weighted by its inverse document frequency. The values of attributes count as words too.
 */
public final class TextVector {
  /** More words add little but bytes. */
  private static final int MAX_WORDS = 64;

  private TextVector() {}

  /**
   * The token under which {@link coref.model.comparison.Rarities} lists a word's inverse document
   * frequency.
   */
  public static long token(Field field, long token) {
    return Hashes.of(Marks.LONG_TEXTS, field.anywhere(token));
  }

  /** In nats; 0 if the word does not recur, or if the source has no long texts. */
  static double rarity(Field field, long token, Weights weights) {
    return weights.rarities().get(token(field, token), 0);
  }

  /**
   * Null unless the text is needed. It is not where the name is surely one entity's, or where a
   * birth date or an identifier tells the namesakes apart.
   */
  public static Topics of(Features features, Value name, Weights weights) {
    if (weights.ambiguity(name) == 0
        || features.hasCode()
        || weights.rarities().get(Marks.LONG_TEXTS, 0) == 0) {
      return null;
    }
    LongArrayList rarestFirst = new LongArrayList();
    for (Field field : features.fields()) {
      for (long token : field.tokens()) {
        int weight = Value.units(rarity(field, token, weights));
        if (weight > 0) {
          rarestFirst.add((long) -weight << 32 | Token.ofWord(token(field, token)));
        }
      }
    }
    if (rarestFirst.isEmpty()) {
      return null;
    }
    rarestFirst.sort(null);
    long[] entries = new long[Math.min(rarestFirst.size(), MAX_WORDS)];
    double chance = 0;
    for (int i = 0; i < entries.length; i++) {
      long weight = -(rarestFirst.getLong(i) >> 32);
      entries[i] = rarestFirst.getLong(i) << 32 | weight;
      chance += weight * weight * StrictMath.exp((double) -weight / Value.PER_NAT);
    }
    double namesakes = StrictMath.exp(weights.unique() - name.nats());
    return new Topics(
        Hashes.of(name.wording().joined()),
        TextSum.of(Bag.of(entries, entries.length), chance, namesakes));
  }
}
