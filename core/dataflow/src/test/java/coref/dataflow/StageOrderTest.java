package coref.dataflow;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.dataflow.plan.Pipeline;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** No stage here sends anything unless it says so: the declarations alone decide. */
class StageOrderTest {
  private static final Channel<Void> REQUESTS = Channel.ofKeys("requests");
  private static final Stage NOTHING = (shard, exchange, counters) -> {};
  private static final Stage SENDER = Stage.of(new Channels().sends(REQUESTS), NOTHING);

  private final InMemoryWorkers local = new InMemoryWorkers(2, 1);
  private final Pipeline workers = new Pipeline(local);

  private record ReaderStage() implements Stage.MailDriven {
    @Override
    public Channels channels() {
      return new Channels().reads(REQUESTS);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      exchange.forEach(REQUESTS, (key, none) -> {});
    }
  }

  @AfterEach
  void close() {
    local.close();
  }

  @Test
  void aStageBetweenASenderAndItsReaderIsRefused() {
    workers.run(SENDER);
    requireFailure(() -> workers.run(NOTHING), "sends on [requests]");
  }

  @Test
  void aReaderBeforeItsSenderIsRefused() {
    requireFailure(() -> workers.run(new ReaderStage()), "ReaderStage acts only on mail");
  }

  @Test
  void aReaderThatIsFusedWithItsSenderDoesNotGetItsMail() {
    workers.run(SENDER.then(new ReaderStage()));
    requireFailure(() -> workers.run(NOTHING), "sends on [requests]");
  }

  @Test
  void anEpochCannotEndWithASender() {
    workers.run(SENDER);
    requireFailure(local::endEpoch, "sends on [requests]");
  }

  @Test
  void aDiscardHoldsForOneExchange() {
    workers.run(SENDER);
    workers.discard(REQUESTS);
    workers.run(SENDER);
    requireFailure(() -> workers.run(NOTHING), "sends on [requests]");
  }

  @Test
  void aChannelThatMayBeSentOnNeedsAReaderOnlyIfItHasMail() {
    Channels optional = new Channels().maySend(REQUESTS);
    workers.run(Stage.of(optional, NOTHING));
    workers.run(Stage.of(optional, (shard, exchange, counters) -> exchange.send(REQUESTS, 7)));
    requireFailure(() -> workers.run(NOTHING), "has mail on [requests]");
  }

  private static void requireFailure(Runnable step, String message) {
    assertThatThrownBy(step::run)
        .isInstanceOf(ChannelException.class)
        .hasMessageContaining(message);
  }
}
