package coref.cluster.spark;

import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.TaskLocality;
import org.apache.spark.scheduler.TaskSchedulerImpl;
import org.apache.spark.scheduler.TaskSet;
import org.apache.spark.scheduler.TaskSetManager;
import org.apache.spark.util.SystemClock;
import scala.Enumeration;
import scala.Option;
import scala.Tuple3;

/**
 * Spark's scheduler with one change: a task runs only on the executor that it names. Left alone,
 * Spark gives a waiting task to any idle executor, which would first have to fetch its shards.
 */
final class PinnedScheduler extends TaskSchedulerImpl {
  PinnedScheduler(SparkContext spark) {
    super(spark);
  }

  @Override
  public TaskSetManager createTaskSetManager(TaskSet tasks, int maxFailures) {
    return new TaskSetManager(this, tasks, maxFailures, healthTrackerOpt(), new SystemClock()) {
      @Override
      public Option<Tuple3<Object, Enumeration.Value, Object>> dequeueTaskHelper(
          String executor, String host, Enumeration.Value farthest, boolean speculative) {
        return super.dequeueTaskHelper(executor, host, TaskLocality.PROCESS_LOCAL(), speculative);
      }

      @Override
      public String logName() {
        return TaskSetManager.class.getName();
      }
    };
  }

  /** Under our name, Spark's lines about every task would be logged. */
  @Override
  public String logName() {
    return TaskSchedulerImpl.class.getName();
  }
}
