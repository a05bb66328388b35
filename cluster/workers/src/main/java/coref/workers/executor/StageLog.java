package coref.workers.executor;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import coref.dataflow.Stage;
import coref.rpc.Scheduler;
import coref.workers.protocol.Outcome;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs when one worker began and ended a stage. {@code bench/ladder/timeline} joins the lines of
 * all workers.
 *
 * <p>It is off unless {@code COREF_STAGE_LOG=debug}, since a feed runs dozens of stages a second.
 * Turn it on to see where a cluster's time goes: see journal/where-the-time-goes.md.
 */
final class StageLog {
  private static final Logger LOG = LoggerFactory.getLogger(StageLog.class);

  private final Scheduler clock;
  private final long began;
  private volatile long tasksMillis;

  StageLog(Scheduler clock) {
    this.clock = clock;
    began = clock.nanoTime();
  }

  void onTasksDone() {
    tasksMillis = clock.since(began).toMillis();
  }

  /** The stage's tasks are done, and their mail is with its recipients or relays. */
  void onMailDelivered(long attempt, int number, Supplier<Stage> stage, Outcome own) {
    if (LOG.isDebugEnabled() && !own.failed() && own.shardsRun > 0) {
      LOG.debug(
          "at={} attempt={} stage={} shards={} tasks={} all={} cpu={} slowest={} sent={} name={}",
          System.currentTimeMillis(),
          attempt,
          number,
          own.shardsRun,
          tasksMillis,
          clock.since(began).toMillis(),
          NANOSECONDS.toMillis(own.lastNodeCpuNanos),
          NANOSECONDS.toMillis(own.slowestShardNanos),
          own.bytesSent,
          stage.get().name());
    }
  }
}
