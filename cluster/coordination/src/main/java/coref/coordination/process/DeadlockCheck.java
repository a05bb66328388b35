package coref.coordination.process;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Ends a process whose threads wait for each other's locks. Its other threads would keep its
 * session with ZooKeeper, and so its post.
 */
public final class DeadlockCheck {
  private static final Duration PAUSE = Duration.ofSeconds(5);

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final Consumer<String> onDeadlock;
  private long[] suspects = {};

  DeadlockCheck(Consumer<String> onDeadlock) {
    this.onDeadlock = onDeadlock;
  }

  public static void start() {
    Watchdog.repeat("deadlock-check", PAUSE, new DeadlockCheck(Watchdog::halt)::check);
  }

  /** A cycle has to be seen twice, since a wait with a timeout may end it. */
  void check() {
    long[] found = Objects.requireNonNullElse(threads.findDeadlockedThreads(), new long[0]);
    Arrays.sort(found);
    if (found.length > 0 && Arrays.equals(found, suspects)) {
      onDeadlock.accept(
          Arrays.stream(threads.getThreadInfo(found, Integer.MAX_VALUE))
              .filter(Objects::nonNull)
              .map(ThreadInfo::toString)
              .collect(Collectors.joining("", "These threads are deadlocked; restarting\n", "")));
    }
    suspects = found;
  }
}
