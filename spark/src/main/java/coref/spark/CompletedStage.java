package coref.spark;

import java.util.List;

/**
 * One stage that has run on every shard.
 *
 * @param nanos its wall time, with any relays and recomputation that it waited for
 * @param tasks by shard
 * @param lastExecutor the one whose task ended last
 */
public record CompletedStage(String name, long nanos, List<TaskReport> tasks, String lastExecutor) {
  public long bytesSent() {
    return tasks.stream().mapToLong(TaskReport::bytesSent).sum();
  }

  public long exchangeNanos() {
    return tasks.stream().mapToLong(TaskReport::exchangeNanos).sum();
  }

  /** By shard. */
  public long[] stageNanos() {
    return tasks.stream().mapToLong(TaskReport::stageNanos).toArray();
  }
}
