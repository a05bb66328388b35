package coref.node;

import java.time.Duration;
import java.util.OptionalLong;

/**
 * Tells when a node's shard server or resident worker has hung. The other children hold a session
 * or send heartbeats, and lose their posts without them. These two have only their ports.
 */
final class ServerCheck {
  /** At one ping every two seconds. */
  static final int MAX_UNANSWERED = 15;

  /** Until its first answer, since a JVM starts slowly on a busy core. */
  static final int MAX_UNANSWERED_AT_START = 90;

  /**
   * Before its first answer, so many more are forgiven if it has computed since the last. On an
   * overloaded machine each successor would be as slow.
   */
  static final int MAX_FORGIVEN_AT_START = 600;

  /** Of any processes in a row, so that a restart has had its chance. */
  static final int MAX_UNANSWERED_IN_ALL = 60;

  private int unanswered;
  private OptionalLong watched = OptionalLong.empty();
  private int left;
  private int forgivable;
  private Duration cpuTime = Duration.ZERO;

  /** Takes the outcome of a ping to this process, and says whether to kill it. */
  boolean hasHung(OptionalLong pid, boolean answered) {
    return hasHung(pid, answered, cpuTimeOf(pid));
  }

  private static Duration cpuTimeOf(OptionalLong pid) {
    return pid.isEmpty()
        ? Duration.ZERO
        : ProcessHandle.of(pid.getAsLong())
            .flatMap(process -> process.info().totalCpuDuration())
            .orElse(Duration.ZERO);
  }

  boolean hasHung(OptionalLong pid, boolean answered, Duration cpuTimeNow) {
    if (!pid.equals(watched)) {
      watched = pid;
      left = MAX_UNANSWERED_AT_START;
      forgivable = MAX_FORGIVEN_AT_START;
      cpuTime = cpuTimeNow;
    }
    unanswered = answered ? 0 : Math.min(unanswered + 1, MAX_UNANSWERED_IN_ALL);
    if (answered) {
      left = MAX_UNANSWERED;
      forgivable = 0;
    } else if (forgivable > 0 && !cpuTimeNow.equals(cpuTime)) {
      forgivable--;
    } else {
      left--;
    }
    cpuTime = cpuTimeNow;
    return pid.isPresent() && left == 0;
  }

  /** Whether restarts do not help. */
  boolean staysDown() {
    return unanswered == MAX_UNANSWERED_IN_ALL;
  }
}
