package coref.coordination.zookeeper;

import coref.rpc.StatusClient;
import java.util.Map;

/**
 * What a supervisor tells a {@link StatusClient}.
 *
 * @param cluster the id of its cluster, or empty text while it has none
 * @param joined whether it is in touch with ZooKeeper, as a member
 * @param children the pid of each one that runs, by name
 */
public record NodeStatus(
    long pid, String cluster, VoterEnsemble ensemble, boolean joined, Map<String, Long> children) {

  public boolean isStrangerTo(String other) {
    return !cluster.isEmpty() && !cluster.equals(other);
  }
}
