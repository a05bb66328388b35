package coref.cluster.storage;

import coref.cluster.node.NodeConfig;
import coref.store.Blobs;
import coref.store.EpochPointer;
import coref.store.IngestLog;
import coref.store.Storage;
import java.io.IOException;
import java.util.Optional;
import org.apache.curator.framework.CuratorFramework;

/** One process's handle on the cluster's storage. Thread-safe. */
public final class ClusterStorage implements Storage {
  private final CuratorFramework curator;
  private final LazyLedgers ledgers;
  private final LatestEpoch latest;
  private final LedgerLog log;
  private final Optional<String> leaderZnode;

  private ClusterStorage(
      CuratorFramework curator,
      LazyLedgers ledgers,
      LatestEpoch latest,
      Optional<String> leaderZnode) {
    this.curator = curator;
    this.ledgers = ledgers;
    this.latest = latest;
    this.log = new LedgerLog(ledgers);
    this.leaderZnode = leaderZnode;
  }

  /**
   * Returns at once, and connects in the background: calls fail while the cluster is out of reach.
   * A new cluster is at epoch 0. Closing the storage leaves the given client open.
   */
  public static ClusterStorage open(NodeConfig node, CuratorFramework curator) throws IOException {
    return new ClusterStorage(
        curator, new LazyLedgers(node), new LatestEpoch(node), Optional.empty());
  }

  /**
   * A view of this storage whose pointer publishes for as long as the leader's znode exists. It
   * needs no closing.
   */
  public Storage ledBy(String leaderZnode) {
    return new ClusterStorage(curator, ledgers, latest, Optional.of(leaderZnode));
  }

  @Override
  public IngestLog log() {
    return log;
  }

  @Override
  public Blobs blobs() {
    return new LedgerBlobs(ledgers);
  }

  @Override
  public EpochPointer pointer() {
    return new ZooKeeperPointer(curator, latest, leaderZnode);
  }

  @Override
  public void close() {
    if (leaderZnode.isEmpty()) {
      latest.close();
      ledgers.close();
    }
  }
}
