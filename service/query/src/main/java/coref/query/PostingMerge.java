package coref.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.query.SearchCursor.Rank;
import coref.query.postings.ListPlace;
import coref.query.postings.Posting;
import coref.query.postings.PostingTables;
import coref.query.postings.SizeIndex;
import coref.query.postings.TermFilter;
import coref.query.shard.NameBearersQuery;
import coref.query.shard.PostingsQuery;
import coref.query.shard.ShardClient;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Merges posting lists into one sequence of entities, in the order of their {@link Rank}. Each
 * entity comes once, at its best rank, and only if it has all the terms. That order does not depend
 * on how much is read at a time, so a search can go on from any rank.
 *
 * <p>One step runs at a time, and each future orders its step before the next.
 */
final class PostingMerge {
  /** The most that one step takes from a list, and the most profiles that it checks. */
  private static final int MAX_STEP = 2 * SizeIndex.MAX_UNINDEXED;

  /** A step costs a round trip, so it reads this many lists even if fewer might do. */
  private static final int MIN_LISTS_READ = 8;

  /** A page ends after so many entities that lack a term, except on the list of the very name. */
  private static final int MAX_REJECTIONS = 2048;

  /** A list, and how well its name matches. */
  record Source(long list, int score) {}

  record Match(Posting posting, Source source, Rank rank) {
    long entity() {
      return posting.member();
    }
  }

  private final ShardClient client;
  private final PostingTables tables;
  private final TermFilter terms;
  private final Rank resumedAfter;

  /** Whether entities of one score come by their sizes, or else by their matching mentions. */
  private final boolean bySize;

  private final EntityPreviews previews;

  private final List<List<Source>> batches = new ArrayList<>();

  /** The lists of the present batch that have more, and how far each has been read. */
  private final Map<Source, ListPlace> open = new LinkedHashMap<>();

  private final Queue<Match> waiting = new PriorityQueue<>(Comparator.comparing(Match::rank));
  private final LongSet seen = new LongOpenHashSet();
  private final List<Match> found = new ArrayList<>();
  private final Map<Source, Long> sizes = new LinkedHashMap<>();
  private int batch;
  private int rejections;
  private int leastUnboundedScore = Integer.MAX_VALUE;
  private Rank passed;

  PostingMerge(
      ShardClient client,
      PostingTables tables,
      TermFilter terms,
      EntityPreviews previews,
      boolean bySize,
      Rank resumedAfter) {
    this.client = client;
    this.tables = tables;
    this.terms = terms;
    this.previews = previews;
    this.bySize = bySize;
    this.resumedAfter = resumedAfter;
    this.batch = (resumedAfter == null ? 0 : resumedAfter.batch()) - 1;
  }

  /** Lists that are read together, after those that were added before. None may score higher. */
  void addBatch(List<Source> sources) {
    batches.add(sources);
  }

  /** The entities of lists with at least this score do not count towards the rejections. */
  void checkAllFrom(int score) {
    leastUnboundedScore = score;
  }

  List<Match> found() {
    return found;
  }

  /** The rank of the last entity that was taken or passed over. */
  Rank passed() {
    return passed;
  }

  /** Of the lists that have been read from. */
  Map<Source, Long> sizes() {
    return sizes;
  }

  boolean isExhausted() {
    return waiting.isEmpty() && open.isEmpty() && batch + 1 >= batches.size();
  }

  /** Goes on until so many are found, or the lists end, or too many entities were rejected. */
  CompletableFuture<Void> find(int wanted) {
    if (found.size() >= wanted || isExhausted() || rejections >= MAX_REJECTIONS) {
      return completedFuture(null);
    }
    if (waiting.isEmpty() && open.isEmpty()) {
      openNextBatch();
    }
    // Steps grow with the entities that were passed over.
    int step = Math.min(MAX_STEP, wanted - found.size() + 3 * (seen.size() - found.size()));
    List<Match> next = takeNext(step);
    return (next.isEmpty() ? readMore(step) : withoutEarlier(next).thenCompose(this::check))
        .thenCompose(done -> find(wanted));
  }

