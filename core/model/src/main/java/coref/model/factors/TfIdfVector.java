package coref.model.factors;

import coref.dataflow.codec.Hashes;
import coref.model.comparison.IdfKeys;
import coref.model.comparison.WeightedValue;
import coref.model.crowds.IdfLimit;
import coref.model.crowds.Phrases;
import coref.model.features.Features;
import coref.model.features.TokenizedField;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Turns one mention into a vector for {@link TopicFactor}: its rarest words that recur in the
 * corpus, each weighted by its inverse document frequency. The values of attributes count as words
 * too, and {@link Phrases} do not.
 */
public final class TfIdfVector {
  /** More words add little but bytes. */
  private static final int MAX_WORDS = 64;

  /**
   * Of hundreds of namesakes, several are in one trade, and their texts are more alike than random
   * ones. Each further nat of namesakes adds this share to the chance level.
   */
  private static final double CHANCE_PER_NAT = 0.6;

  /**
   * Among thousands of namesakes, dozens share any one town or street. So the chance level rises by
   * this many words whose IDF is the log of the further namesakes.
   */
  private static final double CHANCE_WORDS = 2;

  /** In nats: the log of the most namesakes among whom short texts are compared in pairs. */
  private static final double MAX_LOG_NAMESAKES_IF_SHORT = 4;

  private TfIdfVector() {}

  /**
   * The token under which {@link coref.model.comparison.IdfTable} lists a word's inverse document
   * frequency.
   */
  public static long token(TokenizedField field, long token) {
    return Hashes.of(IdfKeys.LONG_TEXTS, field.keyIndependent(token));
  }

  /** In nats; 0 if the word does not recur, or if the source has no long texts. */
  static double idf(TokenizedField field, long token, Weights weights) {
    return weights.idfTable().get(token(field, token), 0);
  }

  /**
   * All words of a short text have counted once as values already. If they counted again for each
   * pair, all namesakes who share a street would outweigh any prior.
   */
  private static boolean isShortAmongMany(Features features, WeightedValue name, Weights weights) {
    return weights.allowsForCrowds()
        && weights.uniqueIdf() - name.nats() > MAX_LOG_NAMESAKES_IF_SHORT
        && features.words() <= TokenWeighting.MAX_TOKENS;
  }

  /**
   * Null unless the text is needed. It is not where the name is surely one entity's, or where a
   * birth date or an identifier tells the namesakes apart.
   */
  public static TopicFactor of(
      Features features, WeightedValue name, IdfLimit limit, Weights weights) {
    if (weights.ambiguity(name) == 0
        || features.hasDateOrIdentifier()
        || weights.idfTable().get(IdfKeys.LONG_TEXTS, 0) == 0
        || weights.followsDocument(features)
        || isShortAmongMany(features, name, weights)) {
      return null;
    }
    LongArrayList rarestFirst = new LongArrayList();
    for (TokenizedField field : features.fields()) {
      Phrases phrases = Phrases.in(field, weights.idfTable());
      for (int t = 0; t < field.tokens().length; t++) {
        long token = field.tokens()[t];
        double idf = idf(field, token, weights);
        int weight = phrases.has(t) ? 0 : WeightedValue.units(Math.min(idf, limit.of(field, t)));
        if (weight > 0) {
          rarestFirst.add((long) -weight << 32 | TokenEncoding.ofWord(token(field, token)));
        }
      }
    }
    if (rarestFirst.isEmpty()) {
      return null;
    }
    rarestFirst.sort(null);
    long[] entries = new long[Math.min(rarestFirst.size(), MAX_WORDS)];
    TopicSettings settings = TopicSettings.of(weights);
    double chance = 0;
    for (int i = 0; i < entries.length; i++) {
      long weight = -(rarestFirst.getLong(i) >> 32);
      entries[i] = rarestFirst.getLong(i) << 32 | weight;
      chance += weight * weight * StrictMath.exp((double) -weight / WeightedValue.PER_NAT);
    }
    double namesakes = StrictMath.exp(weights.uniqueIdf() - name.nats());
    double logNamesakes = Math.min(TfIdfSum.MAX_LOG_NAME_ENTITIES, StrictMath.log1p(namesakes));
    double counted = Math.min(logNamesakes, settings.maxLogNamesakes());
    chance *= 1 + CHANCE_PER_NAT * (logNamesakes - counted);
    if (weights.allowsForCrowds()) {
      double beyond = (logNamesakes - counted) * WeightedValue.PER_NAT;
      chance += CHANCE_WORDS * beyond * beyond;
    }
    return new TopicFactor(
        Hashes.of(name.words().joined()),
        TfIdfSum.of(TokenBag.of(entries, entries.length), chance, counted));
  }
}
