package coref.rpc;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LoginGuardTest {
  private boolean loggedIn;

  @Test
  void aLongMessagePassesOnlyAfterTheLogin() {
    EmbeddedChannel stranger = connection();
    stranger.writeInbound(Unpooled.copyInt(1 << 20));
    assertThat(stranger.isOpen()).isFalse();
    assertThat(stranger.inboundMessages()).isEmpty();

    EmbeddedChannel node = connection();
    node.writeInbound(Unpooled.copyInt(4, 7));
    loggedIn = true;
    node.writeInbound(Unpooled.copyInt(1 << 20));
    assertThat(node.inboundMessages())
        .map(it -> ((ByteBuf) it).getInt(0))
        .containsExactly(4, 1 << 20);
    assertThat(node.finishAndReleaseAll()).isTrue();
  }

  @Test
  void aStrangerGetsFewMessagesAndLittleTime() {
    EmbeddedChannel talkative = connection();
    talkative.writeInbound(Unpooled.copyInt(new int[100]));
    assertThat(talkative.isOpen()).isFalse();
    assertThat(talkative.inboundMessages()).hasSize(32);

    EmbeddedChannel silent = connection();
    silent.advanceTimeBy(1000, SECONDS);
    silent.runPendingTasks();
    assertThat(silent.isOpen()).isFalse();
  }

  @Test
  void theOldestOfTooManyLoginsMakesRoom() {
    List<EmbeddedChannel> all = Stream.generate(this::connection).limit(2049).toList();
    all.forEach(EmbeddedChannel::runPendingTasks);
    assertThat(all).filteredOn(channel -> !channel.isOpen()).containsExactly(all.get(0));
    all.forEach(EmbeddedChannel::finishAndReleaseAll);
  }

  private EmbeddedChannel connection() {
    return new EmbeddedChannel(
        new LoginGuard(SECONDS.toMillis(1000)) {
          @Override
          protected boolean hasLoggedIn(Channel channel) {
            return loggedIn;
          }
        });
  }
}
