package coref.cluster.node;

import java.util.OptionalLong;

/**
 * Tells when a node's shard server has hung. The other children hold a session or send heartbeats,
 * and lose their posts without them. The server has only its port.
 */
final class ServerCheck {
  /** At one ping every two seconds. */
  static final int MAX_UNANSWERED = 15;

  /** Until its first answer, since a JVM starts slowly on a busy core. */
  static final int MAX_UNANSWERED_AT_START = 90;

  /** Of any processes in a row, so that a restart has had its chance. */
  static final int MAX_UNANSWERED_IN_ALL = 60;

  private int unanswered;
  private OptionalLong watched = OptionalLong.empty();
  private int left;

  /** Takes the outcome of a ping to this process, and says whether to kill it. */
  boolean hasHung(OptionalLong pid, boolean answered) {
    if (!pid.equals(watched)) {
      watched = pid;
      left = MAX_UNANSWERED_AT_START;
    }
    unanswered = answered ? 0 : Math.min(unanswered + 1, MAX_UNANSWERED_IN_ALL);
    left = answered ? MAX_UNANSWERED : left - 1;
    return pid.isPresent() && left == 0;
  }

  /** Whether restarts do not help. */
  boolean staysDown() {
    return unanswered == MAX_UNANSWERED_IN_ALL;
  }
}
