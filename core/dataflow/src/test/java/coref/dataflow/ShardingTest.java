package coref.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ShardingTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 1000, Sharding.BUCKETS})
  void theShardsRangesCoverEveryKeyOnce(int shards) {
    Sharding sharding = new Sharding(shards);
    long next = 0;
    for (int shard = 0; shard < shards; shard++) {
      long last = sharding.lastKey(shard);
      assertThat(sharding.firstKey(shard)).isEqualTo(next);
      assertThat(sharding.shardOf(next)).isEqualTo(shard);
      assertThat(sharding.shardOf(last)).isEqualTo(shard);
      assertThat(sharding.shardOf(Sharding.colocatedKey(last, last + 1))).isEqualTo(shard);
      next = last + 1;
    }
    assertThat(next - 1).isEqualTo(Long.MAX_VALUE);
  }
}
