package coref.store.worker;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.MemoryBudget;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.inference.context.ShardOverflowException;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * Holds every task to a number of bytes. A task stops when its {@link MemoryBudget} is spent, and
 * the senders notice a shard that would be sent too much, before that shard fetches it. Either way
 * {@link #run} throws {@link ShardOverflowException}.
 *
 * @param peaks is told the most that each task has held, if there is {@link #NO_LIMIT}
 * @param light whether the stages count as {@linkplain Stage#isLight light}
 */
public record MemoryBoundedWorkers(
    Workers workers, long taskBytes, LongConsumer peaks, boolean light) implements Workers {
  public static final long NO_LIMIT = Long.MAX_VALUE;

  private static final String PEAK = "peak of shard ";
  private static final String STOPPED = "tasks over their budget";
  private static final String EXCESS = "excess for shard ";

  public MemoryBoundedWorkers(Workers workers, long taskBytes) {
    this(workers, taskBytes, peak -> {}, false);
  }

  /** So many tasks at once may hold what one does otherwise. */
  public static MemoryBoundedWorkers light(Workers workers, long taskBytes, int tasks) {
    return new MemoryBoundedWorkers(workers, taskBytes / tasks, peak -> {}, true);
  }

  @Override
  public Sharding sharding() {
    return workers.sharding();
  }

  @Override
  public Counters run(Stage stage) {
    Counters counters = workers.run(new MemoryBoundedStage(stage, taskBytes, light));
    Counters own = new Counters();
    for (Map.Entry<String, Long> sum : counters.sums().entrySet()) {
      boolean excess = sum.getKey().startsWith(EXCESS);
      if (sum.getKey().equals(STOPPED) || (excess && sum.getValue() > taskBytes / 2)) {
        throw new ShardOverflowException(
            "%s needs more than a task's %d bytes (%s: %d)"
                .formatted(stage.name(), taskBytes, sum.getKey(), sum.getValue()));
      }
      if (sum.getKey().startsWith(PEAK)) {
        peaks.accept(sum.getValue());
      } else if (!excess) {
        own.add(sum.getKey(), sum.getValue());
      }
    }
    counters.encodedReports().forEach(own::addEncodedReport);
    return own;
  }

  private record MemoryBoundedStage(Stage stage, long taskBytes, boolean isLight) implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      exchange.budget().limit(taskBytes);
      try {
        stage.run(shard, exchange, counters);
        exchange.flush();
      } catch (MemoryBudget.BudgetExceededException e) {
        // Not rethrown, since the engine would only run the task again.
        counters.add(STOPPED, 1);
      }
      exchange.budget().limit(NO_LIMIT);
      if (taskBytes == NO_LIMIT) {
        counters.add(PEAK + shard.index(), exchange.budget().peak());
      }
      // Counting the bytes between every pair of shards would be all-to-all, so only those above an
      // allowance are reported. Together the allowances are half a task's budget.
      int shards = shard.sharding().shards();
      long allowance = taskBytes / 2 / shards;
      for (int to = 0; to < shards; to++) {
        if (exchange.bytesTo(to) > allowance) {
          counters.add(EXCESS + to, exchange.bytesTo(to) - allowance);
        }
      }
    }

    @Override
    public Channels channels() {
      return stage.channels();
    }

    @Override
    public boolean needsMail() {
      return stage.needsMail();
    }

    @Override
    public boolean waitsForStorage() {
      return stage.waitsForStorage();
    }

    @Override
    public String name() {
      return stage.name();
    }
  }
}
