package coref.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.model.mentions.Mention;
import coref.query.PostingMerge.Match;
import coref.query.PostingMerge.Source;
import coref.query.SearchCursor.Rank;
import coref.query.SnapshotReader.SearchHit;
import coref.query.index.AttributeTerms;
import coref.query.index.EntityPreview;
import coref.query.index.NamePostingList;
import coref.query.index.ValueIndex;
import coref.query.names.SearchName;
import coref.query.names.TypeBit;
import coref.query.postings.ListPlace;
import coref.query.postings.PostingTables;
import coref.query.postings.TermFilter;
import coref.query.shard.EntityPreviewQuery;
import coref.query.shard.PostingsQuery;
import coref.query.shard.ShardClient;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/**
 * One search. The shard of the name, or without one of the rarest value, lists its entities, and
 * their homes describe them: two steps. Only if a name finds nobody, or similar names were asked
 * for and the page has room, is the {@link coref.query.index.FuzzyNameIndex} asked for more names,
 * whose lists are then read in the same way.
 */
final class EntitySearch {
  /** Bounds the shards that one step asks. */
  private static final int LIST_BATCH_SIZE = 32;

  /** Where the lists' sizes do not give the total, it is counted up to here. */
  private static final int MAX_COUNTED = 5000;

  /** The same where each entity's profile has to be checked. */
  private static final int MAX_CHECKED = 300;

  /**
   * Similar names are counted only if the lists that the page has not read lie on so few shards.
   */
  private static final int MAX_COUNTED_SHARDS = 16;

  private record Total(long entities, boolean exact) {}

  private final ShardClient client;
  private final SearchRequest query;
  private final SearchCursor cursor;

  /** Null for the first page. */
  private final Rank after;

  private final boolean bySize;

  /** The name as each type reads it, which is nearly always the same. */
  private final Map<List<String>, Set<Mention.Type>> readings;

  private final EntityPreviews previews;

  /** Whether a list may have entities that lack a term. */
  private final boolean filtered;

  private final PostingMerge merge;

  /** Null until they have been sought. */
  private List<Source> similarNames;

  private boolean someWentUnseen;

  private EntitySearch(
      ShardClient client, SearchRequest query, SearchCursor cursor, boolean bySize) {
    this.client = client;
    this.query = query;
    this.cursor = cursor;
    this.after = cursor == null ? null : cursor.after();
    this.bySize = bySize;
    this.readings = query.hasName() ? SimilarNames.readings(query.name(), query.types()) : Map.of();
    TermFilter terms = query.filter();
    this.filtered = query.hasName() ? !terms.isEmpty() : !listsOnlyHolders(terms);
    this.previews = new EntityPreviews(client, terms);
    this.merge =
        new PostingMerge(
            client,
            query.hasName() ? PostingTables.NAMES : PostingTables.VALUES,
            filtered ? terms : TermFilter.NONE,
            previews,
            bySize,
            after);
  }

  /** The list of a phone number has those of other areas too, and that of characters homophones. */
  private boolean listsOnlyHolders(TermFilter terms) {
    return terms.conditions().size() == 1
        && Arrays.equals(
            Arrays.stream(terms.conditions().get(0).terms())
                .map(AttributeTerms::listedUnder)
                .distinct()
                .toArray(),
            AttributeTerms.searchable(query.attrs()).get(0));
  }

  /** The entities with the most matching mentions, as candidates to be scored. */
  static CompletableFuture<List<SearchHit>> candidates(ShardClient client, SearchRequest query) {
    return new EntitySearch(client, query, null, /* bySize= */ false).hits();
  }

  /** A page by score, and then by size. {@code cursor} is null for the first. */
  static CompletableFuture<SearchPage> results(
      ShardClient client, SearchRequest query, SearchCursor cursor) {
    return new EntitySearch(client, query, cursor, /* bySize= */ true).page();
  }

  private CompletableFuture<List<SearchHit>> hits() {
    return start(query.limit())
        .thenCompose(done -> describe((match, preview) -> hit(match, preview.entity())))
        .thenApply(hits -> hits.stream().sorted(SearchHit.BEST_FIRST).toList());
  }

  private CompletableFuture<SearchPage> page() {
    return start(query.limit() + 1)
        .thenCompose(done -> count())
        .thenCompose(
            total ->
                describe(this::result)
                    .thenApply(
                        results ->
                            new SearchPage(results, total.entities, total.exact, next(total))));
  }

  private CompletableFuture<SearchPage.Result> result(
      Match match, EntityPreviewQuery.Answer preview) {
    return hit(match, preview.entity())
        .thenCompose(
            hit -> new MatchExplainer(client, query).explain(hit, match.source().list(), preview));
  }

  /** Null after the last page. */
  private SearchCursor next(Total total) {
    boolean foundMore = merge.found().size() > query.limit();
    if (!foundMore && isComplete()) {
      return null;
    }
    Rank last = foundMore ? merge.found().get(query.limit() - 1).rank() : merge.passed();
    return new SearchCursor(client.epoch(), query.fingerprint(), last, total.entities, total.exact);
  }

  private CompletableFuture<Void> start(int wanted) {
    return (query.hasName() ? completedFuture(listsOfName()) : listsOfRarestValue())
        .thenCompose(
            lists -> {
              merge.addBatch(
                  lists.stream().map(list -> new Source(list, SearchName.EXACT)).toList());
              return find(wanted);
            });
  }

