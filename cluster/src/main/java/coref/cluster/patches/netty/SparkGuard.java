package coref.cluster.patches.netty;

import coref.cluster.rpc.LoginGuard;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.channel.FileRegion;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.WritableByteChannel;

/**
 * The guard of a Spark port. It calls nothing of Spark's, and tells a login from what passes: the
 * server has put a cipher in front of the connection, or has answered both steps of SASL. All else
 * that a stranger asks is answered with a failure.
 */
final class SparkGuard extends LoginGuard {
  /** The name of the handler that would buffer a frame of any length. */
  static final String DECODER = "frameDecoder";

  private static final int SASL_STEPS = 2;
  private static final byte ANSWER = 4;

  private ChannelHandler front;
  private int answers;

  private SparkGuard() {
    super(LoginGuards.LOGIN_MILLIS);
  }

  static void addTo(ChannelPipeline pipeline) {
    SparkGuard guard = new SparkGuard();
    ChannelHandlerContext tls = pipeline.context(SslHandler.class);
    if (tls == null) {
      pipeline.addFirst(guard.new Replies());
    } else {
      pipeline.addAfter(tls.name(), null, guard.new Replies());
    }
    guard.front = pipeline.first();
    pipeline.addBefore(DECODER, null, guard);
  }

  @Override
  protected boolean hasLoggedIn(Channel channel) {
    return answers >= SASL_STEPS || channel.pipeline().first() != front;
  }

  /** Eight bytes, which count themselves. */
  @Override
  protected long lengthOfMessage(ByteBuf in) {
    if (in.readableBytes() < Long.BYTES) {
      return -1;
    }
    long length = in.getLong(in.readerIndex());
    return length > Long.BYTES ? length : Long.MAX_VALUE;
  }

  /** Counts the answers. A frame is its length, a byte for its type, and the rest. */
  private final class Replies extends ChannelOutboundHandlerAdapter {
    private long length;
    private long offset;

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise)
        throws IOException {
      if (hasLoggedIn(context.channel())) {
        var unused = context.write(message, promise);
        context.pipeline().remove(this);
        return;
      }
      ByteBuf bytes = message instanceof FileRegion region ? copyOf(region) : (ByteBuf) message;
      bytes.forEachByte(this::see);
      var unused = context.write(bytes, promise);
    }

    private boolean see(byte next) {
      if (offset < Long.BYTES) {
        length = length << Byte.SIZE | Byte.toUnsignedLong(next);
      } else if (offset == Long.BYTES && next == ANSWER) {
        answers++;
      }
      if (++offset > Long.BYTES && offset == length) {
        offset = 0;
        length = 0;
      }
      return true;
    }
  }

  private static ByteBuf copyOf(FileRegion region) throws IOException {
    ByteBuf bytes = Unpooled.buffer();
    try (WritableByteChannel out = Channels.newChannel(new ByteBufOutputStream(bytes))) {
      while (region.transferred() < region.count()) {
        region.transferTo(out, region.transferred());
      }
      return bytes;
    } finally {
      region.release();
    }
  }
}
