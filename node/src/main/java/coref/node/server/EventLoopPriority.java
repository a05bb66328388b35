package coref.node.server;

import coref.coordination.process.ThreadPriority;
import coref.rpc.EventLoop;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.function.Consumer;

/**
 * Gives the gateway's event loop priority over all else on its node, for up to half of a core. At
 * normal priority it would starve among the threads of processes that start, and could not even
 * refuse in time. Beyond half a core its priority is normal again, so that no flood of queries can
 * starve the node's voter or its epochs.
 */
final class EventLoopPriority {
  private static final long PERIOD_MILLIS = 250;

  private final Consumer<ThreadPriority> thread;

  private long usedByThen;
  private long checkedAt;
  private ThreadPriority current;

  EventLoopPriority(Consumer<ThreadPriority> thread, long now, long cpuNanos) {
    this.thread = thread;
    checkedAt = now;
    usedByThen = cpuNanos;
  }

  static void start(EventLoop loop) {
    ThreadPriority.SERVER.applyToQuickCompilerAndCollector();
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    loop.execute(
        () -> {
          var way =
              new EventLoopPriority(
                  ThreadPriority::applyToThisThread,
                  System.nanoTime(),
                  threads.getCurrentThreadCpuTime());
          Runnable look = () -> way.adjust(System.nanoTime(), threads.getCurrentThreadCpuTime());
          loop.vertx().setPeriodic(0, PERIOD_MILLIS, timer -> look.run());
        });
  }

  void adjust(long now, long cpuNanos) {
    ThreadPriority due =
        cpuNanos - usedByThen <= (now - checkedAt) / 2
            ? ThreadPriority.SERVER
            : ThreadPriority.NONE;
    checkedAt = now;
    usedByThen = cpuNanos;
    if (due != current) {
      current = due;
      thread.accept(due);
    }
  }
}
