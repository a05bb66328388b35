package coref.replication.log;

import coref.rpc.Scheduler;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;

/** A clock and an event loop that move only while the test waits. */
final class SimulatedScheduler implements Scheduler {
  private record Event(long nanos, long order, Runnable task) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::nanos).thenComparingLong(Event::order));
  private long now;
  private long order;

  @Override
  public long nanoTime() {
    return now;
  }

  @Override
  public void execute(Runnable task) {
    schedule(Duration.ZERO, task);
  }

  @Override
  public void schedule(Duration delay, Runnable task) {
    events.add(new Event(now + delay.toNanos(), order++, task));
  }

  @Override
  public <T> T await(CompletableFuture<T> result) {
    while (!result.isDone()) {
      now = events.element().nanos;
      events.remove().task.run();
    }
    return result.join();
  }
}
