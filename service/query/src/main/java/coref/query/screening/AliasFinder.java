package coref.query.screening;

import coref.inference.schema.EntityIds;
import coref.model.mentions.Mention;
import coref.query.MentionScorer;
import coref.query.SearchRequest;
import coref.query.SnapshotReader;
import coref.query.index.NamePostingList;
import coref.query.names.NameSpelling;
import coref.query.names.SearchName;
import coref.query.names.WeightedName;
import coref.query.postings.ListPlace;
import coref.query.postings.Posting;
import coref.query.postings.PostingTables;
import coref.query.shard.NearestNamesQuery;
import coref.query.shard.PostingsQuery;
import coref.query.shard.ShardClient;
import coref.query.shard.SimilarNamesQuery.NameMatch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Finds the entities with a name that may be an alias of one name. It asks the shards of its {@link
 * AliasAnchors} for their nearest names, ranks those, and reads the lists of the best.
 *
 * @param sources unless it is empty, it goes down the names until enough entities are of these
 */
record AliasFinder(
    SnapshotReader reader,
    MentionScorer scorer,
    Mention.Type type,
    Set<String> sources,
    Executor executor) {
  private static final int NAMES_PER_ANCHOR = 12;

  /** The name index knows no sources, and any of the names under an anchor may be of theirs. */
  private static final int NAMES_PER_ANCHOR_IN_SOURCES = 1024;

  /** A name that is less alike than this shares a common word at most. */
  private static final int MIN_SCORE = 30;

  private record Candidate(Posting posting, int score) {}

  List<WeightedName> readingsOf(String name) {
    return SearchName.readings(new NameSpelling(type, NameSpelling.shorten(name))).stream()
        .map(this::weighted)
        .toList();
  }

  private WeightedName weighted(SearchName name) {
    return new WeightedName(name, word -> scorer.model().wordIdf(type, word));
  }

  /** How alike a name as it was written is to the best of these readings. */
  int score(List<WeightedName> readings, String other) {
    return readingsOf(other).stream().mapToInt(name -> score(readings, name)).max().orElse(0);
  }

  private static int score(List<WeightedName> readings, WeightedName other) {
    return readings.stream().mapToInt(other::similarity).max().orElse(0);
  }

  /** The ids of the best so many entities, each with the score of its nearest name. */
  CompletableFuture<Map<String, Integer>> find(String name, List<WeightedName> readings, int most) {
    ShardClient shards = reader.shards();
    int perAnchor = sources.isEmpty() ? NAMES_PER_ANCHOR : NAMES_PER_ANCHOR_IN_SOURCES;
    List<NearestNamesQuery> questions = new ArrayList<>();
    for (WeightedName reading : readings) {
      AliasAnchors.of(reading, type, shards.sharding())
          .forEach(
              anchor ->
                  questions.add(new NearestNamesQuery(anchor, reading.name(), type, perAnchor)));
    }
    return shards
        .queryAll(questions)
        .thenApplyAsync(names -> rank(readings, names), executor)
        .thenCompose(
            names ->
                sources.isEmpty()
                    ? entitiesOf(names.subList(0, Math.min(names.size(), 2 * most)), most)
                    : entitiesInSources(name, names, most));
  }

  private CompletableFuture<Map<String, Integer>> entitiesInSources(
      String name, List<NameMatch> names, int most) {
    SearchRequest search = new SearchRequest(name, type, Map.of(), most, /* similar= */ true);
    return reader
        .searchAmong(search.within(sources), names)
        .thenApply(
            hits -> {
              Map<String, Integer> best = new LinkedHashMap<>();
              hits.forEach(hit -> best.put(hit.entity().id(), hit.score()));
              return best;
            });
  }

  private List<NameMatch> rank(List<WeightedName> readings, List<List<SearchName>> found) {
    Map<Long, Integer> scores = new HashMap<>();
    readings.forEach(
        reading -> scores.put(NamePostingList.keyOf(reading.name(), type), SearchName.EXACT));
    found.forEach(
        names ->
            names.forEach(
                name ->
                    scores.computeIfAbsent(
                        NamePostingList.keyOf(name, type),
                        list -> score(readings, weighted(name)))));
    return scores.entrySet().stream()
        .map(name -> new NameMatch(name.getKey(), name.getValue()))
        .filter(name -> name.score() >= MIN_SCORE)
        .sorted(NameMatch.BEST_FIRST)
        .toList();
  }

  private CompletableFuture<Map<String, Integer>> entitiesOf(List<NameMatch> names, int most) {
    return reader
        .shards()
        .queryAll(
            names.stream()
                .map(
                    name ->
                        new PostingsQuery(PostingTables.NAMES, name.list(), ListPlace.START, most))
                .toList())
        .thenApply(
            lists -> {
              List<Candidate> candidates = new ArrayList<>();
              for (int i = 0; i < names.size(); i++) {
                for (Posting posting : lists.get(i).range().postings()) {
                  candidates.add(new Candidate(posting, names.get(i).score()));
                }
              }
              candidates.sort(
                  Comparator.comparingInt((Candidate it) -> -it.score)
                      .thenComparing(Candidate::posting, Posting.MOST_MENTIONS_FIRST));
              Map<String, Integer> best = new LinkedHashMap<>();
              for (int i = 0; i < candidates.size() && best.size() < most; i++) {
                best.putIfAbsent(
                    EntityIds.format(candidates.get(i).posting.member()), candidates.get(i).score);
              }
              return best;
            });
  }
}
