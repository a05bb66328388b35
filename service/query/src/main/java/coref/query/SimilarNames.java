package coref.query;

import coref.model.mentions.Mention;
import coref.model.text.Romanization;
import coref.query.index.NameAnchors;
import coref.query.index.NameIndexKey;
import coref.query.names.EnglishSpellings;
import coref.query.names.NameSpelling;
import coref.query.names.SearchName;
import coref.query.shard.ShardClient;
import coref.query.shard.SimilarNamesQuery;
import coref.query.shard.SimilarNamesQuery.NameMatch;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The one way from a name to the stored names that are like it, for searches, screenings and
 * reconciliation. It is one question to the shard of each of its {@link NameAnchors}.
 *
 * @param matches all that have a search's score, the best first
 * @param nearest as many under each anchor as were asked for, however unlike they are
 * @param complete false if a name is so common that some of its variants went unseen
 */
public record SimilarNames(List<NameMatch> matches, List<SearchName> nearest, boolean complete) {
  /** The name as each type reads it, which is nearly always the same. */
  static Map<List<String>, Set<Mention.Type>> readings(String name, Set<Mention.Type> types) {
    Map<List<String>, Set<Mention.Type>> readings = new LinkedHashMap<>();
    for (Mention.Type type : types) {
      for (SearchName reading :
          SearchName.readings(new NameSpelling(type, NameSpelling.shorten(name)))) {
        readings
            .computeIfAbsent(reading.words(), key -> EnumSet.noneOf(Mention.Type.class))
            .add(type);
      }
    }
    return readings;
  }

  /**
   * The questions for {@link #ask}.
   *
   * @param inSources whether most of the names will be passed over, so that more are needed
   * @param nearest how many of the nearest names each is to bring too
   */
  public static List<SimilarNamesQuery> questions(
      ShardClient client, String text, Set<Mention.Type> types, boolean inSources, int nearest) {
    List<SimilarNamesQuery> questions = new ArrayList<>();
    int most = inSources ? SimilarNamesQuery.MAX_NAMES_IN_SOURCES : SimilarNamesQuery.MAX_NAMES;
    readings(text, types)
        .forEach(
            (words, own) -> {
              SearchName name = new SearchName(words);
              Set<NameIndexKey> anchors = new LinkedHashSet<>();
              for (SearchName spelling : spellings(name, text, own.iterator().next())) {
                anchors.addAll(NameAnchors.toSearch(spelling, client.sharding()));
              }
              for (NameIndexKey anchor : anchors) {
                int near = NameAnchors.shareOfNearest(anchor, name, nearest);
                if (near > 0 || NameAnchors.mayHaveSimilar(anchor, name)) {
                  questions.add(new SimilarNamesQuery(anchor, name, own, most, near, 0));
                }
              }
              for (SearchName guess :
                  EnglishSpellings.of(name, NameSpelling.shorten(text), own.iterator().next())) {
                for (NameIndexKey anchor :
                    guess.majorWords().size() > 1
                        ? NameAnchors.soundsToSearch(guess)
                        : NameIndexKey.allParts(guess.majorWords().get(0), client.sharding())) {
                  questions.add(
                      new SimilarNamesQuery(anchor, guess, own, most, 0, SearchName.SOUND_COST));
                }
              }
            });
    return questions;
  }

  /** Müller may be filed under "mueller", and Mueller under "muller". */
  private static List<SearchName> spellings(SearchName name, String text, Mention.Type type) {
    List<SearchName> spellings = new ArrayList<>(List.of(name));
    List<String> plain = name.words().stream().map(Romanization::withoutUmlauts).toList();
    if (!plain.equals(name.words())) {
      spellings.add(new SearchName(plain));
    }
    if (!text.chars().allMatch(c -> c < 0x80)) {
      spellings.add(
          SearchName.of(Romanization.withUmlautsSpelled(NameSpelling.shorten(text)), type));
    }
    return spellings;
  }

  public static CompletableFuture<SimilarNames> ask(
      ShardClient client, List<SimilarNamesQuery> questions) {
    int most = questions.stream().mapToInt(SimilarNamesQuery::most).max().orElse(0);
    return client
        .queryAll(questions)
        .thenApply(
            answers -> {
              Set<Long> seen = new HashSet<>(); // A name may score differently under two anchors.
              List<NameMatch> matches =
                  answers.stream()
                      .flatMap(answer -> answer.matches().stream())
                      .sorted(NameMatch.BEST_FIRST)
                      .filter(match -> seen.add(match.list()))
                      .toList();
              return new SimilarNames(
                  matches.subList(0, Math.min(matches.size(), most)),
                  answers.stream().flatMap(answer -> answer.nearest().stream()).toList(),
                  matches.size() <= most
                      && answers.stream().allMatch(SimilarNamesQuery.Answer::complete));
            });
  }
}
