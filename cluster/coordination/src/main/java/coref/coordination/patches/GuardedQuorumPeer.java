package coref.coordination.patches;

import static com.google.common.base.Preconditions.checkState;
import static coref.coordination.zookeeper.VoterStatus.DigestAgreement.SAME;

import coref.config.ClusterSecret;
import coref.config.NodeConfig;
import coref.coordination.zookeeper.ZooKeeperClients;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import javax.security.sasl.SaslException;
import org.apache.jute.InputArchive;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.admin.AdminServer.AdminServerException;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;
import org.apache.zookeeper.server.quorum.QuorumPeerMain;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A ZooKeeper server with guards on its ports, its log and its tree. */
public abstract class GuardedQuorumPeer extends QuorumPeer {
  private static final Logger LOG = LoggerFactory.getLogger(GuardedQuorumPeer.class);

  private final NodeConfig node;
  private final ClusterSecret secret;

  GuardedQuorumPeer(NodeConfig node) throws IOException {
    this.node = node;
    this.secret = node.secret();
  }

  /** Runs ZooKeeper's server with this peer in place of its own, until it ends. */
  public void serve(QuorumPeerConfig config) throws IOException, AdminServerException {
    new QuorumPeerMain() {
      @Override
      protected QuorumPeer getQuorumPeer() {
        return GuardedQuorumPeer.this;
      }
    }.runFromConfig(config);
  }

  /** It takes the plain one's place, which a change of voters expects to be filled. */
  @Override
  public void setSecureCnxnFactory(ServerCnxnFactory secure) {
    if (secure != null) {
      setCnxnFactory(secure);
    }
  }

  /** ZooKeeper calls this once all is set up, and before any port is open. */
  @Override
  public void initialize() throws SaslException {
    super.initialize();
    ShortLoginServer.install(this);
  }

  @Override
  public void setCnxnFactory(ServerCnxnFactory factory) {
    if (factory != null) {
      new ClientPortGuard(secret, ZooKeeperClients.sessionMillis(node)).install(factory);
    }
    super.setCnxnFactory(factory);
  }

  @Override
  public void setTxnFactory(FileTxnSnapLog usual) {
    try {
      super.setTxnFactory(new FailStopTxnLog(usual.getSnapDir().getParentFile()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  final FailStopTxnLog txnLog() {
    return (FailStopTxnLog) getTxnFactory();
  }

  /** To be called every second, since a voter that logs nothing would not miss its files. */
  public void checkFiles() {
    if (txnLog() != null) {
      txnLog().checkFiles();
    }
  }

  @Override
  public void setCurrentEpoch(long term) throws IOException {
    txnLog().beginTerm(term, () -> super.setCurrentEpoch(term));
  }

  /** ZooKeeper first calls this between reading the disk and starting this thread. */
  @Override
  public synchronized void startLeaderElection() {
    if (getState() == State.NEW) {
      dropUnsupportedTerm();
    }
    super.startLeaderElection();
  }

  private void dropUnsupportedTerm() {
    try {
      long claimed = getCurrentEpoch();
      long supported = txnLog().supportedTerm(claimed);
      if (supported < claimed) {
        LOG.error(
            "This voter's files lack what term {} began with. They count as of term {}",
            claimed,
            supported);
        setCurrentEpoch(supported);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void setAcceptedEpoch(long term) throws IOException {
    txnLog().updateTerm(() -> super.setAcceptedEpoch(term));
  }

  @Override
  public void setZKDatabase(ZKDatabase usual) {
    super.setZKDatabase(
        new ZKDatabase(getTxnFactory()) {
          @Override
          public DataTree createDataTree() {
            return new DigestTrackingDataTree();
          }

          @Override
          public void deserializeSnapshot(InputArchive sent) throws IOException {
            txnLog().forgetLogged();
            super.deserializeSnapshot(sent);
          }

          /** Each read begins with this. */
          @Override
          public DataNode getNode(String path) {
            requireSoundTree();
            return super.getNode(path);
          }
        });
  }

  /** Fails a client's read, in the seconds before a follower with a wrong tree is ended. */
  private void requireSoundTree() {
    checkState(
        getPeerState() == ServerState.LEADING || tree().agreement() == SAME,
        "This voter's tree differs from the leader's");
  }

  final DigestTrackingDataTree tree() {
    return (DigestTrackingDataTree) getZkDb().getDataTree();
  }

  /** The children of a znode in this voter's own tree. */
  public List<String> childrenOf(String znode) {
    try {
      return tree().getChildren(znode, null, null);
    } catch (KeeperException.NoNodeException e) {
      return List.of();
    }
  }

  /** The last transaction that changed the znode in this voter's own tree, or 0. */
  public long lastChangeOf(String znode) {
    DataNode found = tree().getNode(znode);
    return found == null ? 0 : found.stat.getMzxid();
  }
}
