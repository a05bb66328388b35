package coref.workers.executor;

import coref.workers.protocol.EncodedStage;
import coref.workers.protocol.Outcome;
import coref.workers.protocol.OutcomeCollector;
import java.util.Collection;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** Runs a node's tasks of one stage. Thread-safe. */
final class TaskQueue {
  /** Tasks overlap only if together they hold no more of the heap than one for each core may. */
  private static final int OVERLAP_HEAP_DIVISOR = 4;

  /** Mail takes up to about so many times its bytes, once it is decoded and applied. */
  private static final int MAIL_EXPANSION = 8;

  private record Task(ResidentShard shard, CompletableFuture<Outcome> outcome) {}

  private final Collection<ResidentShard> shards;
  private final Machine machine;
  private final Function<ResidentShard, Outcome> runner;
  private final Queue<Task> waiting = new ConcurrentLinkedQueue<>();

  /**
   * @param runner runs a shard's task unless it has a result, and sends its mail. It never throws
   */
  TaskQueue(
      Collection<ResidentShard> shards, Machine machine, Function<ResidentShard, Outcome> runner) {
    this.shards = shards;
    this.machine = machine;
    this.runner = runner;
  }

  /** Completes when each shard has its result. */
  CompletableFuture<Outcome> run() {
    OutcomeCollector all = new OutcomeCollector();
    for (ResidentShard shard : shards) {
      Task task = new Task(shard, new CompletableFuture<>());
      waiting.add(task);
      all.expect(task.outcome);
    }
    for (int core = 0; core < Math.min(machine.coreCount(), shards.size()); core++) {
      machine.cores().execute(() -> runNext(machine.cores()));
    }
    return all.close();
  }

  /**
   * Has several tasks share each core, so that one computes while others wait for the storage.
   * Called on the mail thread, after {@link #run}.
   */
  void overlap(int stage) {
    long bytes =
        shards.stream()
            .mapToLong(shard -> shard.writtenBytes() + MAIL_EXPANSION * shard.mailBytes(stage))
            .sum();
    if (bytes <= machine.heapBytes() / OVERLAP_HEAP_DIVISOR) {
      int threads =
          Math.min(shards.size(), EncodedStage.OVERLAPPED_TASKS_PER_CORE * machine.coreCount());
      for (int thread = machine.coreCount(); thread < threads; thread++) {
        machine.spareThreads().execute(() -> runNext(machine.spareThreads()));
      }
    }
  }

  private void runNext(Executor threads) {
    Task task = waiting.poll();
    if (task != null) {
      task.outcome.complete(runner.apply(task.shard));
    }
    if (!waiting.isEmpty()) {
      threads.execute(() -> runNext(threads));
    }
  }
}
