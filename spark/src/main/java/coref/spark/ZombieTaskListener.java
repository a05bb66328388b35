package coref.spark;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerStageCompleted;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.scheduler.SparkListenerTaskStart;
import org.apache.spark.scheduler.StageInfo;

/** The tasks of a failed attempt at a map stage, which Spark lets run even after their job ends. */
final class ZombieTaskListener extends SparkListener {
  private record StageAttempt(int stage, int number) {}

  private final Map<Long, StageAttempt> running = new HashMap<>();
  private final Set<StageAttempt> failed = new HashSet<>();

  @Override
  public synchronized void onTaskStart(SparkListenerTaskStart start) {
    running.put(
        start.taskInfo().taskId(), new StageAttempt(start.stageId(), start.stageAttemptId()));
  }

  @Override
  public synchronized void onTaskEnd(SparkListenerTaskEnd end) {
    running.remove(end.taskInfo().taskId());
  }

  @Override
  public synchronized void onStageCompleted(SparkListenerStageCompleted completed) {
    StageInfo stage = completed.stageInfo();
    if (stage.failureReason().isDefined()) {
      failed.add(new StageAttempt(stage.stageId(), stage.attemptNumber()));
    }
  }

  synchronized List<Long> ids() {
    return running.keySet().stream().filter(id -> failed.contains(running.get(id))).toList();
  }
}
