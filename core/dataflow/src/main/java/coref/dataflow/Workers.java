package coref.dataflow;

/** Runs the stages of one epoch on every shard, with an exchange of messages after each. */
public interface Workers {
  Sharding sharding();

  /**
   * Runs the stage everywhere. What it sends is received by the next stage, and by no other.
   *
   * @throws ChannelException or a failure that it has caused, if mail would be lost
   */
  Counters run(Stage stage);
}
