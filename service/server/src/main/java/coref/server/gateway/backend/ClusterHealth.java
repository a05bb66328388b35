package coref.server.gateway.backend;

/**
 * The cluster's health in figures, for alerts. {@code /v1/status} has the names behind them.
 *
 * @param nodesDown those that are away, until they return or are drained
 * @param missingCopies the ledgers and shards that lack a copy
 * @param voters those that are level with ZooKeeper's leader
 * @param epochMentions how many mentions the epoch under way took from the log
 * @param warnings those of the status, such as on zones or on this node's certificate
 */
public record ClusterHealth(
    long nodesUp,
    long nodesDown,
    int writableBookies,
    int refillingBookies,
    long missingCopies,
    int voters,
    boolean distributorElected,
    int executors,
    long epochMentions,
    int warnings) {}
