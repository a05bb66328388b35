package coref.store.answers;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.inference.rows.Ids;
import coref.model.Mention;
import coref.store.answers.NamesLike.Match;
import coref.store.answers.NamesakeList.Stretch;
import coref.store.answers.SnapshotReader.Hit;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * One search, in two steps. The shard of each of its words says which names are like it and who has
 * them. Then the homes of the best entities give their cards; namesakes mostly share a home.
 *
 * <p>A long page, or one that is narrowed by attributes, may need more entities of a common name
 * than the name index lists. Then it reads on in that name's {@link NamesakeList}, and checks the
 * candidates' profiles as it goes, until the page is full or the list ends. So it misses no entity
 * however common the name.
 */
final class Search {
  private static final Comparator<Hit> BEST_FIRST =
      Comparator.comparingInt((Hit hit) -> -hit.score())
          .thenComparingLong(hit -> -hit.entity().size())
          .thenComparing(hit -> hit.entity().id());

  /** The long list of a name that matches so well, from a position on. */
  private record Source(long list, int score, long from) {}

  /** An entity with a matching name. {@code card} is null until it has been fetched. */
  private static final class Candidate {
    static final Comparator<Candidate> BEST_FIRST =
        Comparator.comparingInt((Candidate candidate) -> -candidate.score)
            .thenComparing(candidate -> candidate.namesake, Namesake.LARGEST_FIRST);

    final Namesake namesake;
    int score;
    Entity card;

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
  private final Long2ObjectMap<Candidate> candidates = new Long2ObjectLinkedOpenHashMap<>();

  Search(Asker asker, NameQuery query) {
    this.asker = asker;
    this.name = SearchName.of(Contribution.shorten(query.name()));
    this.types =
        query.type() == null ? EnumSet.allOf(Mention.Type.class) : EnumSet.of(query.type());
    this.terms = Terms.of(query.attrs());
    this.narrowed = terms.length > 0;
    this.limit = query.limit();
  }

  CompletableFuture<List<Hit>> run() {
    List<NamesLike> questions = new ArrayList<>();
    Anchor.like(name, asker.sharding())
        .forEach(anchor -> questions.add(new NamesLike(anchor, name, types, limit, narrowed)));
    return asker
        .askAll(questions)
        .thenCompose(this::begin)
        .thenCompose(done -> describe(best()))
        .thenApply(
            done ->
                best().stream()
                    .map(found -> new Hit(found.card, found.score))
                    .sorted(BEST_FIRST)
                    .toList());
  }

  private CompletableFuture<Void> begin(List<List<Match>> answers) {
    List<Match> matches = new ArrayList<>();
    answers.forEach(matches::addAll);
    matches.sort(Match.BEST_FIRST);
    LongSet names = new LongOpenHashSet();
    List<Source> sources = new ArrayList<>();
    for (Match match : matches) {
      if (names.size() < NamesLike.MOST_NAMES && names.add(match.key())) {
        if (match.list() != Ids.NONE) {
          sources.add(new Source(match.list(), match.score(), NamesakeList.START));
        }
        if (match.list() == Ids.NONE || !narrowed) {
          note(match.largest(), match.score());
        }
      }
    }
    return narrowed ? read(sources) : drain(sources);
  }

  /** Reads from the sources for as long as one of them could still better the page. */
  private CompletableFuture<Void> drain(List<Source> sources) {
    List<Source> open = sources.stream().filter(source -> !isFull(source.score)).toList();
    return open.isEmpty() ? completedFuture(null) : read(open);
  }

  private CompletableFuture<Void> read(List<Source> sources) {
    // The first entities of a list have no digests, and few of them pass the check.
    int most = narrowed ? limit + 2 * NameEntry.LISTED : limit;
    return asker
        .askAll(
            sources.stream()
                .map(source -> new EntitiesNamed(source.list, source.from, terms, most))
                .toList())
        .thenCompose(
            stretches -> {
              List<Source> rest = take(sources, stretches);
              return describe(narrowed ? List.copyOf(candidates.values()) : List.of())
                  .thenCompose(done -> drain(rest));
            });
  }

  /** Returns the sources that have more. */
  private List<Source> take(List<Source> sources, List<Stretch> stretches) {
    List<Source> rest = new ArrayList<>();
    for (int i = 0; i < sources.size(); i++) {
      Source source = sources.get(i);
      note(stretches.get(i).namesakes(), source.score);
      if (stretches.get(i).next() != NamesakeList.END) {
        rest.add(new Source(source.list, source.score, stretches.get(i).next()));
      }
    }
    return rest;
  }

  /** An entity counts under its best name. */
  private void note(List<Namesake> namesakes, int score) {
    for (Namesake namesake : namesakes) {
      Candidate candidate =
          candidates.computeIfAbsent(namesake.entity(), (long absent) -> new Candidate(namesake));
      candidate.score = Math.max(candidate.score, score);
    }
  }

  private boolean isFull(int score) {
    return candidates.values().stream().filter(candidate -> candidate.score >= score).count()
        >= limit;
  }

  private List<Candidate> best() {
    List<Candidate> sorted = new ArrayList<>(candidates.values());
    sorted.sort(Candidate.BEST_FIRST);
    return sorted.subList(0, Math.min(limit, sorted.size()));
  }

  /** Fetches the cards that are missing, and drops the entities that lack the attributes. */
  private CompletableFuture<Void> describe(List<Candidate> wanted) {
    List<Candidate> asked = wanted.stream().filter(candidate -> candidate.card == null).toList();
    return asker
        .askAll(
            asked.stream()
                .map(candidate -> new CardOf(candidate.namesake.entity(), terms))
                .toList())
        .thenAccept(
            cards -> {
              for (int i = 0; i < asked.size(); i++) {
                asked.get(i).card = cards.get(i).orElse(null);
                if (cards.get(i).isEmpty()) {
                  candidates.remove(asked.get(i).namesake.entity());
                }
              }
            });
  }
}
