package coref.rpc;

/** What this process is to its node, which decides how it asks the voters. */
public enum ProcessRole {
  /** A supervisor or a command, which asks for itself. */
  INDEPENDENT,
  /** Started by a supervisor, which asks on its behalf. */
  CHILD,
  /** It calls the other voters at a port of their own, and so never queues behind other nodes. */
  VOTER;

  private static volatile ProcessRole own = INDEPENDENT;

  /** To be called as the process starts. */
  public void assume() {
    own = this;
  }

  public boolean isOwn() {
    return own == this;
  }
}
