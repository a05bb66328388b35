package coref.server.gateway.http;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class PacedAcceptorTest {
  @Test
  void afterEachBatchItWaitsForTheLoop() {
    EmbeddedChannel loop = new EmbeddedChannel();
    EmbeddedChannel listener = new EmbeddedChannel(new PacedAcceptor(loop.eventLoop()));
    for (int batch = 0; batch < 2; batch++) {
      for (int i = 0; i < PacedAcceptor.CONNECTIONS_PER_TURN; i++) {
        assertThat(listener.config().isAutoRead()).isTrue();
        listener.writeInbound("a connection");
      }
      assertThat(listener.config().isAutoRead()).isFalse();
      loop.advanceTimeBy(1, SECONDS);
      loop.runPendingTasks();
      listener.runPendingTasks();
    }
  }
}
