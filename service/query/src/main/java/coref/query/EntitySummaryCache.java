package coref.query;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import coref.dataflow.codec.ByteWriter;
import coref.inference.confidence.EntityCuts;
import coref.inference.entities.StoredEntity;
import coref.model.Model;
import coref.model.Summary;
import coref.query.index.EntityPreview;
import coref.query.shard.EntitySummaryQuery;
import coref.query.shard.ShardClient;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Fetches and unpacks entities' summaries, for one gateway, in bounded memory. A summary grows with
 * its entity's distinct values. So the long ones are fetched and used one at a time, and the last
 * few are kept: a very large entity costs its size once an epoch, and after that a question costs
 * only its own mention. One of over {@link #MAX_BYTES} is never fetched, and the summary of a
 * sample of the entity's mentions stands in for it. Nothing is kept for over a minute, since it may
 * have been erased. Thread-safe.
 */
public final class EntitySummaryCache {
  /** Packed. A summary takes several times as much once it is unpacked. */
  public static final int MAX_BYTES = 8 << 20;

  private static final int LONG_BYTES = 128 << 10;
  private static final int LONG_ROW_BYTES = 32 << 10;
  private static final int SAMPLED_MENTIONS = 100;
  private static final int TIMEOUT_SECONDS = 10;

  /**
   * An entity and its summary, which is shared: lock it, and leave it as it was.
   *
   * @param sampled whether the summary is of only some of the entity's mentions
   */
  record CachedSummary(EntityPreview entity, Summary summary, int bytes, boolean sampled) {}

  private record Key(long epoch, long entity) {}

  private record CachedCuts(byte[] row, Model model, EntityCuts cuts) {}

  private final Executor executor;
  private final int maxBytes;
  private final Executor expiry;

  // Not Caffeine: it prefers what was asked often, and so keeps a large entity's summary of a past
  // epoch and refuses this epoch's. Also, space must be freed before a summary is unpacked, not
  // after.
  private final Map<Key, CachedSummary> cached =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private CompletableFuture<?> fetching = completedFuture(null);
  private volatile CachedCuts lastCuts;
  private boolean isExpiring;

  /** The executor does all the work that needs the model. */
  public EntitySummaryCache(Executor executor) {
    this(executor, MAX_BYTES, CompletableFuture.delayedExecutor(1, MINUTES));
  }

  EntitySummaryCache(Executor executor, int maxBytes, Executor expiry) {
    this.expiry = expiry;
    this.executor = executor;
    this.maxBytes = maxBytes;
  }

  Executor executor() {
    return executor;
  }

  /** Those of the last long row are kept, since they take tens of milliseconds to find. */
  EntityCuts cuts(long entity, byte[] row, Model model) {
    CachedCuts last = lastCuts;
    if (last != null && last.model.equals(model) && Arrays.equals(last.row, row)) {
      return last.cuts;
    }
    EntityCuts cuts = new EntityCuts(new StoredEntity(entity, row, model, 0), model);
    if (row.length > LONG_ROW_BYTES) {
      lastCuts = new CachedCuts(row, model, cuts);
      expireSoon();
    }
    return cuts;
  }

  /** What {@code use} makes of each entity that is not retired. It must not keep the summary. */
  <T> CompletableFuture<List<T>> map(
      List<Long> entities,
      ShardClient client,
      Model model,
      Function<CachedSummary, Optional<T>> use) {
    return CompletableFutures.all(
            entities.stream().map(entity -> map(entity, client, model, use)).toList())
        .thenApply(results -> results.stream().flatMap(Optional::stream).toList());
  }

  private <T> CompletableFuture<Optional<T>> map(
      long entity, ShardClient client, Model model, Function<CachedSummary, Optional<T>> use) {
    Key key = new Key(client.epoch(), entity);
    CachedSummary sum = cached(key);
    if (sum != null) {
      return completedFuture(sum).thenApplyAsync(use, executor);
    }
    return client
        .query(new EntitySummaryQuery(entity, Math.min(LONG_BYTES, maxBytes)))
        .thenComposeAsync(
            found ->
                found.isPresent() && found.get().head().length == 0
                    ? serialized(() -> getOrFetch(key, client, model).thenApplyAsync(use, executor))
                    : completedFuture(found.map(answer -> unpack(answer, model)).flatMap(use)),
            executor);
  }

  private synchronized <T> CompletableFuture<T> serialized(Supplier<CompletableFuture<T>> work) {
    CompletableFuture<T> ours = fetching.thenCompose(before -> work.get());
    fetching = ours.handle((result, failure) -> null);
    return ours;
  }

  private CompletableFuture<CachedSummary> getOrFetch(Key key, ShardClient client, Model model) {
    CachedSummary sum = cached(key);
    if (sum != null) {
      return completedFuture(sum);
    }
    return client
        .query(new EntitySummaryQuery(key.entity, maxBytes))
        .orTimeout(TIMEOUT_SECONDS, SECONDS)
        .thenApply(Optional::orElseThrow)
        .thenComposeAsync(
            answer -> {
              if (answer.head().length == 0) {
                return sample(key.entity, client, model);
              }
              evict(answer.head().length);
              return completedFuture(unpack(answer, model));
            },
            executor)
        .thenApply(fetched -> put(key, fetched));
  }

  private CompletableFuture<CachedSummary> sample(long entity, ShardClient client, Model model) {
    return new EntityPageReader(client, SAMPLED_MENTIONS, null)
        .read(entity)
        .orTimeout(TIMEOUT_SECONDS, SECONDS)
        .thenApply(Optional::orElseThrow)
        .thenApplyAsync(
            page -> {
              Summary summary = model.empty();
              page.mentions().items().forEach(mention -> summary.add(model.summarize(mention)));
              ByteWriter packed = new ByteWriter();
              summary.writeTo(packed);
              return new CachedSummary(page.entity(), summary, packed.size(), true);
            },
            executor);
  }

  private synchronized CachedSummary cached(Key key) {
    return cached.get(key);
  }

  private synchronized CachedSummary put(Key key, CachedSummary sum) {
    evict(sum.bytes);
    cached.put(key, sum);
    expireSoon();
    return sum;
  }

  private synchronized void expireSoon() {
    if (!isExpiring) {
      isExpiring = true;
      expiry.execute(this::clear);
    }
  }

  private synchronized void clear() {
    isExpiring = false;
    cached.clear();
    lastCuts = null;
  }

  synchronized boolean isEmpty() {
    return cached.isEmpty() && lastCuts == null;
  }

  /** All that are kept may together be as long as the longest one. */
  private synchronized void evict(int needed) {
    long bytes = needed + cached.values().stream().mapToLong(CachedSummary::bytes).sum();
    for (Iterator<CachedSummary> oldest = cached.values().iterator();
        oldest.hasNext() && bytes > maxBytes; ) {
      bytes -= oldest.next().bytes;
      oldest.remove();
    }
  }

  private static CachedSummary unpack(EntitySummaryQuery.Answer answer, Model model) {
    Summary summary = new StoredEntity(0, answer.head(), model, 0).summary();
    return new CachedSummary(answer.entity(), summary, answer.head().length, false);
  }
}
