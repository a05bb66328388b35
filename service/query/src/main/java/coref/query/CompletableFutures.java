package coref.query;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

public final class CompletableFutures {
  private CompletableFutures() {}

  /** All their results, in their order. */
  public static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new))
        .thenApply(done -> futures.stream().map(CompletableFuture::join).toList());
  }

  /** The results for all items, in their order. A batch begins when the one before it has ended. */
  public static <T, R> CompletableFuture<List<R>> inBatches(
      List<T> items, int size, Function<List<T>, CompletableFuture<List<R>>> work) {
    List<R> results = new ArrayList<>();
    CompletableFuture<?> done = CompletableFuture.completedFuture(null);
    for (int from = 0; from < items.size(); from += size) {
      List<T> batch = items.subList(from, Math.min(items.size(), from + size));
      done = done.thenCompose(before -> work.apply(batch)).thenAccept(results::addAll);
    }
    return done.thenApply(last -> results);
  }
}
