package coref.spark;

import coref.inference.dataflow.WorkerFailure;

/** Spark has given up on a stage, after as many attempts as it is configured to make. */
public final class StageFailedException extends RuntimeException implements WorkerFailure {
  private static final long serialVersionUID = 1L;

  private final boolean outOfMemory;
  private final boolean bug;
  private final int failedExecutors;

  StageFailedException(
      String stage,
      String reason,
      boolean outOfMemory,
      boolean bug,
      int failedExecutors,
      Throwable cause) {
    super("Stage " + stage + " failed: " + reason, cause);
    this.outOfMemory = outOfMemory;
    this.bug = bug;
    this.failedExecutors = failedExecutors;
  }

  /** On how many executors its tasks failed. None, if the driver could not even start them. */
  public int failedExecutors() {
    return failedExecutors;
  }

  @Override
  public boolean isBug() {
    return bug;
  }

  /** Whether a task or its executor ran out of memory. */
  @Override
  public boolean isOutOfMemory() {
    return outOfMemory;
  }
}
