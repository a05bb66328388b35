package coref.query.names;

import static coref.inference.schema.IndexTables.FUZZY_NAMES;
import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.RowReader;
import coref.dataflow.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

final class RecordedScanTest {
  private static final class Rows implements RowReader {
    final TreeSet<Long> keys = new TreeSet<>();
    int scans;

    @Override
    public byte[] get(Table table, long key) {
      return keys.contains(key) ? new byte[] {(byte) key} : null;
    }

    @Override
    public void scan(Table table, long first, long last, Visitor visitor) {
      scans++;
      for (long key : keys.subSet(first, true, last, true)) {
        if (!visitor.visit(key, get(table, key))) {
          return;
        }
      }
    }
  }

  private static List<String> scan(RowReader rows, long first, long last, int most) {
    List<String> seen = new ArrayList<>();
    rows.scan(
        FUZZY_NAMES, first, last, (key, row) -> seen.add(key + "=" + row[0]) && seen.size() < most);
    return seen;
  }

  @Test
  void anySeriesOfScansSeesWhatTheShardWouldShow() {
    for (int seed = 0; seed < 5000; seed++) {
      Random random = new Random(seed);
      long base = seed % 2 == 0 ? 0 : Long.MAX_VALUE - 15;
      Rows shard = new Rows();
      random.ints(random.nextInt(16), 0, 16).forEach(key -> shard.keys.add(base + key));
      int start = random.nextInt(4);
      RowReader recorded = new RecordedScan(shard, base + start);
      for (int step = 0; step < 8; step++) {
        int first = random.nextBoolean() ? start : random.nextInt(16);
        long last = base + random.nextInt(first, 16);
        int most = 1 + random.nextInt(8);
        assertThat(scan(recorded, base + first, last, most))
            .as("seed %d", seed)
            .isEqualTo(scan(shard, base + first, last, most));
      }
    }
  }

  @Test
  void rangesWithinTheFirstScanAskTheShardNothing() {
    Rows shard = new Rows();
    shard.keys.addAll(List.of(11L, 14L, 19L, 30L));
    RowReader recorded = new RecordedScan(shard, 10);

    assertThat(scan(recorded, 10, 20, 100)).hasSize(3);
    assertThat(scan(recorded, 12, 20, 100)).containsExactly("14=14", "19=19");
    assertThat(scan(recorded, 10, 20, 1)).containsExactly("11=11");
    assertThat(shard.scans).isOne();
  }
}
