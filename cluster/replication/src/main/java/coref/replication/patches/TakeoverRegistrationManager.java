package coref.replication.patches;

import coref.coordination.zookeeper.ZooKeeperClients;
import java.io.IOException;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.discover.ZKRegistrationManager;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;

/**
 * Registers a bookie in place of its own earlier session. BookKeeper would wait for that session to
 * expire, and exit if it does not in time, as after an election: every bookie would then restart.
 */
public final class TakeoverRegistrationManager extends ZKRegistrationManager {
  private final ZooKeeper zooKeeper;

  public TakeoverRegistrationManager(ServerConfiguration settings, ZooKeeper zooKeeper) {
    super(settings, zooKeeper);
    this.zooKeeper = zooKeeper;
  }

  /** Returns whether this session has the znode already. */
  @Override
  protected boolean checkRegNodeAndWaitExpired(String znode) throws IOException {
    return ZooKeeperClients.call(
        () -> {
          try {
            Stat stat = new Stat();
            zooKeeper.getData(znode, false, stat);
            if (stat.getEphemeralOwner() == zooKeeper.getSessionId()) {
              return true;
            }
            zooKeeper.delete(znode, -1);
          } catch (KeeperException.NoNodeException e) {
            // The earlier session has expired, or there was none.
          }
          return false;
        });
  }
}
