package coref.store.answers;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.model.Mention;
import coref.store.answers.NamesLike.Match;
import coref.store.answers.Namesakes.Namesake;
import coref.store.answers.Namesakes.Stretch;
import coref.store.answers.SnapshotReader.Hit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * One search. It lists the entities with the very name, which takes one shard. Only if those do not
 * fill the page does it ask the lexicon for similar names, and list their entities too. Then it
 * asks for the profiles of the best: two steps for a common name, four for a rare one.
 *
 * <p>Narrowed by attributes, it checks the candidates' profiles as it goes, and reads on in each
 * list until the page is full or the list ends. So it misses no entity however common the name.
 */
final class Search {
  /** How many entities of one name are checked for the attributes at a time. */
  private static final int CHECKED_AT_ONCE = 64;

  /** How many similar names are searched for the attributes. */
  private static final int NARROWED_NAMES = 128;

  private static final Comparator<Hit> BEST_FIRST =
      Comparator.comparingInt((Hit hit) -> -hit.score())
          .thenComparingLong(hit -> -hit.entity().size())
          .thenComparing(hit -> hit.entity().id());

  /** The entities of a name that matches so well, from a position on. */
  private record Source(long name, int score, long from) {}

  /** An entity with a matching name. {@code profile} is null until it has been fetched. */
  private static final class Candidate {
    static final Comparator<Candidate> BEST_FIRST =
        Comparator.comparingInt((Candidate candidate) -> -candidate.score)
            .thenComparingInt(candidate -> -candidate.namesake.tier())
            .thenComparingLong(candidate -> candidate.namesake.entity());

    final Namesake namesake;
    int score;
    Entity profile;

    Candidate(Namesake namesake) {
      this.namesake = namesake;
    }
  }

  private final Asker asker;
  private final SearchName name;
  private final Set<Mention.Type> types;
  private final long[] terms;
  private final boolean narrowed;
  private final int limit;

  // One step runs at a time, and each future orders its step before the next.
  private final Map<Namesake, Candidate> candidates = new HashMap<>();

  Search(Asker asker, Query query) {
    this.asker = asker;
    this.name = SearchName.of(Contribution.shorten(query.name()));
    this.types =
        query.type() == null ? EnumSet.allOf(Mention.Type.class) : EnumSet.of(query.type());
    this.terms = Terms.of(query.attrs());
    this.narrowed = terms.length > 0;
    this.limit = query.limit();
  }

  CompletableFuture<List<Hit>> run() {
    List<Source> same = new ArrayList<>();
    types.forEach(type -> same.add(new Source(name.key(type), SearchName.EXACT, Namesakes.START)));
    return drain(same)
        .thenCompose(
            done ->
                isFull(SearchName.EXACT)
                    ? completedFuture(null)
                    : similar().thenCompose(this::drain))
        .thenCompose(done -> describe(best()))
        .thenApply(
            done ->
                best()
                    .map(found -> new Hit(found.profile, found.score))
                    .sorted(BEST_FIRST)
                    .toList());
  }

  private CompletableFuture<List<Source>> similar() {
    int most = narrowed ? NARROWED_NAMES : limit;
    List<NamesLike> questions = new ArrayList<>();
    Lexicon.placesLike(name)
        .forEach(place -> questions.add(new NamesLike(place, name, types, most)));
    return asker
        .askAll(questions)
        .thenApply(
            found ->
                found.stream()
                    .flatMap(List::stream)
                    .sorted(Match.BEST_FIRST)
                    .map(match -> new Source(match.key(), match.score(), Namesakes.START))
                    .distinct()
                    .limit(most)
                    .toList());
  }

  /** Reads from the sources for as long as one of them could still better the page. */
  private CompletableFuture<Void> drain(List<Source> sources) {
    List<Source> open = sources.stream().filter(source -> !isFull(source.score)).toList();
    if (open.isEmpty()) {
      return completedFuture(null);
    }
    int most = narrowed ? Math.max(limit, CHECKED_AT_ONCE) : limit;
    return asker
        .askAll(
            open.stream()
                .map(source -> new EntitiesNamed(source.name, source.from, terms, most))
                .toList())
        .thenCompose(
            stretches -> {
              List<Source> rest = take(open, stretches);
              return describe(narrowed ? candidates.values().stream() : Stream.empty())
                  .thenCompose(done -> drain(rest));
            });
  }

  /** Notes each entity under its best name, and returns the sources that have more. */
  private List<Source> take(List<Source> sources, List<Stretch> stretches) {
    List<Source> rest = new ArrayList<>();
    for (int i = 0; i < sources.size(); i++) {
      Source source = sources.get(i);
      for (Namesake namesake : stretches.get(i).namesakes()) {
        Candidate candidate = candidates.computeIfAbsent(namesake, Candidate::new);
        candidate.score = Math.max(candidate.score, source.score);
      }
      if (stretches.get(i).next() != Namesakes.END) {
        rest.add(new Source(source.name, source.score, stretches.get(i).next()));
      }
    }
    return rest;
  }

  private boolean isFull(int score) {
    return candidates.size() >= limit
        && candidates.values().stream().filter(candidate -> candidate.score >= score).count()
            >= limit;
  }

  private Stream<Candidate> best() {
    return candidates.values().stream().sorted(Candidate.BEST_FIRST).limit(limit);
  }

  /** Fetches the profiles that are missing, and drops the entities that lack the attributes. */
  private CompletableFuture<Void> describe(Stream<Candidate> wanted) {
    List<Candidate> asked = wanted.filter(candidate -> candidate.profile == null).toList();
    return asker
        .askAll(
            asked.stream()
                .map(candidate -> new ProfileOf(candidate.namesake.entity(), terms))
                .toList())
        .thenAccept(
            profiles -> {
              for (int i = 0; i < asked.size(); i++) {
                asked.get(i).profile = profiles.get(i).orElse(null);
                if (profiles.get(i).isEmpty()) {
                  candidates.remove(asked.get(i).namesake);
                }
              }
            });
  }
}
