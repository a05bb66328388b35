package coref.cluster.storage;

import coref.cluster.node.NodeConfig;
import coref.store.Storage;
import java.io.IOException;
import org.apache.curator.framework.CuratorFramework;

/** One process's handle on the cluster's storage. */
public abstract class ClusterStorage implements Storage {
  /** Opens the storage, at epoch 0 if it is new. Closing it leaves the client open. */
  public static ClusterStorage open(NodeConfig node, CuratorFramework curator) throws IOException {
    throw new IOException("The cluster's storage is not written yet");
  }

  /** The same storage, whose pointer publishes for as long as the leader's znode exists. */
  public abstract Storage ledBy(String leaderZnode);
}
