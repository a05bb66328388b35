package coref.dataflow.plan;

import static coref.dataflow.plan.Plan.await;
import static coref.dataflow.plan.Plan.named;
import static coref.dataflow.plan.Plan.note;
import static coref.dataflow.plan.Plan.repeat;
import static coref.dataflow.plan.Plan.sequence;
import static coref.dataflow.plan.Plan.stage;
import static coref.dataflow.plan.Plan.stopIf;
import static coref.dataflow.plan.Plan.when;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.dataflow.Channel;
import coref.dataflow.ChannelException;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.InMemoryWorkers;
import coref.dataflow.Report;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class PlanTest {
  private static final Channel<Long> SENDERS = Channel.ofLong("plan_test_senders");
  private static final Report<Long> HEARD = Report.ofLong("plan_test_heard");
  private static final Report<String> GREETINGS = Report.ofString("plan_test_greetings");

  private static final Plan<State> SEND = stage(Send.class, state -> new Send());
  private static final Plan<State> READ = stage(Read.class, state -> new Read());
  private static final Plan<State> GREET = stage(Greet.class, state -> new Greet());
  private static final Plan<State> AWAIT = await((state, results) -> state.results.add(results));

  private static final Plan<State> ROUNDS =
      named(
          "rounds",
          repeat(
              "the round",
              stopIf("two are done", state -> state.rounds == 2, GREET),
              SEND,
              READ,
              note(state -> state.rounds++)),
          when("none was run", state -> state.rounds == 0, SEND),
          AWAIT);

  private final List<String> tasks = new ArrayList<>();

  private static final class State {
    final Counters results = new Counters();
    int rounds;
  }

  private record Send() implements Stage {
    @Override
    public Channels channels() {
      return new Channels().sends(SENDERS);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      exchange.send(SENDERS, 0, (long) shard.index());
    }
  }

  private record Read() implements Stage.MailDriven {
    @Override
    public Channels channels() {
      return new Channels().reads(SENDERS);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      exchange.forEach(SENDERS, (key, sender) -> counters.report(HEARD, sender));
    }
  }

  private record Greet() implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      counters.report(GREETINGS, "from " + shard.index());
    }
  }

  @Test
  void aTaskEndsOnlyBeforeAReaderOfItsMailOrAtAnAwait() {
    run(sequence(GREET, SEND, GREET, READ, GREET, AWAIT, GREET, AWAIT));
    assertThat(tasks).containsExactly("Greet+Send+Greet", "Read+Greet", "Greet");
  }

  @Test
  void fusedStagesDoNotSeeEachOthersReports() {
    Counters results = run(sequence(SEND, READ, GREET, AWAIT)).results;
    assertThat(results.reports(HEARD)).containsExactly(0L, 1L);
    assertThat(results.reports(GREETINGS)).containsExactly("from 0", "from 1");
  }

  @Test
  void anAwaitTakesTheResultsOfEveryTaskSinceTheLast() {
    assertThat(run(ROUNDS).results.reports(HEARD)).containsExactly(0L, 1L, 0L, 1L);
    assertThat(tasks).containsExactly("Send", "Read+Send", "Read+Greet");
  }

  @Test
  void aStopEndsOnlyTheInnermostNamedPlan() {
    Plan<State> inner = named("inner", when("", state -> true, stopIf("", state -> true)), SEND);
    run(named("outer", inner, GREET, AWAIT));
    assertThat(tasks).containsExactly("Greet");
  }

  @Test
  void itIsPrintedWithoutItsNotes() {
    assertThat(ROUNDS)
        .hasToString(
            """
            rounds:
              repeat the round:
                if two are done:
                  Greet
                  stop
                Send
                Read
              if none was run: Send
              await""");
  }

  @Test
  void aTaskBetweenASenderAndItsReaderFails() {
    requireFailure(sequence(SEND, AWAIT, GREET, AWAIT, READ, AWAIT));
  }

  @Test
  void aReaderBeforeItsSenderFails() {
    requireFailure(sequence(READ, SEND, AWAIT));
  }

  @Test
  void aReaderThatIsLeftOutFails() {
    requireFailure(sequence(SEND, GREET, AWAIT));
  }

  private void requireFailure(Plan<State> plan) {
    assertThatThrownBy(() -> run(plan))
        .isInstanceOf(ChannelException.class)
        .hasMessageContaining(SENDERS.name());
  }

  private State run(Plan<State> plan) {
    State state = new State();
    try (InMemoryWorkers local = new InMemoryWorkers(2, 1)) {
      Workers observed =
          new Workers() {
            @Override
            public Sharding sharding() {
              return local.sharding();
            }

            @Override
            public Counters run(Stage stage) {
              tasks.add(stage.name());
              return local.run(stage);
            }
          };
      plan.run(state, new Pipeline(observed));
      local.endEpoch();
    }
    return state;
  }
}
