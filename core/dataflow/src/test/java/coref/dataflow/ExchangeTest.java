package coref.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.codec.ByteReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExchangeTest {
  private static final Sharding ONE_SHARD = new Sharding(1);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 25, 1_000, 300_000})
  void messagesComeByAscendingKeyAndThenInTheOrderOfTheirSenders(int count) {
    SplittableRandom random = new SplittableRandom(count);
    Map<Long, List<Long>> expected = new TreeMap<>();
    List<Packet> packets = new ArrayList<>();
    for (int sender = 0; sender < 2; sender++) {
      Exchange exchange = new Exchange(sender, ONE_SHARD, List.of());
      for (long i = 0; i < count; i++) {
        // Hashes, small numbers, and a few keys that come again and again.
        long key = Sharding.key(random.nextLong()) >>> random.nextInt(Long.SIZE);
        exchange.send(3, key).varint(2 * i + sender);
        exchange.send(4, key).varint(0);
        expected.computeIfAbsent(key, absent -> new ArrayList<>()).add(2 * i + sender);
      }
      packets.addAll(0, exchange.close());
    }

    List<Map.Entry<Long, List<Long>>> visited = new ArrayList<>();
    new Exchange(0, ONE_SHARD, packets)
        .forEachKey(3, ByteReader::varint, (key, group) -> visited.add(Map.entry(key, group)));

    assertThat(visited).isEqualTo(List.copyOf(expected.entrySet()));
  }
}
