package coref.query;

import coref.inference.blocking.Holders;
import coref.inference.schema.Ids;
import coref.inference.subentities.Part;
import coref.model.Model;
import coref.model.Summary;
import coref.model.mentions.Mention;
import coref.query.index.Entity;
import coref.query.results.Resolved;
import coref.query.shard.Asker;
import coref.query.shard.HoldersOf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/**
 * Scores a mention against a snapshot's entities, from the summaries and the key index that the
 * search itself uses. So the figures are exact, and no other mention is read, unless an entity's
 * summary is too large for {@link EntitySums}.
 */
public final class Scorer {
  private static final int CANDIDATES = 10;
  private static final int ALTERNATIVES = 5;
  private static final int MOST_KEYS = 64;

  /**
   * What a mention gains by being in an entity, and not alone, by the model's terms.
   *
   * @param estimated whether it was scored against only a sample of the entity's mentions
   */
  public record Fit(Entity entity, Map<String, Long> terms, boolean estimated) {
    public long gain() {
      return terms.values().stream().mapToLong(term -> term).sum();
    }
  }

  /** An entity that a mention did not join, and the id of one of that entity's mentions. */
  public record Alternative(Fit fit, String mention) {}

  /** The nearest alternative comes first. */
  public record Explanation(Fit own, List<Alternative> alternatives) {}

  private final Asker asker;
  private final Model model;
  private final EntitySums sums;
  private final Executor executor;

  Scorer(Asker asker, Model model, EntitySums sums) {
    this.asker = asker;
    this.model = model;
    this.sums = sums;
    this.executor = sums.executor();
  }

  /** Fails with an {@link EntityTooLargeException} rather than estimate the mention's own gain. */
  public CompletableFuture<Explanation> explain(Resolved resolved) {
    long[] ties = resolved.ties().stream().mapToLong(tie -> tie).toArray();
    return CompletableFuture.supplyAsync(
            () -> model.summarize(resolved.evidence()).tie(ties), executor)
        .thenCompose(lone -> fits(lone, resolved.mention().type(), List.of(), resolved.entity()))
        .thenCompose(fits -> withMentions(fits, resolved.entity()));
  }

  /**
   * How a mention that is in no entity would fit these entities and its nearest, the best first.
   */
  public CompletableFuture<List<Fit>> fits(Mention mention, List<String> entities) {
    return CompletableFuture.supplyAsync(() -> model.summarize(mention), executor)
        .thenCompose(lone -> fits(lone, mention.type(), entities, null));
  }

  /** {@code own} is the entity that holds the mention, or null. */
  private CompletableFuture<List<Fit>> fits(
      Summary lone, Mention.Type type, List<String> entities, String own) {
    return nearest(lone)
        .thenApply(
            nearest -> Stream.of(Stream.ofNullable(own), entities.stream(), nearest.stream()))
        .thenApply(ids -> ids.flatMap(some -> some).distinct().map(Ids::parse).toList())
        .thenCompose(
            ids ->
                sums.map(
                    ids,
                    asker,
                    model,
                    sum ->
                        sum.entity().type() == type
                            ? Optional.of(fit(lone, sum, sum.entity().id().equals(own)))
                            : Optional.empty()))
        .thenCompose(fits -> Futures.all(fits.stream().map(this::withName).toList()))
        .thenApply(
            fits -> fits.stream().sorted(Comparator.comparingLong(Fit::gain).reversed()).toList());
  }

  private CompletableFuture<Fit> withName(Fit fit) {
    return EntityPage.withName(fit.entity(), asker)
        .thenApply(named -> new Fit(named, fit.terms(), fit.estimated()));
  }

  /** As in the search, every shared key is a vote, and a rare key a strong one. */
  private CompletableFuture<List<String>> nearest(Summary lone) {
    long[] keys = Part.arrival(0, lone).keys();
    return asker
        .askAll(Arrays.stream(keys).limit(MOST_KEYS).mapToObj(HoldersOf::new).toList())
        .thenApply(
            blocks -> {
              Map<Long, Double> votes = new LinkedHashMap<>();
              for (Holders holders : blocks) {
                for (long entity : holders.listed()) {
                  votes.merge(entity, 1 / Math.sqrt((double) holders.count()), Double::sum);
                }
              }
              return votes.keySet().stream()
                  .sorted(Comparator.comparingDouble(entity -> -votes.get(entity)))
                  .limit(CANDIDATES)
                  .map(Ids::format)
                  .toList();
            });
  }

  /** A lone mention's terms are all 0, so those of the gain are those of the entity's change. */
  private static Fit fit(Summary lone, EntitySums.Sum sum, boolean holdsIt) {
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
    return new Fit(sum.entity(), terms, sum.sampled());
  }

  private CompletableFuture<Explanation> withMentions(List<Fit> fits, String own) {
    List<Fit> others = new ArrayList<>(fits);
    Fit held = fits.stream().filter(fit -> fit.entity().id().equals(own)).findAny().orElseThrow();
    others.remove(held);
    return Futures.all(others.stream().limit(ALTERNATIVES).map(this::withMention).toList())
        .thenApply(alternatives -> new Explanation(held, alternatives));
  }

  private CompletableFuture<Alternative> withMention(Fit fit) {
    return new EntityPage(asker, 1, null)
        .read(Ids.parse(fit.entity().id()))
        .thenApply(page -> new Alternative(fit, page.orElseThrow().mentions().items().get(0).id()));
  }
}
