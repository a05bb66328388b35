package coref.node.election;

import com.fasterxml.jackson.databind.ObjectMapper;
import coref.coordination.zookeeper.ZooKeeperClients;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.KeeperException;

/**
 * What the distributor tells operators. It is a few seconds old at most.
 *
 * @param leader the id of its node
 * @param executors the nodes whose workers answer it
 * @param slow those of them that it gives no tasks for now
 * @param backlog how many mentions the epoch under way took from the log; 0 between epochs
 * @param working whether an epoch is under way, or maintenance such as a rebuild
 * @param stage the stage under way, or null
 * @param stalled whether an epoch is under way, and nothing has moved for half a minute
 * @param lastError why the workers cannot run epochs, or else why the last attempt at one failed;
 *     or null
 * @param chainBytes the most text that decisions may join in one entity, by the smallest worker
 */
public record DistributorStatus(
    String leader,
    List<String> executors,
    List<String> slow,
    long backlog,
    boolean working,
    String stage,
    boolean stalled,
    String lastError,
    long chainBytes) {

  static final String PATH = "/coref/distributor/status";

  private static final ObjectMapper JSON = new ObjectMapper();

  /** Empty while nobody leads. */
  public static Optional<DistributorStatus> read(CuratorFramework curator) throws IOException {
    return ZooKeeperClients.call(
        () -> {
          try {
            byte[] json = curator.getData().forPath(PATH);
            return Optional.of(JSON.readValue(json, DistributorStatus.class));
          } catch (KeeperException.NoNodeException e) {
            return Optional.empty();
          }
        });
  }

  byte[] toBytes() throws IOException {
    return JSON.writeValueAsBytes(this);
  }
}
