package coref.common;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Finds threads that wait for each other's locks. Their process has to end, since its other threads
 * would make it look alive.
 */
public final class DeadlockCheck {
  private static final Duration PAUSE = Duration.ofSeconds(5);

  private final Consumer<String> onDeadlock;
  private long[] suspects = {};

  DeadlockCheck(Consumer<String> onDeadlock) {
    this.onDeadlock = onDeadlock;
  }

  /** The action gets the threads' stacks. */
  public static void start(Consumer<String> onDeadlock) {
    Periodic.start("deadlock-check", PAUSE, new DeadlockCheck(onDeadlock)::check);
  }

  /** A cycle has to be seen twice, since a wait with a timeout may end it. */
  void check() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long[] found = Objects.requireNonNullElse(threads.findDeadlockedThreads(), new long[0]);
    Arrays.sort(found);
    if (found.length > 0 && Arrays.equals(found, suspects)) {
      onDeadlock.accept(
          Arrays.stream(threads.getThreadInfo(found, Integer.MAX_VALUE))
              .filter(Objects::nonNull)
              .map(ThreadInfo::toString)
              .collect(Collectors.joining("", "These threads are deadlocked; exiting\n", "")));
    }
    suspects = found;
  }
}
