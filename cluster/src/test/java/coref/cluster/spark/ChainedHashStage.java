package coref.cluster.spark;

import coref.inference.dataflow.Counters;
import coref.inference.dataflow.Exchange;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Sharding;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Table;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * A stage that stores its mail, and sends what depends on every row so far. One message or row that
 * is lost, doubled or out of order changes every later tally.
 */
record ChainedHashStage(int messages) implements Stage {
  private static final Table HEARD = new Table(0, "heard", Table.Kind.PACKED);

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    long[] digest = {shard.index()};
    exchange.forEach(
        0,
        (key, in) -> {
          digest[0] = 31 * digest[0] + in.fixed64();
          shard.put(HEARD, key, ByteBuffer.allocate(Long.BYTES).putLong(digest[0]).array());
        });
    shard.scan(
        HEARD,
        (key, row) -> {
          digest[0] = 31 * digest[0] + key + Arrays.hashCode(row);
          return true;
        });
    SplittableRandom random = new SplittableRandom(digest[0]);
    for (int i = 0; i < messages; i++) {
      long key = Sharding.key(random.nextLong());
      exchange.send(0, key).fixed64(key);
    }
    counters.add("digest", digest[0]);
    counters.add("shards", 1);
  }
}
