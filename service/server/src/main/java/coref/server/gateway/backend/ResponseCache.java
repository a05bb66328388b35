package coref.server.gateway.backend;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import coref.server.gateway.http.ApiResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The recent replies from the newest epoch, by their URL. A snapshot never changes, and each
 * request learns its epoch before it looks here, so a cached reply is exactly the one that would be
 * made again. The most expensive queries, for a common name or a large entity, are also the most
 * frequent. Thread-safe.
 */
public final class ResponseCache {
  /** About what an entry takes beside its URL and its body. */
  private static final int ENTRY_BYTES = 200;

  /** No reply may take more than this part of the room. */
  private static final int MAX_ENTRY_DIVISOR = 32;

  private final long maxBytes;
  private final Runnable onHit;
  private final Cache<String, ApiResponse> replies;
  private long epoch;

  public ResponseCache(long maxBytes, Runnable onHit) {
    this.maxBytes = maxBytes;
    this.onHit = onHit;
    this.replies =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            // Or else an erased mention would stay in the memory of a gateway that nobody asks.
            .expireAfterAccess(Duration.ofMinutes(1))
            .scheduler(Scheduler.systemScheduler())
            .maximumWeight(maxBytes)
            .weigher(ResponseCache::sizeOf)
            .build();
  }

  /** The reply that the URL has in that epoch. A failure is not remembered. */
  public CompletableFuture<ApiResponse> getOrCompute(
      long epoch, String url, Supplier<CompletableFuture<ApiResponse>> maker) {
    ApiResponse known = get(epoch, url);
    if (known == null) {
      return maker.get().thenApply(made -> put(epoch, url, made));
    }
    onHit.run();
    return completedFuture(known);
  }

  private synchronized ApiResponse get(long wanted, String url) {
    if (wanted > epoch) {
      epoch = wanted;
      replies.invalidateAll();
    }
    return wanted == epoch ? replies.getIfPresent(url) : null;
  }

  private synchronized ApiResponse put(long madeFrom, String url, ApiResponse reply) {
    if (madeFrom == epoch && sizeOf(url, reply) <= maxBytes / MAX_ENTRY_DIVISOR) {
      replies.put(url, reply);
    }
    return reply;
  }

  private static int sizeOf(String url, ApiResponse reply) {
    return ENTRY_BYTES + url.length() + reply.body().length;
  }
}
