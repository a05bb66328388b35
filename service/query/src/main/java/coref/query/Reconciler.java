package coref.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.model.features.AttributeKeys;
import coref.model.mentions.Mention;
import coref.query.MentionScorer.EntityScore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * Finds the entity that a row of somebody's table is about. The row is scored as a mention would
 * be, so its other columns count as evidence, for or against, and exclude nobody.
 */
public record Reconciler(SnapshotReader reader, MentionScorer scorer) {
  /** The most that a row can ask for, and how many of a name are scored however few it does. */
  public static final int MAX_CANDIDATES = 20;

  /** The most combinations of its values that a row is scored in. */
  private static final int MAX_COMBINATIONS = 32;

  private static final BinaryOperator<EntityScore> BETTER =
      BinaryOperator.maxBy(Comparator.comparingLong(EntityScore::gain));

  /** A row: what it could be, and what it says, with one or more distinct values for each key. */
  public record ReconciliationRow(
      List<Mention.Type> types, String name, Map<String, List<String>> attrs, int limit) {}

  /** {@code probability} is that the row is of this entity, and of no other or new one. */
  public record RankedMatch(EntityScore entityScore, double probability) {}

  /** The likeliest first. */
  public CompletableFuture<List<RankedMatch>> candidates(ReconciliationRow row) {
    List<EntityScore> fits = new ArrayList<>();
    CompletableFuture<?> found = completedFuture(null);
    for (Mention.Type type :
        row.name.isBlank() && row.attrs.isEmpty() ? List.<Mention.Type>of() : row.types) {
      found = found.thenCompose(before -> entityScores(row, type)).thenAccept(fits::addAll);
    }
    return found.thenApply(all -> weigh(fits, row.limit));
  }

  /** Entities of a like name or with one of its values, and any other that the row would join. */
  private CompletableFuture<List<EntityScore>> entityScores(
      ReconciliationRow row, Mention.Type type) {
    if (row.name.isBlank()) {
      return find(RowSearches.byValue(type, row.attrs, MAX_CANDIDATES))
          .thenCompose(holders -> bestScores(row, type, holders));
    }
    return find(List.of(
            new SearchRequest(row.name, type, Map.of(), MAX_CANDIDATES, /* similar= */ true)))
        .thenCompose(
            named -> {
              List<SearchRequest> searches =
                  RowSearches.byValue(type, row.attrs, RowSearches.MAX_HOLDERS);
              if (named.size() == MAX_CANDIDATES) {
                searches.addAll(RowSearches.amongNamesakes(row.name, type, row.attrs));
              }
              return find(searches)
                  .thenApply(holders -> Stream.concat(holders.stream(), named.stream()).toList());
            })
        .thenCompose(found -> bestScores(row, type, found));
  }

  private CompletableFuture<List<String>> find(List<SearchRequest> searches) {
    Set<String> layouts = scorer.model().dateLayouts();
    return CompletableFutures.all(
            searches.stream()
                .map(search -> reader.search(search.withDateLayouts(layouts)))
                .toList())
        .thenApply(
            all -> all.stream().flatMap(List::stream).map(hit -> hit.entity().id()).toList());
  }

  /** Each entity by the reading that fits it best. One after another, to take little memory. */
  private CompletableFuture<List<EntityScore>> bestScores(
      ReconciliationRow row, Mention.Type type, List<String> named) {
    Map<String, EntityScore> best = new LinkedHashMap<>();
    CompletableFuture<?> scored = completedFuture(null);
    for (Map<String, String> attrs : readings(row.attrs)) {
      Mention mention = new Mention("", null, type, row.name, attrs, null);
      scored =
          scored
              .thenCompose(before -> scorer.entityScores(mention, named))
              .thenAccept(fits -> fits.forEach(fit -> best.merge(fit.entity().id(), fit, BETTER)));
    }
    return scored.thenApply(
        all ->
            best.values().stream()
                .filter(fit -> scorer.isFavoured(fit) || named.contains(fit.entity().id()))
                .toList());
  }

  /**
   * The row with its values as lists, and with each combination of one value a key, since the model
   * reads an address or a date fully only if it stands alone. Keys that would make too many
   * combinations stay lists.
   */
  private static Set<Map<String, String>> readings(Map<String, List<String>> attrs) {
    Map<String, String> asLists = new TreeMap<>();
    attrs.forEach((key, values) -> asLists.put(key, String.join(";", values)));
    // Dates of different years would speak against nobody as a list.
    List<Map<String, String>> dated = expand(List.of(asLists), "birth_date", attrs);
    List<Map<String, String>> combinations = dated;
    for (String key : asLists.keySet()) {
      if (!key.equals("birth_date") && !AttributeKeys.identity(key).equals("associates")) {
        combinations = expand(combinations, key, attrs);
      }
    }
    Set<Map<String, String>> readings = new LinkedHashSet<>(combinations);
    readings.addAll(dated);
    return readings;
  }

  private static List<Map<String, String>> expand(
      List<Map<String, String>> readings, String key, Map<String, List<String>> attrs) {
    List<String> values = attrs.getOrDefault(key, List.of());
    if (values.size() < 2 || readings.size() * values.size() > MAX_COMBINATIONS) {
      return readings;
    }
    return readings.stream()
        .flatMap(others -> values.stream().map(value -> with(others, key, value)))
        .toList();
  }

  private static Map<String, String> with(Map<String, String> attrs, String key, String value) {
    Map<String, String> copy = new TreeMap<>(attrs);
    copy.put(key, value);
    return copy;
  }

  private List<RankedMatch> weigh(List<EntityScore> fits, int limit) {
    MatchProbability probability = new MatchProbability(fits, scorer.model().tuning());
    return fits.stream()
        .sorted(Comparator.comparingLong(EntityScore::gain).reversed())
        .limit(limit)
        .map(fit -> new RankedMatch(fit, probability.of(fit)))
        .toList();
  }
}
