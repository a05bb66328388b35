package coref.model.fitting;

import coref.dataflow.codec.Hashes;
import coref.model.comparison.IdfKeys;
import coref.model.comparison.IdfTable;
import coref.model.features.Features;
import coref.model.features.TokenizedField;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Lists what a word of running text adds to the word before it, where that is little. The words of
 * a form's standard paragraph, or of an agent's address, then count as one, and not as sixty.
 *
 * <p>Only wording that is used of several parties is listed. What is said again and again of one
 * party does tell who is meant.
 */
final class PhraseEstimator {
  private static final int MIN_PARTIES = 8;

  /** Two words are listed if at least this share of the rarer one's texts has them in a row. */
  private static final double MIN_SHARE = 0.3;

  private final Long2DoubleOpenHashMap idfs = new Long2DoubleOpenHashMap();

  PhraseEstimator(List<SampledMention> sample) {
    List<Features> drawn =
        sample.stream().filter(SampledMention::uniform).map(SampledMention::features).toList();
    Long2IntOpenHashMap words = new Long2IntOpenHashMap();
    forEachWord(drawn, (mention, text, t) -> words.addTo(word(text, t), 1));
    // By pair: its count, above a bitmap of the hashes of the parties that it was used of.
    Long2LongOpenHashMap pairs = new Long2LongOpenHashMap();
    forEachWord(
        drawn,
        (mention, text, t) -> {
          if (t > 0
              && Math.min(words.get(word(text, t - 1)), words.get(word(text, t))) >= MIN_PARTIES) {
            long pair = IdfKeys.phrase(text, t);
            long party = 1L << Math.floorMod(party(mention), Integer.SIZE);
            pairs.put(pair, (pairs.get(pair) + (1L << Integer.SIZE)) | party);
          }
        });
    forEachWord(
        drawn,
        (mention, text, t) -> {
          long found = t == 0 ? 0 : pairs.get(IdfKeys.phrase(text, t));
          if (Integer.bitCount((int) found) >= MIN_PARTIES) {
            double count = (double) (found >> Integer.SIZE);
            int before = words.get(word(text, t - 1));
            if (count >= MIN_SHARE * Math.min(before, words.get(word(text, t)))) {
              idfs.put(IdfKeys.phrase(text, t), StrictMath.log(before / count));
            }
          }
        });
  }

  /** Namesakes without birth dates are told apart by where they are reached. */
  private static long party(Features mention) {
    long party = Hashes.of(mention.name().hash(), Objects.hashCode(mention.birthDate()));
    for (TokenizedField field : mention.fields()) {
      if (mention.birthDate() == null && field.isContact()) {
        return Hashes.of(party, Arrays.hashCode(field.tokens()));
      }
    }
    return party;
  }

  private static long word(TokenizedField text, int t) {
    return text.keyIndependent(text.tokens()[t]);
  }

  private interface WordConsumer {
    void accept(Features mention, TokenizedField text, int index);
  }

  private static void forEachWord(List<Features> mentions, WordConsumer consumer) {
    for (Features mention : mentions) {
      for (TokenizedField field : mention.fields()) {
        for (int t = 0; t < field.tokens().length && field.isText(); t++) {
          consumer.accept(mention, field, t);
        }
      }
    }
  }

  void list(IdfTable table) {
    idfs.forEach(table::put);
  }
}
