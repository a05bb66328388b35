package coref.query;

import coref.inference.blocking.BlockMembers;
import coref.inference.confidence.EntityCuts;
import coref.inference.schema.EntityIds;
import coref.inference.subentities.MoveUnit;
import coref.model.Model;
import coref.model.Summary;
import coref.model.comparison.SingleValuedField;
import coref.model.factors.ConstraintFactor;
import coref.model.mentions.Mention;
import coref.model.tuning.Odds;
import coref.query.index.EntityPreview;
import coref.query.names.NameSpelling;
import coref.query.results.ResolvedMention;
import coref.query.shard.BlockMembersQuery;
import coref.query.shard.ConfidenceQueries.EntityRowQuery;
import coref.query.shard.ConfidenceQueries.MemberPlaceQuery;
import coref.query.shard.MentionByIdQuery;
import coref.query.shard.ShardClient;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Scores a mention against a snapshot's entities, from the summaries and the blocking index that
 * the search itself uses. So the figures are exact, and no other mention is read, unless an
 * entity's summary is too large for {@link EntitySummaryCache}.
 */
public final class MentionScorer {
  private static final int CANDIDATES = 10;
  private static final int ALTERNATIVES = 5;
  private static final int MAX_KEYS = 64;
  private static final List<SingleValuedField> IDENTIFYING =
      List.of(SingleValuedField.BIRTH_DATE, SingleValuedField.IDENTIFIER);

  /**
   * What a mention gains by being in an entity, and not alone, by the model's terms.
   *
   * @param estimated whether it was scored against only a sample of the entity's mentions
   * @param identifyingGain the part of the gain that a relative or a namesake would not have: that
   *     of an equal birth date or identifier, less the cost of a different one
   */
  public record EntityScore(
      EntityPreview entity, Map<String, Long> terms, boolean estimated, long identifyingGain) {
    public long gain() {
      long gain = 0;
      for (long term : terms.values()) {
        gain += term;
      }
      return gain;
    }
  }

  /** An entity that a mention did not join, and the id of one of that entity's mentions. */
  public record Alternative(EntityScore entityScore, String mention) {}

  /**
   * Why a mention is in its entity. The nearest alternative comes first.
   *
   * @param probability that it belongs there, or null if it stands alone
   * @param matched its values that other mentions of the entity have
   */
  public record Explanation(
      EntityScore own,
      Double probability,
      List<SearchPage.Reason> matched,
      List<Alternative> alternatives) {}

  private final ShardClient client;
  private final Model model;
  private final EntitySummaryCache summaryCache;
  private final Executor executor;

  MentionScorer(ShardClient client, Model model, EntitySummaryCache summaryCache) {
    this.client = client;
    this.model = model;
    this.summaryCache = summaryCache;
    this.executor = summaryCache.executor();
  }

  public Model model() {
    return model;
  }

  /** The cuts of the entity with this row. Other requests may share them. */
  public EntityCuts cuts(long entity, byte[] row) {
    return summaryCache.cuts(entity, row, model);
  }

  /** Whether the entity is likelier than a new one. Strictness must not hide it from a query. */
  public boolean isFavoured(EntityScore fit) {
    return model.tuning().odds(fit.entity().type()).log(fit.gain()) > 0;
  }

  /** Fails with an {@link EntityTooLargeException} rather than estimate the mention's own gain. */
  public CompletableFuture<Explanation> explain(ResolvedMention resolved) {
    long[] constraints =
        resolved.constraints().stream().mapToLong(constraint -> constraint).toArray();
    long own = EntityIds.parse(resolved.entity());
    return CompletableFuture.supplyAsync(
            () -> model.summarize(resolved.effectiveMention()).withConstraints(constraints),
            executor)
        .thenCompose(
            lone ->
                nearest(keysOf(lone), CANDIDATES)
                    .thenApply(
                        ids -> Stream.concat(Stream.of(own), ids.stream()).distinct().toList())
                    .thenCompose(
                        ids -> entityScores(lone, resolved.mention(), ids, resolved.entity()))
                    .thenCompose(fits -> withOverruled(fits, resolved))
                    .thenComposeAsync(fits -> explanation(resolved, lone, fits), executor));
  }

