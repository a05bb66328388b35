package coref.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;

import coref.cluster.bookkeeper.LedgerInventory.Counts;
import coref.cluster.bookkeeper.naming.BookieZones;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.bookkeeper.net.BookieId;
import org.junit.jupiter.api.Test;

class UnderReplicatedCountTest {
  private static final BookieZones NO_ZONES = new BookieZones(Map.of());

  @Test
  void aLongCountHoldsNobodyUpAndPromisesNoMarginUntilItEnds() throws Exception {
    UnderReplicatedCount count = new UnderReplicatedCount();
    Set<BookieId> up = Set.of(BookieId.parse("a:1"));
    CompletableFuture<Counts> outcome = new CompletableFuture<>();
    AtomicInteger begun = new AtomicInteger();
    UnderReplicatedCount.Census slow =
        (bookies, zones) -> {
          begun.incrementAndGet();
          return outcome.join();
        };

    assertThat(count.count(slow, up, NO_ZONES).underReplicated()).isPositive();
    outcome.complete(new Counts(0, 0));
    StorageTestCluster.await(
        "the count", () -> count.count(slow, up, NO_ZONES).underReplicated() == 0);
    assertThat(begun).hasValueLessThan(3);
    assertThat(count.count((bookies, zones) -> new Counts(7, 0), Set.of(), NO_ZONES))
        .isNotEqualTo(new Counts(0, 0));
  }
}
