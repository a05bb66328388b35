package coref.cluster.patches.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class SparkGuardTest {
  private static final int ANSWER = 4;
  private static final int FAILURE = 5;

  private final EmbeddedChannel channel = new EmbeddedChannel();

  SparkGuardTest() {
    channel.pipeline().addLast(SparkGuard.DECODER, new ChannelInboundHandlerAdapter());
    SparkGuard.addTo(channel.pipeline());
  }

  @Test
  void aChallengeAndAFailureThatQuotesAnswersAreNoLogin() {
    channel.writeOutbound(frame(ANSWER, Unpooled.EMPTY_BUFFER));
    ByteBuf quoted = frame(ANSWER, Unpooled.EMPTY_BUFFER);
    ByteBuf failure = frame(FAILURE, quoted);
    channel.writeOutbound(failure.readBytes(Long.BYTES + 1), failure);
    assertThat(takesALongFrame()).isFalse();
  }

  @Test
  void twoAnswersAreALogin() {
    channel.writeOutbound(frame(ANSWER, Unpooled.copyInt(1)), frame(ANSWER, Unpooled.copyInt(2)));
    assertThat(takesALongFrame()).isTrue();
  }

  @Test
  void soIsACipher() {
    channel.pipeline().addFirst(new ChannelInboundHandlerAdapter());
    assertThat(takesALongFrame()).isTrue();
  }

  private static ByteBuf frame(int type, ByteBuf rest) {
    long length = Long.BYTES + 1L + rest.readableBytes();
    return Unpooled.buffer().writeLong(length).writeByte(type).writeBytes(rest);
  }

  private boolean takesALongFrame() {
    boolean passed = channel.writeInbound(Unpooled.copyLong(1 << 30)) && channel.isOpen();
    channel.finishAndReleaseAll();
    return passed;
  }
}
