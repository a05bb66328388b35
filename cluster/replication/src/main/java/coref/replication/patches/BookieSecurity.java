package coref.replication.patches;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import coref.config.NodeConfig;
import coref.rpc.tls.NodeTls;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.bookkeeper.auth.AuthCallbacks.GenericCallback;
import org.apache.bookkeeper.auth.AuthToken;
import org.apache.bookkeeper.auth.BookieAuthProvider;
import org.apache.bookkeeper.auth.ClientAuthProvider;
import org.apache.bookkeeper.client.api.BKException;
import org.apache.bookkeeper.conf.AbstractConfiguration;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.proto.BookieConnectionPeer;
import org.apache.bookkeeper.proto.ClientConnectionPeer;
import org.apache.bookkeeper.sasl.SASLBookieAuthProviderFactory;
import org.apache.bookkeeper.sasl.SASLClientProviderFactory;
import org.apache.bookkeeper.tls.SecurityHandlerFactory;

/**
 * TLS and the SASL login between clients and bookies.
 *
 * <p>The stock client asks to start TLS and logs in at once, without waiting. The bookie takes that
 * login for a broken handshake. So here the login waits for TLS, and no bookie accepts one before.
 */
public final class BookieSecurity {
  private static final String CONTEXT = "coref.tlsContext";

  private BookieSecurity() {}

  public static void configure(ClientConfiguration settings, NodeConfig node) throws IOException {
    Optional<NodeTls> tls = NodeTls.of(node);
    Class<?> login = tls.isPresent() ? LoginAfterTls.class : SASLClientProviderFactory.class;
    settings.setClientAuthProviderFactoryClass(login.getName());
    if (tls.isPresent()) {
      settings.setTLSProviderFactoryClass(Handlers.class.getName());
      settings.setProperty(
          CONTEXT, SslContextBuilder.forClient().trustManager(tls.get().trustManagers()).build());
    }
  }

  public static void configure(ServerConfiguration settings, NodeConfig node) throws IOException {
    Optional<NodeTls> tls = NodeTls.of(node);
    Class<?> login = tls.isPresent() ? LoginOnlyOverTls.class : SASLBookieAuthProviderFactory.class;
    settings.setBookieAuthProviderFactoryClass(login.getName());
    if (tls.isPresent()) {
      settings.setTLSProviderFactoryClass(Handlers.class.getName());
      settings.setProperty(
          CONTEXT, SslContextBuilder.forServer(tls.get().keyManagers()).startTls(true).build());
    }
  }

  /** The stock factory would read the files and build a context anew for each bookie. */
  public static final class Handlers implements SecurityHandlerFactory {
    private static final int TIMEOUT_SECONDS = 2;

    private SslContext context;
    private ByteBufAllocator allocator;

    @Override
    public String getHandlerName() {
      return "tls";
    }

    @Override
    @SuppressWarnings("rawtypes") // As in the interface.
    public void init(NodeType type, AbstractConfiguration settings, ByteBufAllocator buffers) {
      context = (SslContext) settings.getProperty(CONTEXT);
      allocator = buffers;
    }

    @Override
    public SslHandler newTLSHandler() {
      SslHandler handler = context.newHandler(allocator);
      if (context.isClient()) {
        handler.setHandshakeTimeout(TIMEOUT_SECONDS, SECONDS);
      }
      // Closing waits for no silent peer.
      handler.setCloseNotifyFlushTimeoutMillis(1);
      return handler;
    }
  }

  /**
   * The client's side. It also hangs up on a bookie that accepts the connection and then is silent,
   * as a paused one is. BookKeeper ignores its own setting for that, and waits as long as for a
   * read.
   */
  public static final class LoginAfterTls extends SASLClientProviderFactory {
    private static final int FURTHER_MILLIS_FOR_TLS = 1000;

    private long timeoutMillis;

    @Override
    public void init(ClientConfiguration settings) throws IOException {
      super.init(settings);
      timeoutMillis = settings.getClientConnectTimeoutMillis() + FURTHER_MILLIS_FOR_TLS;
    }

    @Override
    public ClientAuthProvider newProvider(ClientConnectionPeer bookie, GenericCallback<Void> done) {
      ClientAuthProvider sasl = super.newProvider(bookie, done);
      CompletableFuture<Boolean> secured = new CompletableFuture<>();
      var unused =
          secured
              .completeOnTimeout(false, timeoutMillis, MILLISECONDS)
              .thenAccept(
                  inTime -> {
                    if (!inTime) {
                      bookie.disconnect();
                    }
                  });
      return new ClientAuthProvider() {
        private GenericCallback<AuthToken> sendFirstToken;

        @Override
        public void init(GenericCallback<AuthToken> send) {
          sendFirstToken = send;
        }

        @Override
        public void onProtocolUpgrade() {
          secured.complete(true);
          sasl.init(sendFirstToken);
        }

        @Override
        public void process(AuthToken token, GenericCallback<AuthToken> send) {
          sasl.process(token, send);
        }

        /** Or else the timeout would end the next connection to that bookie. */
        @Override
        public void close() {
          secured.complete(true);
        }
      };
    }
  }

  /** The bookie's side. */
  public static final class LoginOnlyOverTls extends SASLBookieAuthProviderFactory {
    @Override
    public BookieAuthProvider newProvider(BookieConnectionPeer client, GenericCallback<Void> done) {
      BookieAuthProvider sasl = super.newProvider(client, done);
      return (token, reply) -> {
        if (client.isSecure()) {
          sasl.process(token, reply);
        } else {
          reply.operationComplete(BKException.Code.UnauthorizedAccessException, null);
        }
      };
    }
  }
}
