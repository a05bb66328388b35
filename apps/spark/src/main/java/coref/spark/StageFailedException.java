package coref.spark;

/** Spark has given up on a stage, after as many attempts as it is configured to make. */
public final class StageFailedException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final boolean outOfMemory;

  StageFailedException(String stage, String reason, boolean outOfMemory, Throwable cause) {
    super("Stage " + stage + " failed: " + reason, cause);
    this.outOfMemory = outOfMemory;
  }

  /** Whether a task or its executor ran out of memory. */
  public boolean isOutOfMemory() {
    return outOfMemory;
  }
}
