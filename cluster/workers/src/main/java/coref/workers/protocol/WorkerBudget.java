package coref.workers.protocol;

/**
 * What a worker has the memory for.
 *
 * @param passMentions of one shard, in one pass
 * @param heapBytes for whatever lasts for a pass
 */
public record WorkerBudget(long passMentions, long taskBytes, long heapBytes) {
  public static final WorkerBudget UNLIMITED =
      new WorkerBudget(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);

  /** What both have the memory for. */
  public WorkerBudget min(WorkerBudget other) {
    return new WorkerBudget(
        Math.min(passMentions, other.passMentions),
        Math.min(taskBytes, other.taskBytes),
        Math.min(heapBytes, other.heapBytes));
  }
}
