package coref.cluster.zookeeper;

import coref.cluster.rpc.StatusClient;
import java.util.Map;

/**
 * What a supervisor tells a {@link StatusClient}.
 *
 * @param joined whether it is in touch with ZooKeeper, as a member
 * @param children the pid of each one that runs, by name
 */
public record NodeStatus(
    long pid, VoterEnsemble ensemble, boolean joined, Map<String, Long> children) {}
