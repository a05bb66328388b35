package coref.server.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.impl.VertxHttpRequestDecoder;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Decodes no further than the gateway has got: a body once its sender has been checked, and the
 * next request once this one is answered. Meanwhile the socket is not read. The stock decoder turns
 * all that arrives into objects, which can take forty times the room of their bytes.
 */
final class PacedRequestDecoder extends VertxHttpRequestDecoder {
  private static final int MAX_HEADERS = 100;

  /** About what a header or a parameter costs beside its text. */
  private static final int FIELD_BYTES = 160;

  private final LongConsumer holding;
  private ChannelHandlerContext context;
  private int headers;
  private int parameters;
  private long headBytes;
  private boolean inBody;
  private boolean awaitsAdmission;
  private boolean awaitsAnswer;

  /** The consumer is told how much memory the connection's input takes, whenever that changes. */
  PacedRequestDecoder(HttpServerOptions options, LongConsumer holding) {
    super(options);
    this.holding = holding;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    this.context = context;
  }

  @Override
  protected HttpMessage createMessage(String[] line) {
    parameters = (int) line[1].chars().filter(c -> c == '&' || c == '/').count();
    return super.createMessage(line);
  }

  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    if (++headers > MAX_HEADERS) {
      throw new TooLongHttpHeaderException();
    }
    return super.splitHeaderName(line, start, length);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws Exception {
    if (isWaiting()) {
      context.channel().config().setAutoRead(false);
      return;
    }
    int before = in.readableBytes();
    super.decode(context, in, out);
    headBytes += inBody ? 0 : before - in.readableBytes();
    for (Object decoded : out) {
      if (decoded instanceof HttpRequest) {
        inBody = true;
        awaitsAdmission = true;
        awaitsAnswer = true;
      }
      if (decoded instanceof LastHttpContent) {
        inBody = false;
        forgetHeadIfDone();
      }
    }
  }

  private boolean isWaiting() {
    return awaitsAdmission || (awaitsAnswer && !inBody);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    if (isWaiting()) {
      // The superclass would ask for more bytes, since it has decoded nothing.
      context.fireChannelReadComplete();
    } else {
      super.channelReadComplete(context);
    }
    report();
  }

  /** The request's body may be read. */
  void admitted() {
    awaitsAdmission = false;
    goOn();
  }

  /** The rest of its body is thrown away, and then the next request may be read. */
  void answered() {
    awaitsAdmission = false;
    awaitsAnswer = false;
    forgetHeadIfDone();
    report();
    goOn();
  }

  private void forgetHeadIfDone() {
    if (!inBody && !awaitsAnswer) {
      headers = 0;
      parameters = 0;
      headBytes = 0;
    }
  }

  private void report() {
    long fields = headers + parameters;
    holding.accept(2 * headBytes + FIELD_BYTES * fields + internalBuffer().capacity());
  }

  /** As a task of its own, so that a connection with many requests takes turns with the others. */
  private void goOn() {
    if (!context.channel().config().isAutoRead()) {
      context.executor().execute(this::decodeWaitingBytes);
    }
  }

  private void decodeWaitingBytes() {
    if (context.channel().isActive() && !isWaiting()) {
      context.channel().config().setAutoRead(true);
      try {
        channelRead(context, Unpooled.EMPTY_BUFFER);
        channelReadComplete(context);
      } catch (Exception e) {
        context.fireExceptionCaught(e);
      }
    }
  }
}
