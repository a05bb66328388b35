package coref.coordination.patches;

import java.net.InetSocketAddress;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;

/**
 * Makes the client port that the list of voters names speak only TLS. ZooKeeper 3.9 would keep that
 * port for plain connections, and want another. This way the list is the same with and without TLS.
 */
final class SecureClientPortConfig extends QuorumPeerConfig {
  @Override
  public InetSocketAddress getClientPortAddress() {
    return null;
  }

  @Override
  public InetSocketAddress getSecureClientPortAddress() {
    return super.getClientPortAddress();
  }
}
