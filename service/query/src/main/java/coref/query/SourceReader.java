package coref.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.common.BadInputException;
import coref.dataflow.Sharding;
import coref.query.results.HandleRange;
import coref.query.results.LineChunk;
import coref.query.results.PageCursor;
import coref.query.results.ResultPage;
import coref.query.shard.ShardClient;
import coref.query.shard.SourceQueries;
import coref.query.sources.SourceCount;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Reads the sources of one snapshot. */
public record SourceReader(ShardClient client) {
  /** In a cursor. No entity has this id, nor has another listing. */
  private static final long LISTING = -7;

  private static final int SHARDS_AT_ONCE = 32;

  /** Each page is sorted by name. It may have to ask every shard, so it is for people to read. */
  public CompletableFuture<ResultPage<SourceCount>> list(int limit, PageCursor cursor) {
    SnapshotReader.checkLimit(limit, SnapshotReader.MAX_LIMIT);
    if (cursor != null && (cursor.listing() != LISTING || cursor.epoch() != client.epoch())) {
      throw PageCursor.refused();
    }
    return list(cursor == null ? 0 : cursor.position(), limit, new ArrayList<>());
  }

  private CompletableFuture<ResultPage<SourceCount>> list(
      long from, int limit, List<SourceCount> found) {
    Sharding sharding = client.sharding();
    int first = sharding.shardOf(from);
    int end = Math.min(sharding.shards(), first + SHARDS_AT_ONCE);
    List<SourceQueries.Counts> questions = new ArrayList<>();
    for (int shard = first; shard < end; shard++) {
      long start = Math.max(from, sharding.firstKey(shard));
      questions.add(new SourceQueries.Counts(start, sharding.lastKey(shard), limit + 1));
    }
    return client
        .queryAll(questions)
        .thenCompose(
            answers -> {
              answers.forEach(found::addAll);
              return found.size() > limit || end == sharding.shards()
                  ? completedFuture(page(found, limit))
                  : list(sharding.firstKey(end), limit, found);
            });
  }

  private ResultPage<SourceCount> page(List<SourceCount> found, int limit) {
    return new ResultPage<>(
        found.stream().limit(limit).sorted(Comparator.comparing(SourceCount::name)).toList(),
        found.size() > limit
            ? new PageCursor(client.epoch(), LISTING, SourceCount.keyOf(found.get(limit).name()))
            : null);
  }

  /** Fails if one has no mention, since a mistyped filter would find nobody and look exact. */
  public CompletableFuture<Void> requireKnown(Set<String> sources) {
    if (sources.isEmpty()) {
      return completedFuture(null);
    }
    List<String> names = List.copyOf(sources);
    return client
        .queryAll(
            names.stream()
                .map(SourceCount::keyOf)
                .map(key -> new SourceQueries.Counts(key, key, 1))
                .toList())
        .thenAccept(
            counts -> {
              int unknown = counts.indexOf(List.of());
              if (unknown >= 0) {
                throw new BadInputException(
                    "No mention is of the source \"%s\"; `coref source list` and /v1/sources list those that have any"
                        .formatted(names.get(unknown)));
              }
            });
  }

  /** The start of the slice's ids of one source, as the lines that would withdraw them. */
  public CompletableFuture<LineChunk> idsOf(String source, long before, HandleRange slice) {
    long shardEnd = client.sharding().lastKey(client.sharding().shardOf(slice.first()));
    return client.query(new SourceQueries.Ids(slice, shardEnd, source, before));
  }
}
