package coref.store.watchlists;

import static org.assertj.core.api.Assertions.assertThat;

import coref.store.watchlists.OwnedWatchlists.StoredList;
import it.unimi.dsi.fastutil.longs.LongList;
import org.junit.jupiter.api.Test;

class WatchlistTableTest {
  private static StoredList listOf(long... ids) {
    return new StoredList(LongList.of(ids), 7, /* restored= */ false);
  }

  @Test
  void aWithdrawnRestoreTakesOnlyItsOwnListsAway() {
    WatchlistTable backup = new WatchlistTable(new byte[0]);
    backup.put("ana", OwnedWatchlists.NONE.with("a", listOf(1)).with("b", listOf(2, 0)));
    WatchlistTable table = new WatchlistTable(new byte[0]);
    table.put("ana", OwnedWatchlists.NONE.with("a", listOf(Long.MAX_VALUE)));

    table.restoreFrom(backup);
    OwnedWatchlists restored = WatchlistTable.ownedBy("ana", table.toBytes());
    table.restoreFrom(new WatchlistTable(new byte[0]));

    assertThat(restored.version()).isGreaterThan(backup.get("ana").version());
    assertThat(restored.lists().get("b").entities().toLongArray()).containsExactly(2, 0);
    assertThat(table.get("ana").lists()).hasSize(1).containsEntry("a", listOf(Long.MAX_VALUE));
  }
}
