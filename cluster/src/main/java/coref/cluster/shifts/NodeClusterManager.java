package coref.cluster.shifts;

import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.ExternalClusterManager;
import org.apache.spark.scheduler.SchedulerBackend;
import org.apache.spark.scheduler.TaskScheduler;
import org.apache.spark.scheduler.TaskSchedulerImpl;
import org.apache.spark.scheduler.cluster.CoarseGrainedSchedulerBackend;

/**
 * Tells Spark that its executors come by themselves. Each node's supervisor keeps one running, and
 * it finds the driver through ZooKeeper, so there is neither a Spark master nor a Spark worker.
 * Spark finds this class as a service.
 */
public final class NodeClusterManager implements ExternalClusterManager {
  static final String URL = "coref";

  /** Peers name it when they authenticate. */
  static final String APPLICATION = "coref";

  @Override
  public boolean canCreate(String url) {
    return url.equals(URL);
  }

  @Override
  public TaskScheduler createTaskScheduler(SparkContext spark, String url) {
    return new TaskSchedulerImpl(spark);
  }

  @Override
  public SchedulerBackend createSchedulerBackend(
      SparkContext spark, String url, TaskScheduler scheduler) {
    return new CoarseGrainedSchedulerBackend((TaskSchedulerImpl) scheduler, spark.env().rpcEnv()) {
      @Override
      public String applicationId() {
        return APPLICATION;
      }

      @Override
      public String logName() {
        return CoarseGrainedSchedulerBackend.class.getName();
      }
    };
  }

  @Override
  public void initialize(TaskScheduler scheduler, SchedulerBackend backend) {
    ((TaskSchedulerImpl) scheduler).initialize(backend);
  }
}
