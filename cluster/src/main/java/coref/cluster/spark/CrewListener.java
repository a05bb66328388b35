package coref.cluster.spark;

import org.apache.spark.ExceptionFailure;
import org.apache.spark.FetchFailed;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerExecutorAdded;
import org.apache.spark.scheduler.SparkListenerExecutorRemoved;
import org.apache.spark.scheduler.SparkListenerTaskEnd;

/** Tells the crew what Spark finds out about its executors. */
final class CrewListener extends SparkListener {
  private final Crew crew;

  CrewListener(Crew crew) {
    this.crew = crew;
  }

  @Override
  public void onExecutorAdded(SparkListenerExecutorAdded event) {
    crew.joined(
        event.executorInfo().executorHost(), event.executorId(), event.executorInfo().totalCores());
  }

  @Override
  public void onExecutorRemoved(SparkListenerExecutorRemoved event) {
    crew.left(event.executorId());
  }

  @Override
  public void onTaskEnd(SparkListenerTaskEnd event) {
    if (event.reason() instanceof ExceptionFailure failure) {
      crew.blame(event.taskInfo().executorId(), failure.className() + ": " + failure.description());
    } else if (event.reason() instanceof FetchFailed fetch && fetch.bmAddress() != null) {
      crew.blame(fetch.bmAddress().executorId(), "its output could not be fetched");
    }
  }
}
