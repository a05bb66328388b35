package coref.cluster.storage;

import coref.cluster.bookkeeper.LedgerInventory;
import coref.cluster.bookkeeper.naming.BookieZones;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import org.apache.bookkeeper.net.BookieId;

/**
 * Counts the under-replicated ledgers. That reads every ledger's metadata, which takes a large
 * cluster seconds, and operators' pages keep asking. So while the same bookies are up, a count is
 * cached for a few times as long as it took.
 */
final class UnderReplicatedCount {
  private static final int CACHE_TIME_FACTOR = 5;
  private static final Duration MAX_CACHE_TIME = Duration.ofSeconds(20);

  private Set<BookieId> countedFor;
  private BookieZones zonesThen;
  private LedgerInventory.Counts count;
  private long staleAtNanos;

  synchronized LedgerInventory.Counts count(
      LedgerInventory census, Set<BookieId> up, BookieZones zones) throws IOException {
    long start = System.nanoTime();
    if (!up.equals(countedFor) || !zones.equals(zonesThen) || start - staleAtNanos >= 0) {
      count = census.count(up, zones);
      countedFor = Set.copyOf(up);
      zonesThen = zones;
      long end = System.nanoTime();
      staleAtNanos = end + Math.min(CACHE_TIME_FACTOR * (end - start), MAX_CACHE_TIME.toNanos());
    }
    return count;
  }
}
