package coref.query;

import java.util.List;
import java.util.concurrent.CompletableFuture;

public final class CompletableFutures {
  private CompletableFutures() {}

  /** All their results, in their order. */
  public static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new))
        .thenApply(done -> futures.stream().map(CompletableFuture::join).toList());
  }
}
