package coref.cluster.zookeeper;

import java.util.Map;

/**
 * What a supervisor tells on its {@link coref.cluster.config.StatusPort}.
 *
 * @param joined whether it is in touch with ZooKeeper, as a member
 * @param children the pid of each one that runs, by name
 */
public record NodeStatus(
    long pid, VoterEnsemble ensemble, boolean joined, Map<String, Long> children) {}
