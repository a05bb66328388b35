package coref.cluster.storage;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import coref.cluster.bookkeeper.LedgerClient;
import coref.cluster.bookkeeper.LedgerInventory.Counts;
import coref.cluster.bookkeeper.naming.BookieZones;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.bookkeeper.net.BookieId;

/**
 * Counts the under-replicated ledgers. That reads every ledger's metadata, which takes a large
 * cluster a minute, and operators' pages keep asking. So one count runs at a time, in the
 * background, and is cached for a few times as long as it took while the same bookies are up.
 */
final class UnderReplicatedCount {
  private static final int CACHE_TIME_FACTOR = 5;
  private static final Duration MAX_CACHE_TIME = Duration.ofMinutes(1);
  private static final Duration WAIT = Duration.ofSeconds(2);

  /** Reads all ledgers. */
  interface Census {
    Counts count(Set<BookieId> up, BookieZones zones) throws IOException;
  }

  private record Result(
      Set<BookieId> up, BookieZones zones, Counts counts, long endNanos, long cacheNanos) {
    boolean holdsFor(Set<BookieId> nowUp, BookieZones nowZones, int cacheTimes) {
      return up.equals(nowUp)
          && zones.equals(nowZones)
          && System.nanoTime() - endNanos < cacheTimes * cacheNanos;
    }
  }

  private volatile Result last;
  private CompletableFuture<Result> running = CompletableFuture.completedFuture(null);

  /**
   * Waits for a short while only. Without a recent count for these bookies, at least one ledger is
   * said to be short of a copy: nobody may take the next node down on a guess.
   */
  Counts count(Census census, Set<BookieId> up, BookieZones zones) throws IOException {
    long deadline = System.nanoTime() + WAIT.toNanos();
    Result known = last;
    if (known != null && known.holdsFor(up, zones, 1)) {
      return known.counts;
    }
    while (System.nanoTime() - deadline < 0) {
      CompletableFuture<Result> count = begin(census, Set.copyOf(up), zones).copy();
      Result result =
          LedgerClient.await(
              count.completeOnTimeout(null, deadline - System.nanoTime(), NANOSECONDS));
      if (result != null && result.up.equals(up) && result.zones.equals(zones)) {
        return result.counts;
      }
    }
    known = last;
    if (known == null) {
      return new Counts(1, 0);
    }
    return known.holdsFor(up, zones, 3)
        ? known.counts
        : new Counts(Math.max(1, known.counts.underReplicated()), known.counts.poorlySpread());
  }

  private synchronized CompletableFuture<Result> begin(
      Census census, Set<BookieId> up, BookieZones zones) {
    if (running.isDone()) {
      CompletableFuture<Result> count = new CompletableFuture<>();
      Thread thread = new Thread(() -> run(census, up, zones, count), "census");
      thread.setDaemon(true);
      thread.start();
      running = count;
    }
    return running;
  }

  private void run(
      Census census, Set<BookieId> up, BookieZones zones, CompletableFuture<Result> count) {
    try {
      long start = System.nanoTime();
      Counts counts = census.count(up, zones);
      long end = System.nanoTime();
      long took = end - start;
      long cache = Math.max(took, Math.min(CACHE_TIME_FACTOR * took, MAX_CACHE_TIME.toNanos()));
      last = new Result(up, zones, counts, end, cache);
      count.complete(last);
    } catch (IOException | RuntimeException e) {
      count.completeExceptionally(e);
    }
  }
}
