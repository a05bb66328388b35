package coref.workers;

import coref.dataflow.WorkerFailure;
import coref.workers.protocol.Failure;

/** A stage cannot be finished, so that its epoch has to be built again from the start. */
final class AttemptFailedException extends RuntimeException implements WorkerFailure {
  private static final long serialVersionUID = 1L;

  enum Reason {
    /** A task has thrown on two nodes, and not for input or output. */
    BUG,
    OUT_OF_MEMORY,
    /** Tasks have failed on several nodes, as they do when the disks are full. */
    INPUT_OUTPUT,
    /** Workers were lost or refused their orders. Nothing points at the mentions. */
    MACHINES;

    static Reason of(Failure failure) {
      return switch (failure.kind()) {
        case BUG -> BUG;
        case INPUT_OUTPUT -> INPUT_OUTPUT;
        case UNREACHABLE, SILENT, WITHDRAWN, REFUSED, DEPOSED -> MACHINES;
      };
    }
  }

  final Reason reason;

  /**
   * @param cause what a task threw, or null
   */
  AttemptFailedException(String stage, Reason reason, String message, Throwable cause) {
    super("Stage " + stage + " failed: " + message, cause);
    this.reason = reason;
  }

  @Override
  public boolean isOutOfMemory() {
    return reason == Reason.OUT_OF_MEMORY;
  }

  @Override
  public boolean isBug() {
    return reason == Reason.BUG;
  }
}
