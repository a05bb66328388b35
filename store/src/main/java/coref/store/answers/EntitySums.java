package coref.store.answers;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import coref.inference.hierarchy.StoredEntity;
import coref.model.Model;
import coref.model.Summary;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Fetches and unpacks entities' summaries, for one gateway. A summary grows with its entity's
 * distinct values, so the long ones are fetched one at a time, and the last few are kept: a giant
 * costs its size once an epoch, and after that a question costs only its own mention. Thread-safe.
 */
public final class EntitySums {
  private static final int LONG_BYTES = 128 << 10;
  private static final long KEPT_BYTES = 16 << 20;
  private static final int PATIENCE_SECONDS = 10;

  /** An entity and its summary, which is shared: lock it, and leave it as it was. */
  record Sum(Entity entity, Summary summary, int bytes) {}

  private record Key(long epoch, long entity) {}

  private final Executor executor;
  private final Map<Key, Sum> kept = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private CompletableFuture<?> fetching = completedFuture(null);

  /** The executor does all the work that needs the model. */
  public EntitySums(Executor executor) {
    this.executor = executor;
  }

  Executor executor() {
    return executor;
  }

  /** Those of the entities that are not retired. */
  CompletableFuture<List<Sum>> of(List<Long> entities, Asker asker, Model model) {
    return Futures.all(entities.stream().map(entity -> of(entity, asker, model)).toList())
        .thenApply(sums -> sums.stream().flatMap(Optional::stream).toList());
  }

  private CompletableFuture<Optional<Sum>> of(long entity, Asker asker, Model model) {
    Key key = new Key(asker.epoch(), entity);
    return keptOr(
        key,
        () ->
            asker
                .ask(new SumOf(entity, LONG_BYTES))
                .thenComposeAsync(
                    found ->
                        found.isPresent() && found.get().head().length == 0
                            ? inTurn(key, asker, model)
                            : completedFuture(found.map(answer -> unpack(answer, model))),
                    executor));
  }

  private synchronized CompletableFuture<Optional<Sum>> inTurn(Key key, Asker asker, Model model) {
    CompletableFuture<Optional<Sum>> ours =
        fetching.thenCompose(before -> keptOr(key, () -> fetchLong(key, asker, model)));
    fetching = ours.handle((sum, failure) -> null);
    return ours;
  }

  private CompletableFuture<Optional<Sum>> fetchLong(Key key, Asker asker, Model model) {
    return asker
        .ask(new SumOf(key.entity, Integer.MAX_VALUE))
        .orTimeout(PATIENCE_SECONDS, SECONDS)
        .thenApplyAsync(found -> found.map(answer -> keep(key, unpack(answer, model))), executor);
  }

  private CompletableFuture<Optional<Sum>> keptOr(
      Key key, Supplier<CompletableFuture<Optional<Sum>>> fetch) {
    Sum sum;
    synchronized (this) {
      sum = kept.get(key);
    }
    return sum == null ? fetch.get() : completedFuture(Optional.of(sum));
  }

  /** The newest is kept however long it is. */
  private synchronized Sum keep(Key key, Sum sum) {
    long bytes = sum.bytes + kept.values().stream().mapToLong(Sum::bytes).sum();
    for (Iterator<Sum> oldest = kept.values().iterator();
        oldest.hasNext() && bytes > KEPT_BYTES; ) {
      bytes -= oldest.next().bytes;
      oldest.remove();
    }
    kept.put(key, sum);
    return sum;
  }

  private static Sum unpack(SumOf.Answer answer, Model model) {
    Summary summary = new StoredEntity(0, answer.head(), model, 0).summary();
    return new Sum(answer.entity(), summary, answer.head().length);
  }
}
