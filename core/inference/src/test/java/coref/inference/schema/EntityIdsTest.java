package coref.inference.schema;

import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.Sharding;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.junit.jupiter.api.Test;

final class EntityIdsTest {
  @Test
  void aBucketThatRunsOutOfShortIdsGoesOnWithLongOnes() {
    Sharding buckets = new Sharding(Sharding.BUCKETS);
    long neighbour = buckets.firstKey(12_345);
    LongSet taken = new LongOpenHashSet();
    for (int seed = 0; seed < 300_000; seed++) {
      long id = EntityIds.allocate(neighbour, seed, taken::add);
      if (seed < 1000 || seed > 299_000) {
        assertThat(buckets.shardOf(id)).isEqualTo(12_345);
        assertThat(EntityIds.parse(EntityIds.format(id))).isEqualTo(id);
        assertThat(seed > 1000 || EntityIds.format(id).length() == 10).isTrue();
      }
    }
    assertThat(taken).hasSize(300_000).anyMatch(id -> EntityIds.format(id).length() == 17);
  }
}
