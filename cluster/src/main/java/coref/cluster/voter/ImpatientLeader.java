package coref.cluster.voter;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.LeaderZooKeeperServer;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.auth.QuorumAuthServer;

/**
 * A leader admits followers one at a time. So one that falls silent while it logs in would keep all
 * the others out until the election has failed.
 */
final class ImpatientLeader extends Leader {
  private static final int LOGIN_MILLIS = 1_000;

  ImpatientLeader(QuorumPeer peer, LeaderZooKeeperServer server) throws IOException {
    super(peer, server);
  }

  @Override
  public QuorumAuthServer getQuorumAuthServer() {
    QuorumAuthServer usual = super.getQuorumAuthServer();
    return new QuorumAuthServer() {
      @Override
      public void authenticate(Socket socket, DataInputStream in) throws IOException {
        int patience = socket.getSoTimeout();
        socket.setSoTimeout(LOGIN_MILLIS);
        usual.authenticate(socket, in);
        socket.setSoTimeout(patience);
      }

      @Override
      public void shutdown() {
        usual.shutdown();
      }
    };
  }
}
