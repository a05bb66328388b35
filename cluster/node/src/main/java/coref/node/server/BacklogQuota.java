package coref.node.server;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Divides the cluster's limit on the backlog among its gateways. Each may always fill an equal
 * share. One that wants more asks the others of its group what they leave unused, so that a feed
 * that knows only one URL still fills whole epochs. Together they never hold much more than twice
 * the limit, and only while a feed moves from one gateway to the others.
 */
final class BacklogQuota {
  /** Asking every gateway would be all-to-all. */
  private static final int GROUP_SIZE = 32;

  private static final Duration CACHE_TIME = Duration.ofMillis(250);

  private final String self;
  private final Function<String, CompletableFuture<Long>> backlogOf;
  private CompletableFuture<Long> spare;
  private long askedAt;

  BacklogQuota(String self, Function<String, CompletableFuture<Long>> backlogOf) {
    this.self = self;
    this.backlogOf = backlogOf;
  }

  /** The gateways are in an order that all of them agree on. */
  CompletableFuture<Long> allowed(List<String> gateways, long bearable, long wanted) {
    long share = bearable / Math.max(gateways.size(), 1);
    if (wanted < share || !gateways.contains(self)) {
      return completedFuture(share);
    }
    int first = gateways.indexOf(self) / GROUP_SIZE * GROUP_SIZE;
    List<String> group = gateways.subList(first, Math.min(first + GROUP_SIZE, gateways.size()));
    return spare(group, share).thenApply(unused -> share + Math.max(unused, 0));
  }

  private synchronized CompletableFuture<Long> spare(List<String> group, long share) {
    if (spare == null || System.nanoTime() - askedAt > CACHE_TIME.toNanos()) {
      askedAt = System.nanoTime();
      spare = completedFuture(0L);
      for (String other : group) {
        if (!other.equals(self)) {
          spare = spare.thenCombine(held(other, share), (sum, held) -> sum + share - held);
        }
      }
    }
    return spare;
  }

  /** One that does not say is taken to need its share. */
  private CompletableFuture<Long> held(String gateway, long share) {
    return backlogOf
        .apply(gateway)
        .exceptionally(failure -> share)
        .completeOnTimeout(share, CACHE_TIME.toMillis(), MILLISECONDS);
  }
}
