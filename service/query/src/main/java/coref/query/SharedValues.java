package coref.query;

import coref.inference.schema.EntityIds;
import coref.model.features.AttributeKeys;
import coref.model.features.MentionAttributes;
import coref.query.SearchPage.Reason;
import coref.query.index.AttributeTerms;
import coref.query.names.NameSpelling;
import coref.query.postings.TermFilter;
import coref.query.results.ResolvedMention;
import coref.query.shard.EntityPreviewQuery;
import coref.query.shard.ShardClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;

/** Finds the values of a mention that other mentions of its entity have too. */
final class SharedValues {
  private static final int MAX_VALUES = 32;

  private SharedValues() {}

  /** Each with the number of those other mentions. */
  static CompletableFuture<List<Reason>> of(
      ResolvedMention resolved, ShardClient client, Set<String> dateLayouts) {
    long entity = EntityIds.parse(resolved.entity());
    List<Map.Entry<String, String>> values =
        MentionAttributes.of(resolved.effectiveMention()).entrySet().stream()
            .flatMap(
                attr ->
                    AttributeTerms.partsOf(attr.getKey(), attr.getValue()).stream()
                        .map(part -> Map.entry(attr.getKey(), part)))
            .distinct()
            .limit(MAX_VALUES)
            .toList();
    long[] own = AttributeTerms.indexed(resolved.effectiveMention());
    LongUnaryOperator ownCount = term -> LongStream.of(own).filter(it -> it == term).count();
    List<EntityPreviewQuery> queries =
        values.stream()
            .map(
                value ->
                    new EntityPreviewQuery(
                        entity, AttributeTerms.required(Map.ofEntries(value), dateLayouts)))
            .toList();
    return client
        .queryAll(queries)
        .thenApply(
            answers -> {
              List<Reason> shared = new ArrayList<>();
              for (int i = 0; i < values.size(); i++) {
                TermFilter terms = queries.get(i).terms();
                long others =
                    answers
                        .get(i)
                        .filter(answer -> !terms.isEmpty())
                        .map(
                            answer ->
                                answer.counts()[0] - terms.conditions().get(0).count(ownCount))
                        .orElse(0L);
                if (others > 0) {
                  String key = AttributeKeys.canonical(values.get(i).getKey());
                  shared.add(
                      new Reason(key, NameSpelling.shorten(values.get(i).getValue()), others));
                }
              }
              return shared;
            });
  }
}
