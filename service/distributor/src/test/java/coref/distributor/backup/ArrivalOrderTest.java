package coref.distributor.backup;

import static org.assertj.core.api.Assertions.assertThat;

import coref.store.backup.LogPiece;
import coref.store.log.Cut;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class ArrivalOrderTest {
  private final ArrivalOrder order =
      new ArrivalOrder(
          new TreeMap<>(Map.of(4L, cut(0), 5L, cut(2), 6L, cut(3), 9L, cut(5))),
          LogPiece.between(0, cut(0), cut(5)));

  private static Cut cut(long entries) {
    Cut.StreamPosition end = new Cut.StreamPosition(entries, entries);
    return new Cut(new TreeMap<>(Map.of(1L, end, 2L, end)));
  }

  @Test
  void whatWaitedAtABackupHasTheEpochsThatTookIt() {
    assertThat(order.of(1, 0, 6)).isEqualTo(order.of(2, 1, 9)).isLessThan(ArrivalOrder.endOf(5));
    assertThat(order.of(1, 2, 6)).isEqualTo(order.of(1, 2, 9)).isGreaterThan(ArrivalOrder.endOf(5));
    assertThat(ArrivalOrder.isInexact(order.of(1, 2, 6))).isFalse();
  }

  @Test
  void entriesOfEpochsWithoutCutsKeepTheOrderOfTheLog() {
    assertThat(List.of(order.of(1, 3, 9), order.of(1, 4, 9), order.of(2, 3, 9)))
        .isSorted()
        .doesNotHaveDuplicates()
        .allMatch(ArrivalOrder::isInexact)
        .allMatch(it -> it > ArrivalOrder.endOf(6) && it <= ArrivalOrder.endOf(9));
  }
}
