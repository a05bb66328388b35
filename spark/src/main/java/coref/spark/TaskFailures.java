package coref.spark;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Future;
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

  /** Spark would go on, and each death has it recompute all that the executor held. */
  private static final int MAX_EXECUTORS_OUT_OF_MEMORY = 2;

  private final Set<String> executorsOutOfMemory = new HashSet<>();
  private Future<?> job;
  private String reason;

  /** Forgets earlier failures, and cancels this job if it keeps running out of memory. */
  synchronized void watch(Future<?> job) {
    this.job = job;
    reason = null;
    executorsOutOfMemory.clear();
  }

  @Override
  public void onTaskEnd(SparkListenerTaskEnd end) {
    String executor = end.taskInfo().executorId();
    if (end.reason() instanceof ExceptionFailure failure) {
      record(
          executor,
          failure.exception().isDefined()
              ? rootCause(failure.exception().get()).toString()
              : failure.className() + ": " + failure.description());
    } else if (end.reason() instanceof ExecutorLostFailure lost) {
      record(executor, lost.toErrorString());
    }
  }

  private synchronized void record(String executor, String latest) {
    if (executorsOutOfMemory.isEmpty()) {
      reason = latest;
    }
    if (isOutOfMemory(latest)
        && executorsOutOfMemory.add(executor)
        && executorsOutOfMemory.size() == MAX_EXECUTORS_OUT_OF_MEMORY
        && job != null) {
      job.cancel(true);
    }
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
