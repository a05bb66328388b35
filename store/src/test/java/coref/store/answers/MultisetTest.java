package coref.store.answers;

import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.stage.LocalWorkers;
import coref.inference.stage.Shard;
import coref.inference.stage.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class MultisetTest {
  private static final Table TABLE = EntityProfile.TABLE;
  private static final long KEY = 42;

  @Test
  void agreesWithASortedMapAsItGrowsAndLeavesNoRowWhenEmptied() {
    long seed = System.nanoTime();
    System.out.println("seed " + seed);
    try (LocalWorkers workers = new LocalWorkers(1, 1)) {
      workers.run((shard, mail, tally) -> growAndEmpty(shard, new Random(seed)));
    }
  }

  private static void growAndEmpty(Shard shard, Random random) {
    TreeMap<Long, Long> expected = new TreeMap<>();
    for (int round = 0; round < 20 || !expected.isEmpty(); round++) {
      Multiset multiset = new Multiset(shard, TABLE, KEY);
      for (int change = random.nextInt(2000); change > 0; change--) {
        long item = (Multiset.LIMIT - 1) / 20_000 * random.nextInt(20_001);
        Long held =
            expected.ceilingKey(item) == null ? expected.floorKey(item) : expected.ceilingKey(item);
        boolean removes = held != null && random.nextInt(100) < (round < 20 ? 20 : 98);
        item = removes ? held : item;
        Long count = expected.merge(item, removes ? -1L : 1L, (a, b) -> a + b == 0 ? null : a + b);
        assertThat(multiset.add(item, removes ? -1 : 1, new byte[] {(byte) item}))
            .isEqualTo(count == null ? 0 : count);
      }
      multiset.save(shard);
      long first = round % 2 == 0 ? 0 : random.nextLong(Multiset.LIMIT);
      List<Map.Entry<Long, Long>> found = new ArrayList<>();
      new Multiset(shard, TABLE, KEY)
          .scan(
              first,
              (item, count, payload) ->
                  payload[0] == (byte) item && found.add(Map.entry(item, count)));
      assertThat(found).isEqualTo(List.copyOf(expected.tailMap(first).entrySet()));
    }
    List<Long> left = new ArrayList<>();
    shard.scan(TABLE, (key, row) -> left.add(key));
    shard.scan(Multiset.BRANCHES, (key, row) -> left.add(key));
    assertThat(left).isEmpty();
  }
}
