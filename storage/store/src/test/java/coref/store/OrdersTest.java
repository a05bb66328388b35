package coref.store;

import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.stages.decisions.DecisionEvent;
import coref.model.Decision;
import coref.store.AccessStore.AuditRecord;
import coref.store.local.LocalStorage;
import coref.store.log.LogEntry;
import coref.store.snapshot.Provenance;
import coref.store.snapshot.RecentOrders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OrdersTest {
  private static final long SALT = 7;

  @TempDir Path folder;

  private static LogEntry event(long ticket) {
    return LogEntry.of(
        new DecisionEvent(
            new Decision(Decision.Kind.SAME, "a", "b" + ticket),
            true,
            new DecisionEvent.Attribution(ticket, 0, "", "")));
  }

  private static List<Long> ticketsOf(Orders orders) {
    return orders.decisions().stream().map(it -> it.attribution().ticket()).distinct().toList();
  }

  /** The salvage has copied the second decision, and the third has raced it. */
  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 1, 2, 4, 5})
  void aSalvagesCopiesAddToTheEarlierOrdersWhicheverRecordIsLost(int lost) throws IOException {
    List<byte[]> records =
        List.of(
            recordOf(event(1)),
            recordOf(event(2)),
            Orders.startOfSalvage(SALT),
            recordOf(event(3)),
            Orders.recordsOf(Orders.partsOf(List.of(event(2))), SALT).get(0),
            recordOf(event(4)));
    try (LocalStorage files = LocalStorage.open(folder, 1)) {
      for (int i = 0; i < records.size(); i++) {
        files
            .access()
            .appendAudit(i == lost ? AuditRecord.inPlaceOfLost(i).bytes() : records.get(i));
      }
      Provenance salvaged = Provenance.NEW.after(new Provenance.SalvageInfo(2, 0, 0, 0, 0, SALT));

      List<Long> tickets = ticketsOf(Orders.read(files.access(), salvaged));

      assertThat(tickets).contains(2L, 3L);
      assertThat(tickets.contains(1L)).isEqualTo(lost != 0);
    }
  }

  @Test
  void aManifestKeepsTheNewestWithinItsRoomAlsoThroughASalvage() {
    List<LogEntry> many = LongStream.range(1, 10_000).mapToObj(i -> event(20_000 - i)).toList();

    RecentOrders recent = RecentOrders.NONE.plus(many).plus(List.of(event(1), event(2)));

    assertThat(recent.packed().length()).isLessThan(2 * RecentOrders.MAX_BYTES);
    assertThat(recent.entries())
        .extracting(LogEntry::bytes)
        .endsWith(event(19_999).bytes(), event(1).bytes(), event(2).bytes());
    assertThat(recent.replacedBy(List.of(event(2), event(3))).entries())
        .extracting(LogEntry::bytes)
        .containsExactly(event(3).bytes(), event(2).bytes());
  }

  private static byte[] recordOf(LogEntry entry) {
    return Orders.recordsOf(Orders.partsOf(List.of(entry)), Orders.OWN).get(0);
  }
}