  /**
   * No summary has an overruled "same", yet the score would count it if the mention moved there. It
   * takes a decision in force to overrule one between two mentions that could share an entity.
   */
  private CompletableFuture<List<EntityScore>> withOverruled(
      List<EntityScore> fits, ResolvedMention resolved) {
    if (resolved.constraints().isEmpty()) {
      return CompletableFuture.completedFuture(fits);
    }
    return new DecisionReader(client)
        .overruledPartners(resolved.mention().id())
        .thenCompose(ids -> client.queryAll(ids.stream().map(MentionByIdQuery::new).toList()))
        .thenApply(
            partners -> {
              List<String> entities =
                  partners.stream().flatMap(Optional::stream).map(ResolvedMention::entity).toList();
              return fits.stream()
                  .map(fit -> withSames(fit, Collections.frequency(entities, fit.entity().id())))
                  .sorted(Comparator.comparingLong(EntityScore::gain).reversed())
                  .toList();
            });
  }

  private static EntityScore withSames(EntityScore fit, int sames) {
    Map<String, Long> terms = new LinkedHashMap<>(fit.terms());
    if (sames > 0) {
      terms.put("overruled", sames * ConstraintFactor.WEIGHT);
    }
    return new EntityScore(fit.entity(), terms, fit.estimated(), fit.identifyingGain());
  }

  /** A mention that is in no entity, as the model reads it. */
  public CompletableFuture<Row> read(Mention mention) {
    return CompletableFuture.supplyAsync(
        () -> new Row(mention, model.summarizeQuery(mention)), executor);
  }

  /** Scores one mention that is in no entity. */
  public final class Row {
    private final Mention mention;
    private final Summary lone;

    private Row(Mention mention, Summary lone) {
      this.mention = mention;
      this.lone = lone;
    }

    /** All that the rounds could pair it with, and first those that share most of its keys. */
    public CompletableFuture<List<Long>> neighbours() {
      return nearest(keysOf(lone), Integer.MAX_VALUE);
    }

    /** How it would fit those of these entities that have its type, the best first. */
    public CompletableFuture<List<EntityScore>> fits(List<Long> entities) {
      return entityScores(lone, mention, entities, null);
    }

    /**
     * How it would fit the entity if one more mention had this name. A summary has only the first
     * few of the aliases that a mention declares.
     */
    public CompletableFuture<List<EntityScore>> fitWithAlias(long entity, String alias) {
      Mention named = new Mention("", null, mention.type(), alias, Map.of(), null);
      return summaryCache
          .map(
              List.of(entity),
              client,
              model,
              sum -> {
                Summary more = model.summarizeQuery(named);
                synchronized (lone) {
                  synchronized (sum.summary()) {
                    sum.summary().add(more);
                    try {
                      return Optional.of(entityScore(lone, mention.name(), sum, false));
                    } finally {
                      sum.summary().remove(more);
                    }
                  }
                }
              })
          .thenCompose(
              fits -> CompletableFutures.all(fits.stream().map(it -> completed(it)).toList()));
    }
  }

  private static LongStream keysOf(Summary lone) {
    return LongStream.of(MoveUnit.newMention(0, lone).keys()).limit(MAX_KEYS);
  }

  /** {@code own} is the entity that holds the mention, or null. */
  private CompletableFuture<List<EntityScore>> entityScores(
      Summary lone, Mention mention, List<Long> entities, String own) {
    return summaryCache
        .map(
            entities,
            client,
            model,
            sum ->
                sum.entity().type() == mention.type()
                    ? Optional.of(
                        entityScore(lone, mention.name(), sum, sum.entity().id().equals(own)))
                    : Optional.empty())
        .thenCompose(fits -> CompletableFutures.all(fits.stream().map(this::completed).toList()))
        .thenApply(
            fits ->
                fits.stream()
                    .sorted(Comparator.comparingLong(EntityScore::gain).reversed())
                    .toList());
  }

  private CompletableFuture<EntityScore> completed(EntityScore entityScore) {
    return EntityPageReader.completed(entityScore.entity(), client)
        .thenApply(
            named ->
                new EntityScore(
                    named,
                    entityScore.terms(),
                    entityScore.estimated(),
                    entityScore.identifyingGain()));
  }

