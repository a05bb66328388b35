package coref.config;

/** The ports of a node. Firewalls and the stored addresses of voters rely on their offsets. */
public enum NodePort {
  HTTP(0),
  SHARD_SERVER(1),
  VOTER_CLIENT(2),
  VOTER_QUORUM(3),
  VOTER_ELECTION(4),
  BOOKIE(5),
  REPLICAS(6),
  /** As {@link #VOTER_STATUS}, for the other voters alone. */
  VOTER_PEERS(7),
  WORKER(8),
  SUPERVISOR(9),
  VOTER_STATUS(10);

  /** How many consecutive ports a node reserves. */
  public static final int BLOCK = 16;

  private final int offset;

  NodePort(int offset) {
    this.offset = offset;
  }

  /** How far it lies above the node's base port. */
  public int offset() {
    return offset;
  }
}
