package coref.dataflow;

/** An exception that tells of a failure in another process. */
public interface WorkerFailure {
  boolean isOutOfMemory();

  /** Whether a task threw something that has nothing to do with input or output. */
  default boolean isBug() {
    return false;
  }

  /** Whether memory ran out, in this process or in a worker's. */
  static boolean ranOutOfMemory(Throwable failure) {
    return failure instanceof OutOfMemoryError
        || (failure instanceof WorkerFailure remote && remote.isOutOfMemory())
        || (failure.getCause() != null && ranOutOfMemory(failure.getCause()));
  }
}
