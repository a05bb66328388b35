package coref.cluster.patches.netty;

import coref.cluster.rpc.LoginGuard;
import coref.cluster.rpc.PendingLogin;
import io.netty.bootstrap.ChannelInitializerExtension;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.lang.reflect.Field;
import java.util.function.BooleanSupplier;
import org.apache.spark.network.server.AbstractAuthRpcHandler;
import org.apache.spark.network.server.TransportChannelHandler;
import org.apache.spark.network.util.TransportFrameDecoder;

/**
 * Puts a {@link LoginGuard} before every port of Spark and of the bookie, and bounds the TLS
 * handshakes on the ports of Vert.x, which shows a connection only after that. Netty finds this
 * class by itself, in a JVM that has told it to look.
 */
public final class LoginGuards extends ChannelInitializerExtension {
  /** Longer than either library's clients wait for their login. */
  private static final long LOGIN_MILLIS = 120_000;

  @Override
  public void postInitializeServerChildChannel(Channel accepted) {
    // It runs after the library's own initializer.
    accepted
        .pipeline()
        .addLast(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                guard(channel.pipeline());
              }
            });
  }

  private static void guard(ChannelPipeline pipeline) {
    ChannelHandler bookie = pipeline.get("bookieAuthHandler");
    if (pipeline.get("handshaker") != null && pipeline.get("ssl") instanceof SslHandler vertx) {
      Future<Channel> handshake = vertx.handshakeFuture();
      PendingLogin pending =
          PendingLogin.begin(pipeline.channel(), LOGIN_MILLIS, handshake::isDone);
      var unused = handshake.addListener(done -> pending.end());
    } else if (bookie != null) {
      pipeline.addBefore(
          "lengthbaseddecoder", null, new Guard(() -> (Boolean) field(bookie, "authenticated")));
    } else if (pipeline.get(TransportFrameDecoder.HANDLER_NAME) != null
        && pipeline.get("handler") instanceof TransportChannelHandler spark
        && field(spark.getRequestHandler(), "rpcHandler") instanceof AbstractAuthRpcHandler login) {
      pipeline.addBefore(
          TransportFrameDecoder.HANDLER_NAME, null, new SparkGuard(login::isAuthenticated));
    }
  }

  private static Object field(Object owner, String name) {
    try {
      Field field = owner.getClass().getDeclaredField(name);
      field.setAccessible(true);
      return field.get(owner);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("See docs/patches.md", e);
    }
  }

  private static class Guard extends LoginGuard {
    private final BooleanSupplier loggedIn;

    Guard(BooleanSupplier loggedIn) {
      super(LOGIN_MILLIS);
      this.loggedIn = loggedIn;
    }

    @Override
    protected boolean hasLoggedIn(Channel channel) {
      return loggedIn.getAsBoolean();
    }
  }

  private static final class SparkGuard extends Guard {
    SparkGuard(BooleanSupplier loggedIn) {
      super(loggedIn);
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
  }
}
