package coref.cluster.shifts;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.spark.SparkEnv;
import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.ExecutorPlugin;
import org.apache.spark.api.plugin.PluginContext;
import org.apache.spark.api.plugin.SparkPlugin;
import org.apache.spark.network.protocol.Message;
import org.apache.spark.network.protocol.RpcRequest;
import org.apache.spark.network.server.AbstractAuthRpcHandler;
import org.apache.spark.network.server.RpcHandler;
import org.apache.spark.network.server.TransportServer;
import org.apache.spark.network.server.TransportServerBootstrap;

/**
 * Hangs up on a peer that sends anything but a short login before it has proved the secret.
 *
 * <p>Spark itself asks for the secret only with remote calls. It looks up streams and chunks for
 * anyone, and buffers a frame of any length. It has no place for a guard, so this one is put in by
 * reflection; if that ever fails, the process does not start.
 */
public final class Doorkeeper implements SparkPlugin {
  private static final int LOGIN_BYTES = 8 << 10;

  /** Spark starts a driver's plug-ins before its block port opens, so the driver calls us. */
  @Override
  public DriverPlugin driverPlugin() {
    return null;
  }

  @Override
  public ExecutorPlugin executorPlugin() {
    return new ExecutorPlugin() {
      @Override
      public void init(PluginContext context, Map<String, String> settings) {
        guard(SparkEnv.get().blockManager().blockTransferService());
        BlockStreams.install(SparkEnv.get().blockManager());
      }
    };
  }

  /** Guards the port of one of Spark's services, from its next connection on. */
  static void guard(Object service) {
    try {
      Object server = valueOfType(TransportServer.class, service);
      Field field = fieldOfType(List.class, server);
      List<Object> bootstraps = new ArrayList<>((List<?>) field.get(server));
      bootstraps.add((TransportServerBootstrap) Doorkeeper::guardConnection);
      field.set(server, bootstraps);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Cannot guard the port of " + service, e);
    }
  }

  static Object valueOfType(Class<?> type, Object owner) throws ReflectiveOperationException {
    return fieldOfType(type, owner).get(owner);
  }

  static Field fieldOfType(Class<?> type, Object owner) throws NoSuchFieldException {
    for (Field field : owner.getClass().getDeclaredFields()) {
      if (field.getType() == type) {
        field.setAccessible(true);
        return field;
      }
    }
    throw new NoSuchFieldException(type + " in " + owner.getClass());
  }

  private static RpcHandler guardConnection(Channel channel, RpcHandler handler) {
    AbstractAuthRpcHandler login = (AbstractAuthRpcHandler) handler;
    long[] received = {0};
    Gate messages = new Gate(login, message -> message instanceof RpcRequest);
    Gate bytes =
        new Gate(login, chunk -> (received[0] += ((ByteBuf) chunk).readableBytes()) <= LOGIN_BYTES);
    channel.pipeline().addFirst(bytes);
    // Spark adds its decoder once this method has returned.
    channel
        .pipeline()
        .addLast(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelActive(ChannelHandlerContext context) {
                context.pipeline().addAfter("decoder", "doorkeeper", messages);
                context.fireChannelActive();
              }
            });
    return handler;
  }

  /** Until the peer has logged in, passes only what is allowed. */
  private static final class Gate extends ChannelInboundHandlerAdapter {
    private final AbstractAuthRpcHandler login;
    private final Predicate<Object> allowed;

    Gate(AbstractAuthRpcHandler login, Predicate<Object> allowed) {
      this.login = login;
      this.allowed = allowed;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object input) {
      if (login.isAuthenticated() || allowed.test(input)) {
        context.fireChannelRead(input);
        return;
      }
      if (input instanceof Message message && message.body() != null) {
        message.body().release();
      }
      ReferenceCountUtil.release(input);
      var unused = context.close();
    }
  }
}
