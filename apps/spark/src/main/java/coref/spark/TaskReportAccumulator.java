package coref.spark;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.apache.spark.util.AccumulatorV2;
import org.apache.spark.util.CollectionAccumulator;

/** One stage's accumulator on the driver. Tasks get plain, empty copies of it. */
final class TaskReportAccumulator extends CollectionAccumulator<TaskReport> {
  private static final long serialVersionUID = 1L;

  private final transient BitSet reported = new BitSet();
  private final transient CountDownLatch missing;

  TaskReportAccumulator(int shards) {
    missing = new CountDownLatch(shards);
  }

  /** Spark calls this for each task that succeeds, also for a second run of one. */
  @Override
  public synchronized void merge(AccumulatorV2<TaskReport, List<TaskReport>> ofTask) {
    super.merge(ofTask);
    for (TaskReport report : ofTask.value()) {
      if (!reported.get(report.shard())) {
        reported.set(report.shard());
        missing.countDown();
      }
    }
  }

  /** Whether every shard has reported, after waiting so long at most. */
  boolean awaitAll(long millis) throws InterruptedException {
    return missing.await(millis, MILLISECONDS);
  }
}
