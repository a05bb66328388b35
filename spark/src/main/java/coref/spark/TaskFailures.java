package coref.spark;

import java.util.regex.Pattern;
import org.apache.spark.ExceptionFailure;
import org.apache.spark.ExecutorLostFailure;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerTaskEnd;

/**
 * Remembers why tasks failed. Spark's own exception names only the last failure. If a task keeps
 * killing its executor, that is some other task's failure to fetch from the dead one.
 */
final class TaskFailures extends SparkListener {
  /** An executor exits with 52 after an OutOfMemoryError, or 3 with ExitOnOutOfMemoryError. */
  private static final Pattern OUT_OF_MEMORY =
      Pattern.compile("OutOfMemoryError|OOMKilled|(?:code|status):? (?:52|3)\\b");

  private String reason;

  @Override
  public void onTaskEnd(SparkListenerTaskEnd end) {
    if (end.reason() instanceof ExceptionFailure failure) {
      record(
          failure.exception().isDefined()
              ? rootCause(failure.exception().get()).toString()
              : failure.className() + ": " + failure.description());
    } else if (end.reason() instanceof ExecutorLostFailure lost) {
      record(lost.toErrorString());
    }
  }

  private synchronized void record(String latest) {
    if (reason == null || !isOutOfMemory(reason)) {
      reason = latest;
    }
  }

  synchronized void clear() {
    reason = null;
  }

  /** Events arrive on a thread of their own, so there may be no reason yet but Spark's. */
  synchronized StageFailedException explain(String stage, Exception fromSpark) {
    String text = reason == null ? rootCause(fromSpark).toString() : reason;
    boolean outOfMemory = isOutOfMemory(text);
    String firstLine = text.lines().findFirst().orElse("");
    return new StageFailedException(
        stage,
        outOfMemory ? "an executor ran out of memory: " + firstLine : firstLine,
        outOfMemory,
        fromSpark);
  }

  private static boolean isOutOfMemory(String reason) {
    return OUT_OF_MEMORY.matcher(reason).find();
  }

  private static Throwable rootCause(Throwable failure) {
    return failure.getCause() == null ? failure : rootCause(failure.getCause());
  }
}
