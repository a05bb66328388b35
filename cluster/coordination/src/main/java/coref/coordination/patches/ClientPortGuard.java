package coref.coordination.patches;

import coref.config.ClusterSecret;
import coref.coordination.zookeeper.ZooKeeperSecurity;
import coref.rpc.LoginGuard;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.util.AttributeKey;
import java.lang.reflect.Field;
import java.security.MessageDigest;
import java.util.Random;
import org.apache.zookeeper.server.NettyServerCnxnFactory;
import org.apache.zookeeper.server.ServerCnxn;
import org.apache.zookeeper.server.ServerCnxnFactory;

/**
 * Stands between a client and ZooKeeper until the client has logged in. The stock server makes room
 * for any message that is announced, and hands a session to whoever can count: its password is a
 * public function of its id. Clients now get a password that takes the secret, and need such a one
 * for a new session too.
 */
final class ClientPortGuard {
  private static final AttributeKey<ServerCnxn> CONNECTION =
      AttributeKey.valueOf("NettyServerCnxn");

  // Where the session's id is in a connection's first messages. A length and the password follow.
  private static final int SESSION_IN_REQUEST = 20;
  private static final int SESSION_IN_RESPONSE = 12;
  private static final int PASSWORD_AFTER_SESSION = 12;
  private static final int PASSWORD_BYTES = 16;

  private final ClusterSecret secret;
  private final long loginMillis;

  ClientPortGuard(ClusterSecret secret, long loginMillis) {
    this.secret = secret;
    this.loginMillis = loginMillis;
  }

  /** Before the factory starts to listen. */
  void install(ServerCnxnFactory factory) {
    ServerBootstrap bootstrap;
    try {
      Field field = NettyServerCnxnFactory.class.getDeclaredField("bootstrap");
      field.setAccessible(true);
      bootstrap = (ServerBootstrap) field.get(factory);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("See docs/patches.md", e);
    }
    ChannelHandler usual = bootstrap.config().childHandler();
    bootstrap.childHandler(
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            channel.pipeline().addLast(usual);
            channel.pipeline().addBefore("servercnxnfactory", null, new FirstResponse());
            channel.pipeline().addBefore("servercnxnfactory", null, new UntilLogin());
          }
        });
  }

  private byte[] passwordOf(long session) {
    return ZooKeeperSecurity.sessionPassword(secret, session);
  }

  /** As {@code ZooKeeperServer.generatePasswd}. */
  private static byte[] stockPasswordOf(long session) {
    byte[] password = new byte[PASSWORD_BYTES];
    new Random(session ^ 0xB3415C00L).nextBytes(password);
    return password;
  }

  private final class UntilLogin extends LoginGuard {
    UntilLogin() {
      super(loginMillis);
    }

    @Override
    protected boolean hasLoggedIn(Channel channel) {
      ServerCnxn connection = channel.attr(CONNECTION).get();
      return connection != null
          && connection.getAuthInfo().stream().anyMatch(id -> id.getScheme().equals("sasl"));
    }

    /** ZooKeeper would close the session's present connection before it looks at the password. */
    @Override
    protected boolean admitsFirst(ByteBuf request) {
      int at = SESSION_IN_REQUEST + PASSWORD_AFTER_SESSION;
      if (request.readableBytes() < at + PASSWORD_BYTES
          || request.getInt(at - Integer.BYTES) != PASSWORD_BYTES) {
        return false;
      }
      long session = request.getLong(SESSION_IN_REQUEST);
      byte[] offered = ByteBufUtil.getBytes(request, at, PASSWORD_BYTES);
      request.setBytes(at, stockPasswordOf(session));
      return MessageDigest.isEqual(offered, passwordOf(session));
    }
  }

  private final class FirstResponse extends ChannelOutboundHandlerAdapter {
    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      if (message instanceof ByteBuf response && response.isReadable()) {
        long session = response.getLong(SESSION_IN_RESPONSE);
        response.setBytes(SESSION_IN_RESPONSE + PASSWORD_AFTER_SESSION, passwordOf(session));
        context.pipeline().remove(this);
      }
      var unused = context.write(message, promise);
    }
  }
}
