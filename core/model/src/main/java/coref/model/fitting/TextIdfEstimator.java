package coref.model.fitting;

import coref.model.comparison.IdfKeys;
import coref.model.comparison.IdfTable;
import coref.model.factors.TfIdfVector;
import coref.model.factors.TopicSettings;
import coref.model.features.Features;
import coref.model.features.TokenizedField;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Lists the inverse document frequency of each word that recurs, if a source has long texts.
 *
 * <p>It counts mentions and not entities, so no partition can bias it. A frequently named person
 * counts for only a few, or the words that are said of them would pass for everyone's.
 */
final class TextIdfEstimator {
  /** In distinct words: the mean length of the text that a word stands in. A title has fewer. */
  private static final double MIN_LENGTH = 24;

  private final Long2DoubleOpenHashMap idfTable = new Long2DoubleOpenHashMap();

  TextIdfEstimator(List<SampledMention> sample) {
    List<Features> texts =
        sample.stream()
            .filter(SampledMention::uniform)
            .map(SampledMention::features)
            .filter(features -> features.words() > 0)
            .toList();
    long words = texts.stream().mapToLong(Features::words).sum();
    long squares = texts.stream().mapToLong(text -> (long) text.words() * text.words()).sum();
    if (squares > MIN_LENGTH * words) {
      count(texts);
    }
  }

  private void count(List<Features> texts) {
    Map<List<String>, Integer> names = new HashMap<>();
    texts.forEach(text -> names.merge(text.name().words(), 1, Integer::sum));
    Long2IntOpenHashMap counts = new Long2IntOpenHashMap();
    Long2DoubleOpenHashMap votes = new Long2DoubleOpenHashMap();
    double all = 0;
    for (Features text : texts) {
      double vote = WeightEstimator.mentionWeight(names.get(text.name().words()));
      all += vote;
      for (TokenizedField field : text.fields()) {
        for (long token : field.tokens()) {
          counts.addTo(TfIdfVector.token(field, token), 1);
          votes.addTo(TfIdfVector.token(field, token), vote);
        }
      }
    }
    long least =
        FrequencyEstimator.minListedCount(
            counts.values().intStream().asLongStream(), FrequencyEstimator.MAX_LISTED_ANYWHERE);
    for (long token : counts.keySet()) {
      int count = counts.get(token);
      if (count >= least) {
        // Without the text that asks: one of the count is its own.
        idfTable.put(token, StrictMath.log(all / votes.get(token) * count / (count - 1)));
      }
    }
  }

  void list(IdfTable table) {
    idfTable.forEach(table::put);
    table.put(IdfKeys.LONG_TEXTS, idfTable.isEmpty() ? 0 : TopicSettings.NEWEST_EDITION);
  }
}
