package coref.query.suggestions;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.inference.schema.EntityIds;
import coref.query.shard.ConfidenceQueries.EntitiesBySizeQuery;
import coref.query.shard.ShardClient;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Lists a snapshot's entities, a stretch at a time. It sweeps all ids once for each class of sizes.
 *
 * @param leastSizes the smallest size of each class, descending to 1
 */
record EntityScan(ShardClient client, List<Long> leastSizes) {
  /** A stretch ends once it has passed over so many entities. */
  private static final int MAX_ROWS = 50_000;

  /** One shard's answer takes a few milliseconds at most. */
  private static final int MAX_ROWS_PER_QUERY = 4096;

  /** What asking a shard counts as, so that a stretch asks a bounded number of them. */
  private static final int MIN_ROWS_PER_QUERY = 100;

  record Position(int sweep, long key) {}

  /** {@code next} is null after the last. */
  record Stretch(List<Long> entities, Position next) {}

  /** Up to so many entities. The same arguments give the same stretch. */
  CompletableFuture<Stretch> read(Position from, int limit) {
    return read(from, limit, MAX_ROWS, new ArrayList<>());
  }

  private CompletableFuture<Stretch> read(Position at, int limit, int rows, List<Long> found) {
    if (at == null || found.size() == limit || rows <= 0) {
      return completedFuture(new Stretch(found, at));
    }
    long most = at.sweep == 0 ? Long.MAX_VALUE : leastSizes.get(at.sweep - 1) - 1;
    return client
        .query(
            new EntitiesBySizeQuery(
                at.key,
                leastSizes.get(at.sweep),
                most,
                limit - found.size(),
                Math.min(rows, MAX_ROWS_PER_QUERY)))
        .thenCompose(
            answer -> {
              Arrays.stream(answer.entities()).forEach(found::add);
              int left = rows - Math.max(MIN_ROWS_PER_QUERY, answer.rows());
              return read(after(at, answer.next()), limit, left, found);
            });
  }

  private Position after(Position at, long nextOnShard) {
    if (nextOnShard != EntityIds.NONE) {
      return new Position(at.sweep, nextOnShard);
    }
    long end = client.sharding().lastKey(client.sharding().shardOf(at.key));
    if (end < Long.MAX_VALUE) {
      return new Position(at.sweep, end + 1);
    }
    return at.sweep + 1 < leastSizes.size() ? new Position(at.sweep + 1, 0) : null;
  }
}
