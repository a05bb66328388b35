package coref.query.screening;

import coref.model.Model;
import coref.model.mentions.Mention;
import coref.query.SimilarNames;
import coref.query.index.NameIndexKey;
import coref.query.index.NamePostingList;
import coref.query.names.EnglishSpellings;
import coref.query.names.NameSpelling;
import coref.query.names.SearchName;
import coref.query.names.WeightedName;
import coref.query.shard.ShardClient;
import coref.query.shard.SimilarNamesQuery;
import coref.query.shard.SimilarNamesQuery.NameMatch;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One of a row's names. Its score for another is a search's or, if that is higher, the share of
 * their weight that they have in common.
 */
final class SoughtName {
  private static final int NEAREST_PER_ANCHOR = 12;

  /** The name index knows no sources, and any of the names under an anchor may be of theirs. */
  private static final int NEAREST_PER_ANCHOR_IN_SOURCES = 256;

  /** A spelling that follows by rule is nearly as telling as the very name. */
  private static final int GUESS_COST = 2;

  private final String text;
  private final Mention.Type type;
  private final Model model;
  private final List<WeightedName> readings;
  private final List<SearchName> guesses;

  SoughtName(String text, Mention.Type type, Model model) {
    this.text = text;
    this.type = type;
    this.model = model;
    this.readings =
        SearchName.readings(new NameSpelling(type, NameSpelling.shorten(text))).stream()
            .map(this::weighted)
            .toList();
    this.guesses = EnglishSpellings.of(readings.get(0).name(), NameSpelling.shorten(text), type);
  }

  String text() {
    return text;
  }

  private WeightedName weighted(SearchName name) {
    return new WeightedName(name, word -> model.wordIdf(type, word));
  }

  /** A search's questions, and those for the aliases that no search finds. */
  List<SimilarNamesQuery> questions(ShardClient client, boolean inSources) {
    int nearest = inSources ? NEAREST_PER_ANCHOR_IN_SOURCES : NEAREST_PER_ANCHOR;
    List<SimilarNamesQuery> questions =
        SimilarNames.questions(client, text, Set.of(type), inSources, nearest);
    Set<NameIndexKey> asked = new HashSet<>();
    questions.forEach(question -> asked.add(question.indexKey()));
    for (WeightedName reading : readings) {
      for (NameIndexKey anchor : AliasAnchors.of(reading, type, client.sharding())) {
        if (asked.add(anchor)) {
          questions.add(new SimilarNamesQuery(anchor, reading.name(), Set.of(type), 0, nearest, 0));
        }
      }
    }
    return questions;
  }

  /** The lists of this very name. */
  List<NameMatch> lists() {
    return readings.stream()
        .map(it -> new NameMatch(NamePostingList.keyOf(it.name(), type), SearchName.EXACT))
        .distinct()
        .toList();
  }

  /** This name, all that a search finds, and the nearest from a score on. The best come first. */
  List<NameMatch> rank(SimilarNames found, int leastScore) {
    Map<Long, Integer> scores = new HashMap<>();
    for (SearchName name : found.nearest()) {
      scores.computeIfAbsent(NamePostingList.keyOf(name, type), list -> weigh(weighted(name)));
    }
    scores.values().removeIf(score -> score < leastScore);
    found.matches().forEach(match -> scores.merge(match.list(), match.score(), Math::max));
    lists().forEach(own -> scores.put(own.list(), own.score()));
    return scores.entrySet().stream()
        .map(name -> new NameMatch(name.getKey(), name.getValue()))
        .sorted(NameMatch.BEST_FIRST)
        .toList();
  }

  int score(SearchName other) {
    int best = weigh(weighted(other));
    for (WeightedName reading : readings) {
      best = Math.max(best, reading.name().score(other, type));
    }
    for (SearchName guess : guesses) {
      if (guess.majorWords().size() > 1) {
        best = Math.max(best, weighted(guess).similarity(weighted(other)) - GUESS_COST);
      }
      if (other.words().containsAll(guess.majorWords())) {
        best = Math.max(best, guess.score(other, type) - GUESS_COST);
      }
    }
    return best;
  }

  private int weigh(WeightedName other) {
    return readings.stream().mapToInt(other::similarity).max().orElse(0);
  }
}
