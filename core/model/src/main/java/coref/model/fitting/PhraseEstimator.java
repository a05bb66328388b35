package coref.model.fitting;

import coref.dataflow.codec.Hashes;
import coref.model.comparison.IdfKeys;
import coref.model.comparison.IdfTable;
import coref.model.crowds.Phrases;
import coref.model.features.Features;
import coref.model.features.TokenizedField;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;

/**
 * Lists what a word of running text adds to a word shortly before it, where that is little. The
 * words of a form's standard paragraph or labels, or of an agent's address, then count as one, and
 * not as sixty.
 *
 * <p>Only wording that is used of several parties is listed. What is said again and again of one
 * party does tell who is meant.
 */
final class PhraseEstimator {
  private static final int MIN_PARTIES = 8;

  /** Two words are listed if at least this share of the rarer one's texts has them in a row. */
  private static final double MIN_SHARE = 0.3;

  /** Or if this share of the commoner one's texts has them in this order, with a gap between. */
  private static final double MIN_SHARE_APART = 0.5;

  private final Long2DoubleOpenHashMap idfs = new Long2DoubleOpenHashMap();

  PhraseEstimator(List<SampledMention> sample) {
    List<Features> drawn =
        sample.stream().filter(SampledMention::uniform).map(SampledMention::features).toList();
    Long2IntOpenHashMap words = new Long2IntOpenHashMap();
    forEachText(
        drawn,
        (mention, text) -> {
          for (int t = 0; t < text.tokens().length; t++) {
            words.addTo(word(text, t), 1);
          }
        });
    // By pair: its count, above a bitmap of the hashes of the parties that it was used of.
    Long2LongOpenHashMap pairs = new Long2LongOpenHashMap();
    forEachPair(
        drawn,
        words,
        (mention, text, earlier, t) -> {
          long pair = IdfKeys.phrase(text, earlier, t);
          long party = 1L << Math.floorMod(party(mention), Integer.SIZE);
          pairs.put(pair, (pairs.get(pair) + (1L << Integer.SIZE)) | party);
        });
    forEachPair(
        drawn,
        words,
        (mention, text, earlier, t) -> {
          long pair = IdfKeys.phrase(text, earlier, t);
          long found = pairs.get(pair);
          double count = (double) (found >> Integer.SIZE);
          int before = words.get(word(text, earlier));
          if (Integer.bitCount((int) found) >= MIN_PARTIES
              && count >= leastTogether(t - earlier, before, words.get(word(text, t)))) {
            idfs.put(pair, StrictMath.log(before / count));
            if (earlier + 1 < t) {
              idfs.put(IdfKeys.label(text, t), 0);
            }
          }
        });
  }

  /** How many texts must have two words at this distance, which are in so many texts each. */
  private static double leastTogether(int distance, int one, int other) {
    return distance == 1
        ? MIN_SHARE * Math.min(one, other)
        : MIN_SHARE_APART * Math.max(one, other);
  }

  /** Gives the pairs that could be listed, to judge by the counts of their words. */
  private static void forEachPair(
      List<Features> mentions, Long2IntOpenHashMap words, PairConsumer consumer) {
    forEachText(
        mentions,
        (mention, text) -> {
          int[] counts = new int[text.tokens().length];
          Arrays.setAll(counts, t -> words.get(word(text, t)));
          for (int t = 1; t < counts.length; t++) {
            for (int earlier = Math.max(0, t - Phrases.MAX_DISTANCE); earlier < t; earlier++) {
              int most = Math.min(counts[earlier], counts[t]);
              if (most >= MIN_PARTIES
                  && most >= leastTogether(t - earlier, counts[earlier], counts[t])) {
                consumer.accept(mention, text, earlier, t);
              }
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

  private interface PairConsumer {
    void accept(Features mention, TokenizedField text, int earlier, int index);
  }

  private static void forEachText(
      List<Features> mentions, BiConsumer<Features, TokenizedField> consumer) {
    for (Features mention : mentions) {
      for (TokenizedField field : mention.fields()) {
        if (field.isText()) {
          consumer.accept(mention, field);
        }
      }
    }
  }

  void list(IdfTable table) {
    idfs.forEach(table::put);
  }
}
