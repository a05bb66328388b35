package coref.cluster.storage;

import coref.cluster.bookkeeper.LedgerInventory;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import org.apache.bookkeeper.net.BookieId;

/**
 * Counts the ledgers that are short of copies. That reads every ledger's metadata, which takes a
 * large cluster seconds, and operators' pages keep asking. So while the same bookies are up, a
 * count stands for a few times as long as it took.
 */
final class UnderReplicatedCount {
  private static final int CACHE_TIME_FACTOR = 5;
  private static final Duration MAX_CACHE_TIME = Duration.ofSeconds(20);

  private Set<BookieId> countedFor;
  private long count;
  private long staleAtNanos;

  synchronized long count(LedgerInventory census, Set<BookieId> up) throws IOException {
    long start = System.nanoTime();
    if (!up.equals(countedFor) || start - staleAtNanos >= 0) {
      count = census.countUnderReplicated(up);
      countedFor = Set.copyOf(up);
      long end = System.nanoTime();
      staleAtNanos = end + Math.min(CACHE_TIME_FACTOR * (end - start), MAX_CACHE_TIME.toNanos());
    }
    return count;
  }
}
