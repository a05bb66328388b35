package coref.server.gateway.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.ScheduledExecutorService;

/**
 * Accepts connections no faster than the event loop gets to them. Accepting has a thread of its
 * own, so a flood would otherwise push a newcomer out again before its request was read.
 */
final class PacedAcceptor extends ChannelInboundHandlerAdapter {
  static final int CONNECTIONS_PER_TURN = 128;

  private final ScheduledExecutorService loop;
  private int accepted;

  PacedAcceptor(ScheduledExecutorService loop) {
    this.loop = loop;
  }

  /** Vert.x shows its listening channel only as the parent of a connection. */
  static void installAbove(Channel connection) {
    if (connection.parent().pipeline().get(PacedAcceptor.class) == null) {
      connection.parent().pipeline().addFirst(new PacedAcceptor(connection.eventLoop()));
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object connection) {
    context.fireChannelRead(connection);
    if (++accepted == CONNECTIONS_PER_TURN) {
      context.channel().config().setAutoRead(false);
      // A timer, since the loop polls its sockets before it runs one.
      var unused =
          loop.schedule(() -> context.executor().execute(() -> resume(context)), 1, MILLISECONDS);
    }
  }

  private void resume(ChannelHandlerContext context) {
    accepted = 0;
    context.channel().config().setAutoRead(true);
  }
}
