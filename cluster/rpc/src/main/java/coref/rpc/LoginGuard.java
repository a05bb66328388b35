package coref.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;

/**
 * Stands before a library's server until the peer has logged in, and then takes itself out. It
 * passes on a few short, whole messages, and hangs up on anything more. The libraries make room for
 * whatever is announced before they ask who sent it.
 */
public abstract class LoginGuard extends ByteToMessageDecoder {
  /** A login takes about 400 bytes. */
  private static final int MAX_BYTES = 2048;

  private static final int MAX_MESSAGES = 32;

  private final long loginMillis;
  private Channel channel;
  private PendingLogin login;
  private int bytes;
  private int messages;

  protected LoginGuard(long loginMillis) {
    this.loginMillis = loginMillis;
  }

  /** Called on the channel's event loop. */
  protected abstract boolean hasLoggedIn(Channel channel);

  /** With its head, or negative if too little of it has come. */
  private static long lengthOfMessage(ByteBuf in) {
    return in.readableBytes() < Integer.BYTES
        ? -1
        : Integer.BYTES + in.getUnsignedInt(in.readerIndex());
  }

  /** Whether a connection may begin with this message, which may be changed. */
  protected boolean admitsFirst(ByteBuf message) {
    return true;
  }

  @Override
  public final void handlerAdded(ChannelHandlerContext context) {
    channel = context.channel();
    login = PendingLogin.begin(channel, loginMillis, () -> hasLoggedIn(channel));
  }

  @Override
  protected final void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    if (hasLoggedIn(channel)) {
      login.end();
      context.pipeline().remove(this);
      return;
    }
    long length = lengthOfMessage(in);
    if (length > MAX_BYTES - bytes || messages == MAX_MESSAGES) {
      refuse(in);
    } else if (length >= 0 && in.readableBytes() >= length) {
      ByteBuf message = in.readSlice((int) length);
      if (messages > 0 || admitsFirst(message)) {
        bytes += (int) length;
        messages++;
        out.add(message.copy());
      } else {
        refuse(in);
      }
    }
  }

  private void refuse(ByteBuf in) {
    messages = MAX_MESSAGES;
    in.skipBytes(in.readableBytes());
    var unused = channel.close();
  }
}
