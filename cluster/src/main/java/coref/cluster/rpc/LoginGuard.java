package coref.cluster.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Stands before a library's server until the peer has logged in, and then takes itself out. It
 * passes on a few short, whole messages, and hangs up on anything more. The libraries make room for
 * whatever is announced before they ask who sent it.
 */
public abstract class LoginGuard extends ByteToMessageDecoder {
  /** A login takes about 400 bytes. */
  private static final int MAX_BYTES = 2048;

  private static final int MAX_MESSAGES = 32;

  /** In this process. The oldest makes room. */
  private static final int MAX_LOGINS = 2048;

  private static final Set<LoginGuard> LOGGING_IN = new LinkedHashSet<>();

  private final long loginMillis;
  private Channel channel;
  private int bytes;
  private int messages;

  protected LoginGuard(long loginMillis) {
    this.loginMillis = loginMillis;
  }

  /** Called on the channel's event loop. */
  protected abstract boolean hasLoggedIn(Channel channel);

  /** With its head, or negative if too little of it has come. Most begin with what follows. */
  protected long lengthOfMessage(ByteBuf in) {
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
    var deadline = channel.eventLoop().schedule(this::giveUp, loginMillis, MILLISECONDS);
    var unused =
        channel
            .closeFuture()
            .addListener(
                closed -> {
                  deadline.cancel(false);
                  forget();
                });
    synchronized (LOGGING_IN) {
      LOGGING_IN.add(this);
      if (LOGGING_IN.size() > MAX_LOGINS) {
        LoginGuard oldest = LOGGING_IN.iterator().next();
        oldest.forget();
        oldest.channel.eventLoop().execute(oldest::giveUp);
      }
    }
  }

  private void giveUp() {
    forget();
    if (!hasLoggedIn(channel)) {
      var unused = channel.close();
    }
  }

  private void forget() {
    synchronized (LOGGING_IN) {
      LOGGING_IN.remove(this);
    }
  }

  @Override
  protected final void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    if (hasLoggedIn(channel)) {
      forget();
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