  private void openNextBatch() {
    batch++;
    boolean resumes = resumedAfter != null && resumedAfter.batch() == batch;
    for (Source source : batches.get(batch)) {
      if (!resumes || source.score < resumedAfter.score()) {
        open.put(source, ListPlace.START);
      } else if (source.score == resumedAfter.score()) {
        open.put(source, resumedAfter.place());
      }
    }
  }

  /** Takes those that no unread posting can come before. */
  private List<Match> takeNext(int most) {
    Rank bound =
        open.entrySet().stream()
            .map(list -> new Rank(batch, list.getKey().score, list.getValue()))
            .min(Comparator.naturalOrder())
            .orElse(new Rank(batch, 0, ListPlace.END));
    List<Match> next = new ArrayList<>();
    while (next.size() < most && !waiting.isEmpty() && waiting.peek().rank.compareTo(bound) <= 0) {
      Match match = waiting.remove();
      passed = match.rank;
      if (seen.add(match.entity())) {
        next.add(match);
      }
    }
    return next;
  }

  private CompletableFuture<Void> readMore(int step) {
    Set<Source> drained = bestDrained(step);
    int most = terms.isEmpty() ? step : MAX_STEP;
    return client
        .queryAll(
            drained.stream()
                .map(it -> new PostingsQuery(tables, it.list, open.get(it), terms, most, bySize))
                .toList())
        .thenCompose(answers -> bySize ? previews.withSizes(answers) : completedFuture(answers))
        .thenAccept(
            answers -> {
              Iterator<PostingsQuery.Answer> answer = answers.iterator();
              drained.forEach(source -> take(source, answer.next()));
            });
  }

  /**
   * The lists of which nothing waits. Each is likely to give an entity, so those of a lower score
   * than the first so many are left for a later step.
   */
  private Set<Source> bestDrained(int wanted) {
    Set<Source> drained = new LinkedHashSet<>(open.keySet());
    waiting.forEach(match -> drained.remove(match.source));
    int least =
        drained.stream()
            .map(Source::score)
            .sorted(Comparator.reverseOrder())
            .skip(Math.max(wanted, MIN_LISTS_READ) - 1)
            .findFirst()
            .orElse(0);
    drained.removeIf(source -> source.score < least);
    return drained;
  }

  private void take(Source source, PostingsQuery.Answer answer) {
    sizes.put(source, answer.size());
    for (Posting posting : answer.range().postings()) {
      if (open.get(source).precedes(posting)) {
        waiting.add(new Match(posting, source, new Rank(batch, source.score, posting.place())));
      }
    }
    open.put(source, answer.range().reached());
    open.remove(source, ListPlace.END);
  }

  /** Drops the entities that an earlier page had under another of their names. */
  private CompletableFuture<List<Match>> withoutEarlier(List<Match> matches) {
    if (resumedAfter == null || tables != PostingTables.NAMES) {
      return completedFuture(matches);
    }
    // An entity has the same place on all lists, so only those of a higher score can have had it.
    int least = Math.max(resumedAfter.score(), matches.get(matches.size() - 1).source.score + 1);
    List<Source> earlier =
        batches.stream().flatMap(List::stream).filter(it -> it.score >= least).toList();
    long[] entities = matches.stream().mapToLong(Match::entity).toArray();
    return client
        .queryAll(earlier.stream().map(it -> new NameBearersQuery(it.list, entities)).toList())
        .thenApply(
            bearers -> {
              Map<Long, Integer> best = new HashMap<>();
              for (int i = 0; i < earlier.size(); i++) {
                for (long entity : bearers.get(i)) {
                  best.merge(entity, earlier.get(i).score, Math::max);
                }
              }
              return matches.stream()
                  .filter(match -> best.getOrDefault(match.entity(), 0) <= match.source.score)
                  .toList();
            });
  }

  private CompletableFuture<Void> check(List<Match> matches) {
    if (terms.isEmpty()) {
      found.addAll(matches);
      return completedFuture(null);
    }
    return previews
        .of(matches.stream().map(Match::entity).toList())
        .thenAccept(
            described -> {
              for (int i = 0; i < matches.size(); i++) {
                if (described.get(i) != null) {
                  found.add(matches.get(i));
                } else if ((tables != PostingTables.NAMES || batch > 0)
                    && matches.get(i).source.score < leastUnboundedScore) {
                  rejections++;
                }
              }
            });
  }
}
