package coref.inference.stages.decisions;

import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.Channels;
import coref.dataflow.InMemoryWorkers;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.inference.schema.InferenceTables;
import coref.inference.stages.decisions.DecisionEvent.Attribution;
import coref.model.Decision;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class StoreDecisionsStageTest {
  @Test
  void aDecisionsRowIsWrittenOnceForAllOfItsEvents() {
    Decision decision = new Decision(Decision.Kind.SAME, "a", "b");
    List<byte[]> rows = new ArrayList<>();
    try (InMemoryWorkers workers = new InMemoryWorkers(1, 1)) {
      workers.run(
          Stage.of(
              new Channels().sends(SendDecisionsStage.EVENTS),
              (shard, exchange, counters) -> {
                for (int ticket = 1; ticket <= 300; ticket++) {
                  exchange.send(
                      SendDecisionsStage.EVENTS,
                      DecisionStore.FIRST_KEY,
                      new DecisionEvent(
                          decision, false, new Attribution(ticket, 0, "a" + ticket, "note")));
                }
              }));
      workers.run(
          Stage.of(
              new StoreDecisionsStage().channels(),
              (shard, exchange, counters) ->
                  new StoreDecisionsStage().run(recordingStates(shard, rows), exchange, counters)));
    }
    assertThat(rows.size()).isEqualTo(1);
    assertThat(DecisionState.fromRow(rows.get(0)).alsoMade()).hasSize(299);
  }

  private static Shard recordingStates(Shard shard, List<byte[]> rows) {
    return (Shard)
        Proxy.newProxyInstance(
            Shard.class.getClassLoader(),
            new Class<?>[] {Shard.class},
            (proxy, method, arguments) -> {
              if (method.getName().equals("put")
                  && arguments[0].equals(InferenceTables.DECISION_STATES)) {
                rows.add((byte[]) arguments[2]);
              }
              return method.invoke(shard, arguments);
            });
  }
}
