package coref.query.screening;

import coref.model.features.MentionAttributes;
import coref.model.mentions.Mention;
import coref.model.tuning.Odds;
import coref.query.CompletableFutures;
import coref.query.MatchProbability;
import coref.query.MentionScorer;
import coref.query.MentionScorer.EntityScore;
import coref.query.RowSearches;
import coref.query.SearchRequest;
import coref.query.SnapshotReader;
import coref.query.SnapshotReader.SearchHit;
import coref.query.index.AttributeTerms;
import coref.query.names.NameSpelling;
import coref.query.names.SearchName;
import coref.query.names.WeightedName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;

/**
 * Finds the entities that one row of a list may be about. A missed match does more harm here than a
 * false one, so an entity with a like name is kept even if the model would never join the two.
 *
 * @param executor compares the names
 */
public record Screener(SnapshotReader reader, MentionScorer scorer, Executor executor) {
  public static final int MAX_MATCHES = 20;

  public static final int DEFAULT_MATCHES = 5;

  /** So many more are scored than are asked for, since rivals lower a match's confidence. */
  private static final int EXTRA_CANDIDATES = 5;

  /** A less likely match gives way to the best one for another of the row's names. */
  private static final double LOW_CONFIDENCE = 0.1;

  /**
   * One entity that a row may be about.
   *
   * @param confidence in whole hundredths, so that those which the model rules out rank by their
   *     names
   * @param nameScore how alike the entity's nearest name is, from 0 to 100
   */
  public record Match(EntityScore fit, double confidence, int nameScore) {
    private static final Comparator<Match> BEST_FIRST =
        Comparator.comparingDouble(Match::confidence)
            .thenComparingInt(Match::nameScore)
            .thenComparingLong(match -> match.fit.gain())
            .reversed();
  }

  /** The best first. */
  public CompletableFuture<List<Match>> matches(Mention row, int limit) {
    return matches(row, limit, Set.of());
  }

  /** The same among the entities with a mention of one of these sources, unless there is none. */
  public CompletableFuture<List<Match>> matches(Mention row, int limit, Set<String> sources) {
    AliasFinder aliases = new AliasFinder(reader, scorer, row.type(), sources, executor);
    Map<String, List<WeightedName>> names = new LinkedHashMap<>();
    NameSpelling.allOf(row).forEach(it -> names.computeIfAbsent(it.text(), aliases::readingsOf));
    List<WeightedName> readings = names.values().stream().flatMap(List::stream).toList();
    Map<String, List<String>> attrs = new TreeMap<>();
    MentionAttributes.of(row)
        .forEach((key, value) -> attrs.put(key, AttributeTerms.partsOf(key, value)));
    attrs.values().removeIf(List::isEmpty);
    // Asking for fewer must not change which comes first.
    int listed = Math.max(limit, DEFAULT_MATCHES);
    Map<String, Integer> named = new LinkedHashMap<>();
    Consumer<Map<String, Integer>> keep =
        some -> some.forEach((id, score) -> named.merge(id, score, Math::max));
    CompletableFuture<Void> found = CompletableFuture.completedFuture(null);
    List<Set<String>> nearEachName = new ArrayList<>();
    String ownName = NameSpelling.of(row).text();
    // One after another, to take little memory.
    for (String name : names.keySet()) {
      boolean own = name.equals(ownName);
      int most = own ? listed + EXTRA_CANDIDATES : listed;
      found =
          found
              .thenCompose(before -> aliases.find(name, names.get(name), most))
              .thenCompose(
                  like -> {
                    keep.accept(like);
                    Set<String> near = new HashSet<>(like.keySet());
                    near.removeIf(id -> like.get(id) < SearchName.NEAR);
                    nearEachName.add(near);
                    List<SearchRequest> searches =
                        own
                            ? RowSearches.byValue(row.type(), attrs, RowSearches.MAX_HOLDERS)
                            : new ArrayList<>();
                    searches.addAll(
                        furtherSearches(
                            own ? row.name() : name, row.type(), attrs, near.size(), most));
                    return CompletableFutures.all(
                        searches.stream().map(it -> find(it.within(sources))).toList());
                  })
              .thenAccept(all -> all.forEach(keep));
    }
    return found
        .thenCompose(all -> scorer.entityScores(row, List.copyOf(named.keySet())))
        .thenApply(fits -> rank(fits, named, name -> aliases.score(readings, name)))
        .thenApply(matches -> within(sources, matches, named.keySet()))
        .thenApply(matches -> select(matches, nearEachName, limit));
  }

  /** The scorer adds entities of any source. They have counted as rivals, and now go. */
  private static List<Match> within(Set<String> sources, List<Match> ranked, Set<String> found) {
    return ranked.stream()
        .filter(
            match ->
                sources.isEmpty()
                    || found.contains(match.fit.entity().id())
                    || !Collections.disjoint(sources, match.fit.entity().sources().keySet()))
        .toList();
  }

  /** So many of the ranked matches. The many bearers of one name must not hide those of another. */
  private static List<Match> select(List<Match> ranked, List<Set<String>> nearEachName, int limit) {
    Set<Match> wanted = new LinkedHashSet<>(ranked.subList(0, Math.min(1, ranked.size())));
    ranked.stream().filter(match -> match.confidence >= LOW_CONFIDENCE).forEach(wanted::add);
    nearEachName.stream()
        .flatMap(near -> ranked.stream().filter(it -> near.contains(it.fit.entity().id())).limit(1))
        .sorted(Match.BEST_FIRST)
        .forEach(wanted::add);
    wanted.addAll(ranked);
    return wanted.stream().limit(limit).sorted(Match.BEST_FIRST).toList();
  }

  /**
   * Where more entities have the name than can be scored, finds those that agree with the row.
   * Where no name is near, tries the typos that only a search sees.
   */
  private static List<SearchRequest> furtherSearches(
      String name, Mention.Type type, Map<String, List<String>> attrs, int near, int most) {
    if (near == 0) {
      return List.of(new SearchRequest(name, type, Map.of(), RowSearches.MAX_HOLDERS));
    }
    return near == most ? RowSearches.amongNamesakes(name, type, attrs) : List.of();
  }

  /** The entities, each with {@link SearchName#EXACT} if it has the very name, and otherwise 0. */
  private CompletableFuture<Map<String, Integer>> find(SearchRequest search) {
    return reader
        .search(search.withDateLayouts(scorer.model().dateLayouts()))
        .thenApply(
            hits -> {
              Map<String, Integer> found = new LinkedHashMap<>();
              for (SearchHit hit : hits) {
                found.put(
                    hit.entity().id(),
                    search.hasName() && hit.score() == SearchName.EXACT ? SearchName.EXACT : 0);
              }
              return found;
            });
  }

  /** An entity whose name has no score yet gets that of its usual name. */
  private List<Match> rank(
      List<EntityScore> fits, Map<String, Integer> named, ToIntFunction<String> nameScore) {
    List<EntityScore> kept =
        fits.stream()
            .filter(fit -> scorer.isFavoured(fit) || named.containsKey(fit.entity().id()))
            .toList();
    MatchProbability probability = new MatchProbability(kept, scorer.model().tuning());
    List<Match> matches = new ArrayList<>();
    for (EntityScore fit : kept) {
      int known = named.getOrDefault(fit.entity().id(), 0);
      double confidence = Odds.confidence(probability.of(fit));
      matches.add(
          new Match(
              fit, confidence, known > 0 ? known : nameScore.applyAsInt(fit.entity().name())));
    }
    matches.sort(Match.BEST_FIRST);
    return matches;
  }
}
