package coref.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class TableSetTest {
  @Test
  void theTablesOfEarlierReleasesAreStoredAsOneMaskOfBits() {
    assertThat(TableSet.ofIds(IntStream.of(0, 20, 62)).writeTo(new ByteWriter()).toBytes())
        .isEqualTo(new ByteWriter().fixed64(1L | 1L << 20 | 1L << 62).toBytes());
  }

  @Test
  void everyPairOfTablesIsReadBack() {
    for (int id = 0; id < Table.MAX_TABLES; id++) {
      for (int other = 0; other <= id; other++) {
        TableSet set = TableSet.NONE.with(id).with(other);
        ByteReader in = new ByteReader(set.writeTo(new ByteWriter()).toBytes());
        assertThat(TableSet.read(in)).isEqualTo(set);
        assertThat(in.hasMore()).isFalse();
      }
    }
  }

  @Test
  void aSetThatNeverEndsIsRefused() {
    byte[] ones = new byte[100];
    Arrays.fill(ones, (byte) -1);
    assertThatThrownBy(() -> TableSet.read(new ByteReader(ones)))
        .hasMessageContaining("256 tables");
  }
}
