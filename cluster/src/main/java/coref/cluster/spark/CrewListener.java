package coref.cluster.spark;

import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerExecutorAdded;
import org.apache.spark.scheduler.SparkListenerExecutorMetricsUpdate;
import org.apache.spark.scheduler.SparkListenerExecutorRemoved;

/** Tells the crew what Spark finds out about its executors. */
final class CrewListener extends SparkListener {
  private final Crew crew;

  CrewListener(Crew crew) {
    this.crew = crew;
  }

  @Override
  public void onExecutorAdded(SparkListenerExecutorAdded event) {
    int cores = event.executorInfo().totalCores() / SparkExecutor.SLOTS_A_CORE;
    crew.joined(event.executorInfo().executorHost(), event.executorId(), cores);
  }

  /** Each heartbeat brings one. */
  @Override
  public void onExecutorMetricsUpdate(SparkListenerExecutorMetricsUpdate event) {
    crew.heard(event.execId());
  }

  @Override
  public void onExecutorRemoved(SparkListenerExecutorRemoved event) {
    crew.left(event.executorId());
  }
}
