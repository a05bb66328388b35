package coref.dataflow;

/**
 * Counts the bytes that one task holds: its messages, its writes, and what it unpacks from them.
 * The count depends only on the task's input, so a task that is run again ends in the same way.
 */
public final class MemoryBudget {
  private long limit = Long.MAX_VALUE;
  private long held;
  private long peak;
  private boolean exceeded;

  /** Stops a task that holds more than its limit. */
  public static final class BudgetExceededException extends RuntimeException {
    private static final long serialVersionUID = 1L;
  }

  /** There is no limit until this is called. */
  public void limit(long bytes) {
    limit = bytes;
  }

  /** Counts the bytes in. Throws {@link BudgetExceededException} if that is over the limit. */
  public void reserve(long bytes) {
    held += bytes;
    peak = Math.max(peak, held);
    if (held > limit) {
      exceeded = true;
      throw new BudgetExceededException();
    }
  }

  boolean wasExceeded() {
    return exceeded;
  }

  /** The most that was ever held. */
  public long peak() {
    return peak;
  }

  public void release(long bytes) {
    held -= bytes;
  }
}
