package coref.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class PackedRowsTest {
  @Test
  void behavesAsAMapThroughRepackingWithRowsOfAnySize() {
    long seed = Long.getLong("seed", new SplittableRandom().nextLong());
    System.out.println("-Dseed=" + seed);
    SplittableRandom random = new SplittableRandom(seed);
    PackedRows rows = new PackedRows();
    TreeMap<Long, byte[]> expected = new TreeMap<>();
    for (int step = 0; step < 20_000; step++) {
      long key = random.nextLong(1 + step / 8);
      assertThat(rows.get(key)).isEqualTo(expected.get(key));
      if (random.nextInt(4) == 0) {
        rows.delete(key);
        expected.remove(key);
      } else {
        byte[] row = new byte[random.nextInt(random.nextInt(100) == 0 ? 300_000 : 40)];
        random.nextBytes(row);
        rows.put(key, row);
        expected.put(key, row);
      }
      if (step % 5000 == 4999) {
        List<Long> keys = new ArrayList<>();
        rows.scan(
            key, key + 400, (at, row) -> Arrays.equals(row, expected.get(at)) && keys.add(at));
        assertThat(keys).containsExactlyElementsOf(expected.subMap(key, key + 401).keySet());
      }
    }
  }
}
