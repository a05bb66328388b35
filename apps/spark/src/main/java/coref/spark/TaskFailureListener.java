package coref.spark;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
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
final class TaskFailureListener extends SparkListener {
  /** An executor exits with 52 after an OutOfMemoryError, or 3 with ExitOnOutOfMemoryError. */
  private static final Pattern OUT_OF_MEMORY =
      Pattern.compile("OutOfMemoryError|OOMKilled|(?:code|status):? (?:52|3)\\b");

  /**
   * A lack of memory, or a bug, ends the stage once this many executors have met it. Spark would go
   * on: recompute all that each dead executor held, or wait for a node that has to fetch the shard.
   */
  private static final int MAX_FAILED_EXECUTORS = 2;

  private final Set<String> executorsOutOfMemory = new HashSet<>();
  private final Map<String, Set<String>> executorsWithBugByTask = new HashMap<>();
  private Future<?> job;
  private String reason;
  private Throwable thrown;

  /** Forgets earlier failures, and cancels this job if trying again seems useless. */
  synchronized void watch(Future<?> job) {
    this.job = job;
    reason = null;
    thrown = null;
    executorsOutOfMemory.clear();
    executorsWithBugByTask.clear();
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
      if (failure.exception().isDefined() && !involvesIo(failure.exception().get())) {
        recordBug(
            end.stageId() + "/" + end.taskInfo().partitionId(),
            executor,
            failure.exception().get());
      }
    } else if (end.reason() instanceof ExecutorLostFailure lost) {
      record(executor, lost.toErrorString());
    }
  }

  private synchronized void record(String executor, String latest) {
    if (executorsOutOfMemory.isEmpty()) {
      reason = latest;
    }
    if (isOutOfMemory(latest)) {
      count(executorsOutOfMemory, executor);
    }
  }

  private synchronized void recordBug(String task, String executor, Throwable bug) {
    thrown = bug;
    count(executorsWithBugByTask.computeIfAbsent(task, any -> new HashSet<>()), executor);
  }

  private void count(Set<String> failed, String executor) {
    if (failed.add(executor) && failed.size() == MAX_FAILED_EXECUTORS && job != null) {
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
        thrown == null ? fromSpark : thrown);
  }

  private static boolean isOutOfMemory(String reason) {
    return OUT_OF_MEMORY.matcher(reason).find();
  }

  /** Such a failure may be the node's own, as with a full disk. */
  private static boolean involvesIo(Throwable failure) {
    return failure != null && (failure instanceof IOException || involvesIo(failure.getCause()));
  }

  private static Throwable rootCause(Throwable failure) {
    return failure.getCause() == null ? failure : rootCause(failure.getCause());
  }
}
