package coref.store.answers;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.model.Mention;
import coref.store.answers.NamesLike.Match;
import coref.store.answers.Namesakes.Namesake;
import coref.store.answers.Namesakes.Stretch;
import coref.store.answers.SnapshotReader.Hit;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * One search. It lists the entities with the very name, which takes one shard, and asks for their
 * profiles. Only if those do not fill the page does it ask the lexicon for similar names, and list
 * their entities too. Narrowed by attributes, it reads on in each list until the page is full or
 * the list ends, so it misses no entity however common the name.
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

  private record Candidate(long entity, int score, int tier) {
    static final Comparator<Candidate> BEST_FIRST =
        Comparator.comparingInt(Candidate::score).thenComparingInt(Candidate::tier).reversed();
  }

  private final Asker asker;
  private final Name name;
  private final Set<Mention.Type> types;
  private final long[] terms;
  private final int limit;

  // One step runs at a time, and each future orders its step before the next.
  private final Map<String, Hit> hits = new HashMap<>();
  private final LongSet exact = new LongOpenHashSet();

  Search(Asker asker, Query query) {
    this.asker = asker;
    this.name = Name.of(Contribution.shorten(query.name()));
    this.types =
        query.type() == null ? EnumSet.allOf(Mention.Type.class) : EnumSet.of(query.type());
    this.terms = Terms.of(query.attrs());
    this.limit = query.limit();
  }

  CompletableFuture<List<Hit>> run() {
    List<Source> same = new ArrayList<>();
    types.forEach(type -> same.add(new Source(name.key(type), Name.EXACT, Namesakes.START)));
    return drain(same)
        .thenCompose(
            done ->
                hits.size() < limit ? similar().thenCompose(this::drain) : completedFuture(null))
        .thenApply(done -> hits.values().stream().sorted(BEST_FIRST).limit(limit).toList());
  }

  private CompletableFuture<List<Source>> similar() {
    int most = terms.length == 0 ? limit : NARROWED_NAMES;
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
    int most = terms.length == 0 ? limit : Math.max(limit, CHECKED_AT_ONCE);
    List<Source> open = sources.stream().filter(source -> !isFull(source.score)).toList();
    if (open.isEmpty()) {
      return completedFuture(null);
    }
    return asker
        .askAll(
            open.stream()
                .map(source -> new EntitiesNamed(source.name, source.from, terms, most))
                .toList())
        .thenCompose(
            stretches ->
                describe(candidates(open, stretches))
                    .thenCompose(done -> drain(rest(open, stretches))));
  }

  private boolean isFull(int score) {
    return hits.size() >= limit
        && hits.values().stream().filter(hit -> hit.score() >= score).count() >= limit;
  }

  private static List<Source> rest(List<Source> sources, List<Stretch> stretches) {
    List<Source> rest = new ArrayList<>();
    for (int i = 0; i < sources.size(); i++) {
      long next = stretches.get(i).next();
      if (next != Namesakes.END) {
        rest.add(new Source(sources.get(i).name, sources.get(i).score, next));
      }
    }
    return rest;
  }

  /** Each entity once, under its best name, and no more of them than could reach the page. */
  private List<Candidate> candidates(List<Source> sources, List<Stretch> stretches) {
    List<Candidate> candidates = new ArrayList<>();
    for (int i = 0; i < sources.size(); i++) {
      for (Namesake namesake : stretches.get(i).namesakes()) {
        candidates.add(new Candidate(namesake.entity(), sources.get(i).score, namesake.tier()));
      }
    }
    candidates.sort(Candidate.BEST_FIRST);
    LongSet seen = new LongOpenHashSet(exact);
    candidates.removeIf(candidate -> !seen.add(candidate.entity));
    int room = terms.length == 0 ? Math.max(0, limit - hits.size()) : candidates.size();
    return candidates.subList(0, Math.min(room, candidates.size()));
  }

  private CompletableFuture<Void> describe(List<Candidate> candidates) {
    return asker
        .askAll(
            candidates.stream().map(candidate -> new ProfileOf(candidate.entity, terms)).toList())
        .thenAccept(
            entities -> {
              for (int i = 0; i < candidates.size(); i++) {
                keep(candidates.get(i), entities.get(i));
              }
            });
  }

  private void keep(Candidate candidate, Optional<Entity> found) {
    found.ifPresent(
        entity -> {
          hits.merge(
              entity.id(),
              new Hit(entity, candidate.score),
              (a, b) -> a.score() >= b.score() ? a : b);
          if (candidate.score == Name.EXACT) {
            exact.add(candidate.entity);
          }
        });
  }
}
