package coref.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExchangeTest {
  private static final Sharding ONE_SHARD = new Sharding(1);
  private static final Channel<Long> NUMBERS = Channel.ofLong("numbers");
  private static final Channel<Void> KEYS = Channel.ofKeys("keys");
  private static final Stage NOTHING = (shard, exchange, counters) -> {};
  private static final Stage SEND_KEY = (shard, exchange, counters) -> exchange.send(KEYS, 7);
  private static final Stage READ_KEYS =
      (shard, exchange, counters) -> exchange.forEach(KEYS, (key, none) -> {});

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 25, 1_000, 300_000})
  void messagesComeByAscendingKeyAndThenInTheOrderOfTheirSenders(int count) {
    SplittableRandom random = new SplittableRandom(count);
    Map<Long, List<Long>> expected = new TreeMap<>();
    List<Packet> packets = new ArrayList<>();
    for (int sender = 0; sender < 2; sender++) {
      int offset = sender;
      Stage send =
          (shard, exchange, counters) -> {
            for (long i = 0; i < count; i++) {
              // Hashes, small numbers, and a few keys that come again and again.
              long key = Sharding.key(random.nextLong()) >>> random.nextInt(Long.SIZE);
              exchange.send(NUMBERS, key, 2 * i + offset);
              exchange.send(KEYS, key);
              expected.computeIfAbsent(key, absent -> new ArrayList<>()).add(2 * i + offset);
            }
          };
      packets.addAll(
          0, run(sender, Stage.of(new Channels().sends(NUMBERS, KEYS), send), List.of()));
    }

    List<Map.Entry<Long, List<Long>>> visited = new ArrayList<>();
    Stage read =
        (shard, exchange, counters) ->
            exchange.forEachKey(NUMBERS, (key, group) -> visited.add(Map.entry(key, group)));
    run(0, Stage.of(new Channels().reads(NUMBERS).discards(KEYS), read), packets);

    assertThat(visited).isEqualTo(List.copyOf(expected.entrySet()));
  }

  @Test
  void aStageMayUseOnlyTheChannelsThatItDeclaresForThatUse() {
    requireFailure(
        Stage.of(new Channels().reads(KEYS).sends(NUMBERS), SEND_KEY), List.of(), "sends on keys");
    requireFailure(
        Stage.of(new Channels().sends(KEYS).discards(KEYS), READ_KEYS), List.of(), "reads keys");
  }

  @Test
  void aPartOfAFusedStageMayNotUseTheChannelsOfAnother() {
    Stage declaring = Stage.of(new Channels().sends(KEYS), SEND_KEY);
    assertThat(run(0, NOTHING.then(declaring), List.of())).hasSize(1);
    requireFailure(declaring.then(SEND_KEY), List.of(), "sends on keys");
  }

  @Test
  void mailHasToBeReadOrDiscardedAndDeclaringItIsNotEnough() {
    List<Packet> mail = run(0, Stage.of(new Channels().sends(KEYS), SEND_KEY), List.of());
    run(0, Stage.of(new Channels().reads(KEYS), READ_KEYS), mail);
    run(0, Stage.of(new Channels().discards(KEYS), NOTHING), mail);
    requireFailure(NOTHING, mail, "mail on [keys]");
    requireFailure(Stage.of(new Channels().discards(NUMBERS), NOTHING), mail, "mail on [keys]");
    requireFailure(Stage.of(new Channels().reads(KEYS), NOTHING), mail, "mail on [keys]");
  }

  @Test
  void noTwoChannelsShareAName() {
    assertThatThrownBy(() -> Channel.ofBytes(KEYS.name())).hasMessageContaining("Rename one");
  }

  private static void requireFailure(Stage stage, List<Packet> received, String message) {
    assertThatThrownBy(() -> run(0, stage, received))
        .isInstanceOf(ChannelException.class)
        .hasMessageContaining(message);
  }

  private static List<Packet> run(int shard, Stage stage, List<Packet> received) {
    return new Exchange(shard, ONE_SHARD, received, new MemoryBudget())
        .run(stage, null, new Counters());
  }
}
