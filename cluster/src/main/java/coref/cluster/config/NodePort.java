package coref.cluster.config;

/** The ports of a node. Each lies at its place in this list, counted from the node's base port. */
public enum NodePort {
  HTTP,
  SHARD_SERVER,
  VOTER_CLIENT,
  VOTER_QUORUM,
  VOTER_ELECTION,
  BOOKIE,
  SPARK_DRIVER,
  DRIVER_BLOCKS,
  EXECUTOR_BLOCKS,
  SUPERVISOR,
  VOTER_STATUS,
  SPARK_MASTER,
  MASTER_PAGES,
  SPARK_WORKER,
  WORKER_PAGES,
  DRIVER_PAGES;

  /** How many consecutive ports a node reserves. */
  public static final int BLOCK = 16;
}
