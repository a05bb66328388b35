package coref.inference.schema;

import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.IdHistory.Role;
import coref.inference.schema.IdHistory.Share;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

final class IdHistoryRowTest {
  private static final long ID = 5L << 40;

  /** It had 2 mentions in epoch 6, and gained 1 in epoch 7 and 3 in epoch 9. */
  private static IdHistory grown() {
    IdHistory history = new IdHistory(ID).orUnchanged(2, 6);
    history.addSnapshot(7, 3, 1);
    history.add(new Share(ID, 1, IdHistory.OPEN, Role.FIRST), 1);
    history.addSnapshot(9, 6, 3);
    history.add(new Share(ID, 2, IdHistory.OPEN, Role.FIRST), 3);
    return history;
  }

  private static void assertReadsAs(byte[] row, IdHistory expected) {
    IdHistory read = IdHistory.fromRow(ID, row);
    assertThat(read.views()).isEqualTo(expected.views());
    assertThat(read.shares()).isEqualTo(expected.shares());
    assertThat(read.aliases()).isEqualTo(expected.aliases());
  }

  @Test
  void anEntityThatHasOnlyGrownStoresNoShares() {
    assertThat(grown().toRow()).hasSize(13);
    assertReadsAs(grown().toRow(), grown());
  }

  @Test
  void theSameHistoryIsReadWithItsSharesWrittenOut() {
    ByteWriter row = new ByteWriter().key(FormerIds.MARKER).varint(0).varint(3);
    row.signed(6).signed(2).signed(1).signed(1).signed(2).signed(3).varint(3);
    int[] counts = {2, 1, 3};
    for (int view = 0; view < counts.length; view++) {
      row.varint(view).varint(0).varint(0).varint(counts[view]);
    }
    assertReadsAs(row.varint(0).toBytes(), grown());
  }

  @Test
  void anyOtherHistoryKeepsAllThatItHas() {
    Share last = new Share(ID, 2, IdHistory.OPEN, Role.FIRST);
    List<Consumer<IdHistory>> changes =
        List.of(
            it -> it.setAlias(7L << 40, 2),
            it -> it.add(last, -1),
            it -> it.add(last, -3),
            it -> it.add(last.in(7L << 40), it.shares().remove(last)),
            it -> it.add(new Share(ID, 2, 3, Role.FIRST), it.shares().remove(last)),
            it -> it.add(new Share(ID, 2, last.end(), Role.REPEATED), it.shares().remove(last)));
    for (Consumer<IdHistory> change : changes) {
      IdHistory history = grown();
      change.accept(history);
      assertReadsAs(history.toRow(), history);
    }
  }
}
