package coref.query.index;

import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.MemoryBudget;
import coref.dataflow.Packet;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class EmitIndexDeltasStageTest {
  @Test
  void aGiantsHomeHearsOfItsDistinctValuesAndNotOfEachMention() {
    Channels channels = new EmitIndexDeltasStage(null, 1, PassPosition.ONLY, 0).channels();
    List<Packet> sent =
        run(
            List.of(),
            channels,
            (shard, exchange, counters) -> {
              EmitIndexDeltasStage.DeltaCombiner combiner =
                  new EmitIndexDeltasStage.DeltaCombiner(
                      exchange, new Sharding(1), Long.MAX_VALUE, Long.MAX_VALUE);
              for (int i = 0; i < 100_000; i++) {
                Map<String, String> attrs = Map.of("city", "City " + i % 50);
                Mention mention =
                    new Mention("m" + i, null, Mention.Type.COMPANY, "Acme", attrs, null);
                combiner.add(7, ProfileDelta.adding(mention), true);
              }
              combiner.close();
            });

    assertThat(sent.stream().mapToInt(packet -> packet.bytes().length).sum()).isLessThan(2000);
    List<ProfileDelta> received = new ArrayList<>();
    run(
        sent,
        new Channels()
            .reads(ProfileDelta.CHANNEL)
            .discards(NamePostingList.NameDelta.CHANNEL, ValueIndex.DELTAS),
        (shard, exchange, counters) ->
            exchange.forEachKey(ProfileDelta.CHANNEL, (entity, all) -> received.addAll(all)));
    long city = AttributeTerms.of("city", "City 3");
    int count = 0;
    for (ProfileDelta one : received) {
      for (int i = 0; i < one.terms().length; i++) {
        count += one.terms()[i] == city ? one.count(i) : 0;
      }
    }
    assertThat(count).isEqualTo(2000);
  }

  private static List<Packet> run(List<Packet> received, Channels channels, Stage body) {
    return new Exchange(0, new Sharding(1), received, new MemoryBudget())
        .run(Stage.of(channels, body), null, new Counters());
  }
}
