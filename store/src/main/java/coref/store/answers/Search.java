package coref.store.answers;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.inference.rows.Ids;
import coref.model.Mention;
import coref.store.answers.NamesLike.Match;
import coref.store.answers.NamesakeList.Stretch;
import coref.store.answers.SnapshotReader.Hit;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * One search. The shard of each of its words says which names are like it and who has them, and
 * adds the {@link CardCopies} that it has. Most searches end there; otherwise the homes of the best
 * entities give the cards that are missing.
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

  private final Asker asker;
  private final SearchName name;
  private final Set<Mention.Type> types;
  private final long[] terms;
  private final boolean narrowed;
  private final int limit;

  // One step runs at a time, and each future orders its step before the next.
  private final Candidates candidates = new Candidates();
  private final Map<Long, Card> cards = new HashMap<>();

  Search(Asker asker, NameQuery query) {
    this.asker = asker;
    this.name = SearchName.of(Contribution.shorten(query.name()));
    this.types =
        query.type() == null ? EnumSet.allOf(Mention.Type.class) : EnumSet.of(query.type());
    this.terms = Terms.required(query.attrs());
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
        .thenCompose(done -> fetchCards(candidates.best(limit)))
        .thenApply(
            done -> candidates.best(limit).stream().map(this::hit).sorted(BEST_FIRST).toList());
  }

  private Hit hit(long entity) {
    return new Hit(cards.get(entity).describe(entity), candidates.scoreOf(entity));
  }

  private CompletableFuture<Void> begin(List<NamesLike.Answer> answers) {
    List<Match> matches = new ArrayList<>();
    for (NamesLike.Answer answer : answers) {
      matches.addAll(answer.matches());
      cards.putAll(answer.cards());
    }
    matches.sort(Match.BEST_FIRST);
    LongSet names = new LongOpenHashSet();
    List<Source> sources = new ArrayList<>();
    for (Match match : matches) {
      if (names.size() < NamesLike.MOST_NAMES && names.add(match.key())) {
        if (match.list() != Ids.NONE) {
          sources.add(new Source(match.list(), match.score(), NamesakeList.START));
        }
        if (match.list() == Ids.NONE || !narrowed) {
          candidates.note(match.largest(), match.score());
        }
      }
    }
    return narrowed ? read(sources) : drain(sources);
  }

  /** Reads from the sources for as long as one of them could still better the page. */
  private CompletableFuture<Void> drain(List<Source> sources) {
    List<Source> open =
        sources.stream().filter(source -> candidates.countFrom(source.score) < limit).toList();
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
              return fetchCards(candidates.best(narrowed ? Integer.MAX_VALUE : 0))
                  .thenCompose(done -> drain(rest));
            });
  }

  /** Returns the sources that have more. */
  private List<Source> take(List<Source> sources, List<Stretch> stretches) {
    List<Source> rest = new ArrayList<>();
    for (int i = 0; i < sources.size(); i++) {
      Source source = sources.get(i);
      candidates.note(stretches.get(i).namesakes(), source.score);
      if (stretches.get(i).next() != NamesakeList.END) {
        rest.add(new Source(source.list, source.score, stretches.get(i).next()));
      }
    }
    return rest;
  }

  /** Fetches those that are missing, and drops the entities that lack the attributes. */
  private CompletableFuture<Void> fetchCards(List<Long> entities) {
    List<Long> missing = entities.stream().filter(entity -> !cards.containsKey(entity)).toList();
    return asker
        .askAll(missing.stream().map(entity -> new CardOf(entity, terms)).toList())
        .thenAccept(
            found -> {
              for (int i = 0; i < missing.size(); i++) {
                long entity = missing.get(i);
                found
                    .get(i)
                    .ifPresentOrElse(
                        card -> cards.put(entity, card), () -> candidates.drop(entity));
              }
            });
  }
}
