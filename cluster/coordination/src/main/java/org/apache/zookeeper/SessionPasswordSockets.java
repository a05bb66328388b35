package org.apache.zookeeper;

import java.io.IOException;
import java.util.Deque;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.proto.ConnectRequest;

/**
 * Sockets that ask for a new session with a password, where the stock ones send zeros. A voter's
 * {@code ClientPortGuard} demands it. They serve BookKeeper's own clients too, which offer no other
 * hook, and are in this package because the hook is private to it.
 */
public final class SessionPasswordSockets {
  private static volatile byte[] password;

  private SessionPasswordSockets() {}

  /** Sets the password for this JVM, and returns the value for {@code clientCnxnSocket}. */
  public static String install(byte[] forNewSessions, boolean tls) {
    password = forNewSessions;
    return (tls ? Netty.class : Nio.class).getName();
  }

  /** The request to connect has just been put first, and has not been serialized yet. */
  private static void addPassword(Deque<ClientCnxn.Packet> outgoing) {
    ClientCnxn.Packet first = outgoing.peekFirst();
    if (first != null
        && first.request instanceof ConnectRequest connect
        && connect.getSessionId() == 0) {
      connect.setPasswd(password);
    }
  }

  static final class Nio extends ClientCnxnSocketNIO {
    Nio(ZKClientConfig config) throws IOException {
      super(config);
    }

    @Override
    void connectionPrimed() {
      addPassword(outgoingQueue);
      super.connectionPrimed();
    }
  }

  static final class Netty extends ClientCnxnSocketNetty {
    Netty(ZKClientConfig config) throws IOException {
      super(config);
    }

    @Override
    void connectionPrimed() {
      addPassword(outgoingQueue);
      super.connectionPrimed();
    }
  }
}
