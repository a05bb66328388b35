package coref.query.links;

import coref.common.BadInputException;
import coref.query.index.DocumentIndex;
import coref.query.results.ResolvedMention;
import coref.query.shard.ConfidenceQueries.MentionIdQuery;
import coref.query.shard.MentionByIdQuery;
import coref.query.shard.MentionByIdQuery.HighestRevision;
import coref.query.shard.ShardClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Finds the mentions that hold some records of a register. A party's record is a mention, and a
 * relation's lies in the mention of one of its ends.
 */
public record HolderReader(ShardClient shards) {
  public static final int MAX_IDS = 1000;

  private static final int MAX_HOLDERS = 20_000;

  /**
   * @param mentions in the order of their ids
   * @param erased those of the asked ids that are of erased mentions
   * @param withdrawn the highest revisions of those that are of withdrawn ones
   */
  public record Holders(
      List<ResolvedMention> mentions, List<String> erased, Map<String, Long> withdrawn) {}

  /** The mentions that have one of these ids, or state a relation that has one. */
  public CompletableFuture<Holders> read(List<String> ids) {
    return read(ids, holdersOf(ids.stream().map(DocumentIndex::keyOfHoldersOf).toList()));
  }

  /** The same with those that state a relation to one of these mentions. */
  public CompletableFuture<Holders> readRelatedTo(List<String> ids) {
    return read(ids, holdersOf(ids.stream().map(DocumentIndex::keyOfRelationsTo).toList()));
  }

  private CompletableFuture<Holders> read(
      List<String> ids, CompletableFuture<List<String>> stating) {
    var named = shards.queryAll(ids.stream().map(HighestRevision::new).toList());
    return CompletableFuture.allOf(named, stating)
        .thenCompose(done -> read(ids, named.join(), stating.join()));
  }

  private CompletableFuture<List<String>> holdersOf(List<Long> keys) {
    return MentionLists.read(shards, keys, MAX_HOLDERS, MentionLists.UNSLICED)
        .thenCompose(
            lists -> {
              if (!IntStream.range(0, keys.size()).allMatch(lists::isWhole)) {
                throw new BadInputException(
                    "Over %d mentions state relations with these ids; give each relation its own"
                        .formatted(MAX_HOLDERS));
              }
              return shards.queryAll(
                  IntStream.range(0, keys.size())
                      .mapToObj(lists::handles)
                      .flatMapToLong(LongStream::of)
                      .distinct()
                      .mapToObj(MentionIdQuery::new)
                      .toList());
            });
  }

  private CompletableFuture<Holders> read(
      List<String> ids, List<HighestRevision.Answer> named, List<String> stating) {
    Set<String> stored = new TreeSet<>(stating);
    List<String> erased = new ArrayList<>();
    Map<String, Long> withdrawn = new TreeMap<>();
    for (int i = 0; i < ids.size(); i++) {
      if (named.get(i).isErased()) {
        erased.add(ids.get(i));
      } else if (named.get(i).isStoredOrWithdrawn()) {
        stored.add(ids.get(i));
        withdrawn.put(ids.get(i), named.get(i).revision());
      }
    }
    return shards
        .queryAll(stored.stream().map(MentionByIdQuery::new).toList())
        .thenApply(
            found -> {
              List<ResolvedMention> mentions = found.stream().flatMap(Optional::stream).toList();
              mentions.forEach(it -> withdrawn.remove(it.mention().id()));
              return new Holders(mentions, erased, withdrawn);
            });
  }
}
