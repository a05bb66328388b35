package coref.node.server;

import coref.coordination.process.ThreadPriority;
import coref.rpc.EventLoop;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;

/**
 * Gives the threads that a query passes through priority over all else on their node, for up to
 * half of a core. At normal priority they would queue behind compilers, collectors and the writing
 * of segments, and starve among processes that start. Beyond half a core their priority is normal
 * again, so that no flood of queries can starve the node's voter or its epochs.
 */
final class QueryPriority {
  private static final long PERIOD_MILLIS = 250;

  /** Pools start and end their threads at any time. Linux keeps 15 characters of a name. */
  private static final Pattern QUERY_THREADS =
      Pattern.compile("(vert.x-event|query-|newest-snapshot|latest-epoch|user-cache).*");

  private final Consumer<ThreadPriority> apply;
  private final ToLongFunction<Thread> cpuNanos;
  private Map<Thread, Long> usedByThen = Map.of();
  private long checkedAt;
  private ThreadPriority current;

  QueryPriority(Consumer<ThreadPriority> apply, ToLongFunction<Thread> cpuNanos, long now) {
    this.apply = apply;
    this.cpuNanos = cpuNanos;
    checkedAt = now;
  }

  static void start(EventLoop loop) {
    ThreadPriority.SERVER.applyToQuickCompilerAndCollector();
    ThreadMXBean clocks = ManagementFactory.getThreadMXBean();
    var priority =
        new QueryPriority(
            due -> due.applyToThreads(QUERY_THREADS),
            thread -> clocks.getThreadCpuTime(thread.getId()),
            System.nanoTime());
    Runnable adjust = () -> priority.adjust(System.nanoTime(), allThreads());
    loop.execute(() -> loop.vertx().setPeriodic(0, PERIOD_MILLIS, timer -> adjust.run()));
  }

  private static List<Thread> allThreads() {
    Thread[] threads = new Thread[Thread.activeCount()];
    return Arrays.asList(threads).subList(0, Thread.enumerate(threads));
  }

  void adjust(long now, List<Thread> threads) {
    Map<Thread, Long> used = new HashMap<>();
    long usedSince = 0;
    for (Thread thread : threads) {
      if (QUERY_THREADS.matcher(thread.getName()).matches()) {
        long nanos = cpuNanos.applyAsLong(thread);
        used.put(thread, nanos);
        usedSince += Math.max(0, nanos - usedByThen.getOrDefault(thread, 0L));
      }
    }
    ThreadPriority due =
        usedSince <= (now - checkedAt) / 2 ? ThreadPriority.SERVER : ThreadPriority.NONE;
    if (due != current || !usedByThen.keySet().containsAll(used.keySet())) {
      current = due;
      apply.accept(due);
    }
    checkedAt = now;
    usedByThen = used;
  }
}
