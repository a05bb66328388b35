package coref.query.screening;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.dataflow.Sharding;
import coref.model.blocking.BlockingKeys;
import coref.model.features.AttributeKeys;
import coref.model.features.IdentifierParser;
import coref.model.features.ReadingRules;
import coref.model.mentions.Mention;
import coref.query.MentionScorer;
import coref.query.postings.TermFilter;
import coref.query.screening.RowEvidence.Value;
import coref.query.shard.BlockMembersQuery;
import coref.query.shard.EntityPreviewQuery;
import coref.query.shard.ShardClient;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Finds the holders of an identifier under the keys that only the fit has found to identify. The
 * query index outlives a model, and so does not list them. The blocking index does.
 */
final class LearnedIdentifiers {
  /** Entities that have a value. {@code isCut} says that there may be more. */
  record Holders(List<Long> entities, boolean isCut) {
    Holders after(List<Long> first) {
      return new Holders(
          Stream.concat(first.stream(), entities.stream()).distinct().toList(), isCut);
    }
  }

  /** A learned key, as one source has it. */
  private record Column(String key, int kind, ReadingRules rules) {}

  private final ShardClient shards;
  private final MentionScorer scorer;
  private final boolean person;
  private final TermFilter inSources;
  private final List<Column> columns = new ArrayList<>();
  private final Set<String> keys = new HashSet<>();

  LearnedIdentifiers(
      ShardClient shards, MentionScorer scorer, Mention.Type type, TermFilter inSources) {
    this.shards = shards;
    this.scorer = scorer;
    this.person = type == Mention.Type.PERSON;
    this.inSources = inSources;
    for (ReadingRules rules : scorer.model().reader().rules(type)) {
      rules
          .identifierKinds()
          .forEach(
              (key, kind) -> {
                if (!AttributeKeys.namesAnyIdentifier(key)) {
                  columns.add(new Column(key, kind, rules));
                  keys.add(key);
                }
              });
    }
  }

  /** As {@linkplain AttributeKeys#identity identities}. */
  Set<String> keys() {
    return keys;
  }

  /** Those within the sources. */
  CompletableFuture<Holders> holdersOf(Value value) {
    Set<String> codes = codesOf(value);
    if (codes.isEmpty()) {
      return completedFuture(new Holders(List.of(), false));
    }
    long[] blocks =
        codes.stream()
            .mapToLong(code -> Sharding.shortKey(BlockingKeys.ofIdentifier(code, person)))
            .toArray();
    CompletableFuture<Boolean> isCut =
        shards
            .queryAll(LongStream.of(blocks).mapToObj(BlockMembersQuery::new).toList())
            .thenApply(all -> all.stream().anyMatch(it -> it.count() > it.listed().length));
    return scorer
        .<Long>mapCandidates(
            blocks,
            Integer.MAX_VALUE,
            // A block may also have another issuer's number, or another value of its hash.
            (entity, summary) ->
                codes.stream().anyMatch(summary::hasIdentifier)
                    ? Optional.of(entity)
                    : Optional.empty())
        .thenCompose(this::withinSources)
        .thenCombine(isCut, Holders::new);
  }

  /** As in the query index, a short number is sought only under its own key. */
  private Set<String> codesOf(Value value) {
    Set<String> codes = new TreeSet<>();
    for (Column column : columns) {
      if (value.terms().length > 0 || column.key.equals(AttributeKeys.identity(value.key()))) {
        String code = column.rules.code(column.kind, value.text());
        if (code != null && !IdentifierParser.isMasked(code)) {
          codes.add(code);
        }
      }
    }
    return codes;
  }

  private CompletableFuture<List<Long>> withinSources(List<Long> entities) {
    if (inSources.isEmpty()) {
      return completedFuture(entities);
    }
    return shards
        .queryAll(entities.stream().map(it -> new EntityPreviewQuery(it, inSources)).toList())
        .thenApply(
            passed ->
                IntStream.range(0, entities.size())
                    .filter(i -> passed.get(i).isPresent())
                    .mapToObj(entities::get)
                    .toList());
  }
}
