package coref.query;

import coref.inference.blocking.BlockMembers;
import coref.inference.schema.EntityIds;
import coref.inference.subentities.MoveUnit;
import coref.model.Model;
import coref.model.Summary;
import coref.model.factors.ConstraintFactor;
import coref.model.mentions.Mention;
import coref.query.index.EntityPreview;
import coref.query.results.ResolvedMention;
import coref.query.shard.BlockMembersQuery;
import coref.query.shard.MentionByIdQuery;
import coref.query.shard.ShardClient;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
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

  /**
   * What a mention gains by being in an entity, and not alone, by the model's terms.
   *
   * @param estimated whether it was scored against only a sample of the entity's mentions
   */
  public record EntityScore(EntityPreview entity, Map<String, Long> terms, boolean estimated) {
    public long gain() {
      return terms.values().stream().mapToLong(term -> term).sum();
    }
  }

  /** An entity that a mention did not join, and the id of one of that entity's mentions. */
  public record Alternative(EntityScore entityScore, String mention) {}

  /** The nearest alternative comes first. */
  public record Explanation(EntityScore own, List<Alternative> alternatives) {}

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

  /** Fails with an {@link EntityTooLargeException} rather than estimate the mention's own gain. */
  public CompletableFuture<Explanation> explain(ResolvedMention resolved) {
    long[] constraints =
        resolved.constraints().stream().mapToLong(constraint -> constraint).toArray();
    return CompletableFuture.supplyAsync(
            () -> model.summarize(resolved.effectiveMention()).withConstraints(constraints),
            executor)
        .thenCompose(
            lone -> entityScores(lone, resolved.mention().type(), List.of(), resolved.entity()))
        .thenCompose(fits -> withOverruled(fits, resolved))
        .thenCompose(fits -> withMentions(fits, resolved.entity()));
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
    return new EntityScore(fit.entity(), terms, fit.estimated());
  }

  /**
   * How a mention that is in no entity would fit these entities and its nearest, the best first.
   */
  public CompletableFuture<List<EntityScore>> entityScores(Mention mention, List<String> entities) {
    return CompletableFuture.supplyAsync(() -> model.summarizeQuery(mention), executor)
        .thenCompose(lone -> entityScores(lone, mention.type(), entities, null));
  }

  /** {@code own} is the entity that holds the mention, or null. */
  private CompletableFuture<List<EntityScore>> entityScores(
      Summary lone, Mention.Type type, List<String> entities, String own) {
    return nearest(lone)
        .thenApply(
            nearest -> Stream.of(Stream.ofNullable(own), entities.stream(), nearest.stream()))
        .thenApply(ids -> ids.flatMap(some -> some).distinct().map(EntityIds::parse).toList())
        .thenCompose(
            ids ->
                summaryCache.map(
                    ids,
                    client,
                    model,
                    sum ->
                        sum.entity().type() == type
                            ? Optional.of(entityScore(lone, sum, sum.entity().id().equals(own)))
                            : Optional.empty()))
        .thenCompose(fits -> CompletableFutures.all(fits.stream().map(this::completed).toList()))
        .thenApply(
            fits ->
                fits.stream()
                    .sorted(Comparator.comparingLong(EntityScore::gain).reversed())
                    .toList());
  }

  private CompletableFuture<EntityScore> completed(EntityScore entityScore) {
    return EntityPageReader.completed(entityScore.entity(), client)
        .thenApply(named -> new EntityScore(named, entityScore.terms(), entityScore.estimated()));
  }

  /** As in inference, every shared blocking key adds weight, and a rare key more. */
  private CompletableFuture<List<String>> nearest(Summary lone) {
    long[] keys = MoveUnit.newMention(0, lone).keys();
    return client
        .queryAll(Arrays.stream(keys).limit(MAX_KEYS).mapToObj(BlockMembersQuery::new).toList())
        .thenApply(
            blocks -> {
              Map<Long, Double> votes = new LinkedHashMap<>();
              for (BlockMembers block : blocks) {
                for (long entity : block.listed()) {
                  votes.merge(entity, 1 / Math.sqrt((double) block.count()), Double::sum);
                }
              }
              return votes.keySet().stream()
                  .sorted(Comparator.comparingDouble(entity -> -votes.get(entity)))
                  .limit(CANDIDATES)
                  .map(EntityIds::format)
                  .toList();
            });
  }

  /** A lone mention's terms are all 0, so those of the gain are those of the entity's change. */
  private static EntityScore entityScore(
      Summary lone, EntitySummaryCache.CachedSummary sum, boolean holdsIt) {
    if (holdsIt && sum.sampled()) {
      throw new EntityTooLargeException(sum.entity());
    }
    Map<String, Long> terms;
    Map<String, Long> without;
    Summary entity = sum.summary();
    // Summaries are not thread-safe, and a question's entities are scored on several threads.
    synchronized (lone) {
      synchronized (entity) {
        if (holdsIt) {
          entity.remove(lone);
        }
        without = entity.terms();
        entity.add(lone);
        terms = new LinkedHashMap<>(entity.terms());
        if (!holdsIt) {
          entity.remove(lone);
        }
      }
    }
    terms.replaceAll((name, with) -> with - without.get(name));
    return new EntityScore(sum.entity(), terms, sum.sampled());
  }

  private CompletableFuture<Explanation> withMentions(List<EntityScore> fits, String own) {
    List<EntityScore> others = new ArrayList<>(fits);
    EntityScore held =
        fits.stream()
            .filter(entityScore -> entityScore.entity().id().equals(own))
            .findAny()
            .orElseThrow();
    others.remove(held);
    // An entity that only a decision keeps the mention out of has the lowest gain, yet is the
    // answer.
    List<EntityScore> nearest =
        others.stream()
            .sorted(Comparator.comparingLong(MentionScorer::gainIfAllowed).reversed())
            .limit(ALTERNATIVES)
            .toList();
    others.retainAll(nearest);
    return CompletableFutures.all(others.stream().map(this::withMention).toList())
        .thenApply(alternatives -> new Explanation(held, alternatives));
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