  private List<Long> listsOfName() {
    List<Long> lists = new ArrayList<>();
    readings.forEach(
        (words, types) ->
            types.forEach(type -> lists.add(NamePostingList.keyOf(new SearchName(words), type))));
    return lists;
  }

  private CompletableFuture<List<Long>> listsOfRarestValue() {
    List<List<Long>> values =
        AttributeTerms.searchable(query.attrs()).stream().map(this::listsOf).toList();
    if (values.size() == 1) {
      return completedFuture(values.get(0));
    }
    return CompletableFutures.all(values.stream().map(this::holders).toList())
        .thenApply(holders -> values.get(holders.indexOf(Collections.min(holders))));
  }

  private List<Long> listsOf(long[] terms) {
    return Arrays.stream(terms)
        .boxed()
        .flatMap(term -> ValueIndex.listsOf(term, query.types(), client.sharding()).stream())
        .toList();
  }

  private CompletableFuture<Long> holders(List<Long> lists) {
    return client
        .queryAll(
            lists.stream()
                .map(list -> new PostingsQuery(PostingTables.VALUES, list, ListPlace.START, 1))
                .toList())
        .thenApply(answers -> answers.stream().mapToLong(PostingsQuery.Answer::size).sum());
  }

  private CompletableFuture<Void> find(int wanted) {
    return merge
        .find(wanted)
        .thenCompose(
            done ->
                merge.found().size() < wanted && merge.isExhausted() && needsSimilarNames()
                    ? addSimilarNames().thenCompose(added -> merge.find(wanted))
                    : completedFuture(null));
  }

  private boolean needsSimilarNames() {
    boolean nobodyHasTheName = after == null ? merge.found().isEmpty() : after.batch() > 0;
    return query.hasName() && similarNames == null && (query.similar() || nobodyHasTheName);
  }

  private boolean isComplete() {
    return merge.isExhausted() && !needsSimilarNames();
  }

  private CompletableFuture<Void> addSimilarNames() {
    boolean inSources = !query.sources().isEmpty();
    return SimilarNames.ask(
            client, SimilarNames.questions(client, query.name(), query.types(), inSources, 0))
        .thenAccept(
            found -> {
              someWentUnseen = !found.complete();
              similarNames =
                  found.matches().stream()
                      .filter(match -> match.score() < SearchName.EXACT)
                      .map(match -> new Source(match.list(), match.score()))
                      .toList();
              addBatches();
            });
  }

  /** Any list of a score may have its largest entity, so a page reads those together. */
  private void addBatches() {
    int from = 0;
    for (int to = 1; to <= similarNames.size(); to++) {
      if (to == similarNames.size()
          || (to - from >= LIST_BATCH_SIZE
              && (!bySize || similarNames.get(to).score() < similarNames.get(to - 1).score()))) {
        merge.addBatch(similarNames.subList(from, to));
        from = to;
      }
    }
  }

  private CompletableFuture<Total> count() {
    if (cursor != null) {
      return completedFuture(new Total(cursor.total(), cursor.totalIsExact()));
    }
    if (!isComplete() && !filtered && similarNames == null) {
      // The readings of one name have the same entities, or nearly.
      boolean oneReading = !query.hasName() || merge.sizes().size() == query.types().size();
      if (oneReading && (!needsSimilarNames() || leastTotal() > MAX_CHECKED)) {
        return completedFuture(new Total(leastTotal(), !needsSimilarNames()));
      }
    }
    int most = filtered ? MAX_CHECKED : MAX_COUNTED;
    return (similarNames == null ? merge.find(most) : CompletableFuture.<Void>completedFuture(null))
        .thenCompose(done -> find(merge.found().size() + 1))
        .thenCompose(done -> isCheapToCount() ? merge.find(most) : completedFuture(null))
        .thenApply(done -> new Total(leastTotal(), isComplete() && !someWentUnseen));
  }

  private boolean isCheapToCount() {
    return similarNames != null
        && leastTotal() < MAX_COUNTED
        && similarNames.stream()
                .filter(it -> !merge.sizes().containsKey(it))
                .map(it -> client.sharding().shardOf(it.list()))
                .distinct()
                .count()
            <= MAX_COUNTED_SHARDS;
  }

  /** A value's lists share no entity, and neither do names of different types. */
  private long leastTotal() {
    Map<Object, Long> longest = new HashMap<>();
    merge
        .sizes()
        .forEach(
            (source, size) ->
                longest.merge(
                    query.hasName() ? TypeBit.in(source.list()) : source, size, Math::max));
    long listed = longest.values().stream().mapToLong(size -> size).sum();
    return Math.max(merge.found().size(), filtered ? 0 : listed);
  }

  private <T> CompletableFuture<List<T>> describe(
      BiFunction<Match, EntityPreviewQuery.Answer, CompletableFuture<T>> result) {
    List<Match> page = merge.found().stream().limit(query.limit()).toList();
    return previews
        .of(page.stream().map(Match::entity).toList())
        .thenCompose(
            described ->
                CompletableFutures.all(
                    IntStream.range(0, page.size())
                        .mapToObj(i -> result.apply(page.get(i), described.get(i)))
                        .toList()));
  }

  private CompletableFuture<SearchHit> hit(Match match, EntityPreview entity) {
    return EntityPageReader.completed(entity, client)
        .thenApply(named -> new SearchHit(named, match.source().score()));
  }
}