  private CompletableFuture<List<Long>> nearest(LongStream keys, int most) {
    return client
        .queryAll(keys.mapToObj(BlockMembersQuery::new).toList())
        .thenApply(blocks -> BlockMembers.nearest(blocks, most));
  }

  /**
   * What {@code use} makes of the id and the summary of each entity that shares most of these
   * blocking keys. It must leave the summary as it was, and not keep it.
   */
  public <T> CompletableFuture<List<T>> mapCandidates(
      long[] keys, int most, BiFunction<Long, Summary, Optional<T>> use) {
    return nearest(LongStream.of(keys), most)
        .thenCompose(
            ids ->
                summaryCache.map(
                    ids,
                    client,
                    model,
                    sum -> {
                      synchronized (sum.summary()) {
                        return use.apply(EntityIds.parse(sum.entity().id()), sum.summary());
                      }
                    }));
  }

  private static EntityScore entityScore(
      Summary lone, String name, EntitySummaryCache.CachedSummary sum, boolean holdsIt) {
    if (holdsIt && sum.sampled()) {
      throw new EntityTooLargeException(sum.entity());
    }
    Summary entity = sum.summary();
    List<String> spellings = List.of(NameSpelling.shorten(name), sum.entity().name());
    // Summaries are not thread-safe, and a question's entities are scored on several threads.
    synchronized (lone) {
      synchronized (entity) {
        Map<String, Long> terms = holdsIt ? entity.termsOfSubset(lone) : entity.termsOfGain(lone);
        long identifying = 0;
        for (SingleValuedField field : IDENTIFYING) {
          // A value that passes for a typo has a positive term too.
          long term = terms.get(field.label());
          identifying += term <= 0 || entity.hasEqualCode(field, lone, spellings) ? term : 0;
        }
        return new EntityScore(sum.entity(), terms, sum.sampled(), Math.max(0, identifying));
      }
    }
  }

  /** Null if it stands alone. Of an entity with a very long row, only the mention's gain counts. */
  private CompletableFuture<Double> probability(
      ResolvedMention resolved, Summary lone, EntityScore own) {
    if (own.entity().size() == 1) {
      return CompletableFuture.completedFuture(null);
    }
    long entity = EntityIds.parse(resolved.entity());
    Odds odds = model.tuning().odds(own.entity().type());
    return client
        .query(new EntityRowQuery(entity))
        .thenCombineAsync(
            client.query(new MemberPlaceQuery(resolved.mention().id())),
            (row, place) ->
                row.isEmpty()
                    ? EntityCuts.ofStaying(odds, LongStream.of(own.gain()))
                    : cuts(entity, row.get()).probability(place.handle(), place.page(), lone),
            executor);
  }

  private CompletableFuture<Explanation> explanation(
      ResolvedMention resolved, Summary lone, List<EntityScore> fits) {
    EntityScore own =
        fits.stream()
            .filter(fit -> fit.entity().id().equals(resolved.entity()))
            .findAny()
            .orElseThrow();
    var probability = probability(resolved, lone, own);
    var matched = SharedValues.of(resolved, client, model.dateLayouts());
    var alternatives = alternatives(fits, own);
    return CompletableFuture.allOf(probability, matched, alternatives)
        .thenApply(
            all -> new Explanation(own, probability.join(), matched.join(), alternatives.join()));
  }

  private CompletableFuture<List<Alternative>> alternatives(
      List<EntityScore> fits, EntityScore held) {
    List<EntityScore> others = new ArrayList<>(fits);
    others.remove(held);
    // An entity that only a decision keeps the mention out of has the lowest gain, yet is the
    // answer.
    List<EntityScore> nearest =
        others.stream()
            .sorted(Comparator.comparingLong(MentionScorer::gainIfAllowed).reversed())
            .limit(ALTERNATIVES)
            .toList();
    others.retainAll(nearest);
    return CompletableFutures.all(others.stream().map(this::withMention).toList());
  }

  private static long gainIfAllowed(EntityScore fit) {
    return fit.gain() - Math.min(0, fit.terms().get("decisions"));
  }

  private CompletableFuture<Alternative> withMention(EntityScore entityScore) {
    return new EntityPageReader(client, 1, null)
        .read(EntityIds.parse(entityScore.entity().id()))
        .thenApply(
            page ->
                new Alternative(entityScore, page.orElseThrow().mentions().items().get(0).id()));
  }
}
