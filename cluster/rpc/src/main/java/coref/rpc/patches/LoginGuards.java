package coref.rpc.patches;

import coref.rpc.LoginGuard;
import coref.rpc.PendingLogin;
import io.netty.bootstrap.ChannelInitializerExtension;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.lang.reflect.Field;

/**
 * Puts a {@link LoginGuard} before the bookie's port, and bounds the TLS handshakes on the ports of
 * Vert.x, which shows a connection only after that. Netty finds this class by itself, in a JVM that
 * has told it to look.
 */
public final class LoginGuards extends ChannelInitializerExtension {
  /** Longer than either library's clients wait for their login. */
  static final long LOGIN_MILLIS = 120_000;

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
      pipeline.addBefore("lengthbaseddecoder", null, new BookieGuard(bookie));
    }
  }

  private static final class BookieGuard extends LoginGuard {
    private final ChannelHandler login;

    BookieGuard(ChannelHandler login) {
      super(LOGIN_MILLIS);
      this.login = login;
    }

    @Override
    protected boolean hasLoggedIn(Channel channel) {
      try {
        Field field = login.getClass().getDeclaredField("authenticated");
        field.setAccessible(true);
        return field.getBoolean(login);
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("See docs/patches.md", e);
      }
    }
  }
}
