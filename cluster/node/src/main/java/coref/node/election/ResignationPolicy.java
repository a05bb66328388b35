package coref.node.election;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * When a distributor that is alive makes way for another. No error's text decides that.
 *
 * <p>A running attempt is judged only by its progress. Failures are judged at the moment of one,
 * when there is no work to lose.
 */
final class ResignationPolicy {
  /** Longer than the wait for a shard's holder, or for a silent worker. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(60);

  /** The fault may be this node's own, such as a full disk or a broken link: let another try. */
  private static final int MAX_FAILED_EPOCHS = 3;

  /** Attempts fail quickly while ZooKeeper elects a leader, and no other node would do better. */
  private static final Duration OUTAGE_GRACE = Duration.ofSeconds(20);

  private static final Duration RETRY_PAUSE = Duration.ofMillis(200);

  /** From a snapshot's retirement until the bookies have given back its space. */
  private static final Duration GC_DELAY = Duration.ofMinutes(5);

  /** About what a change of distributor costs, apart from the epoch under way. */
  private static final Duration HANDOVER = Duration.ofSeconds(3);

  /** With this much steal time, each call and each step of a publish takes several times longer. */
  private static final int CROWDED_PERCENT = 35;

  private static final int QUIET_PERCENT = 15;

  /** A successor begins with cold code, so a passing crowd is sat out. */
  private static final Duration MAX_CROWDED = Duration.ofMinutes(2);

  private final Duration retention;
  private final LongSupplier nanoTime;
  private volatile boolean predecessorFailed;
  private volatile boolean hasBuilt;
  private long firstFailedAt;
  private Long crowdedSince;
  private boolean sharedFault;

  /**
   * @param inheritedFailures how often earlier distributors have failed at the next epoch
   */
  ResignationPolicy(Duration retention, int inheritedFailures, LongSupplier nanoTime) {
    this.retention = retention;
    this.nanoTime = nanoTime;
    predecessorFailed = inheritedFailures >= MAX_FAILED_EPOCHS;
  }

  /** A step of setting up a term, which may be repeated. */
  interface Step<T> {
    T take() throws IOException;
  }

  /**
   * Gives the step the grace that failing epochs have. A read of the epoch pointer has a query's
   * deadline, which a process that starts on a busy core can miss, and so can its successors.
   */
  static <T> T withGrace(Step<T> step, LongSupplier nanoTime) throws IOException {
    Long failedAt = null;
    while (true) {
      try {
        return step.take();
      } catch (IOException e) {
        failedAt = failedAt == null ? nanoTime.getAsLong() : failedAt;
        if (nanoTime.getAsLong() - failedAt > OUTAGE_GRACE.toNanos()) {
          throw e;
        }
        Uninterruptibles.sleepUninterruptibly(RETRY_PAUSE);
      }
    }
  }

  void onEpochBuilt() {
    predecessorFailed = false;
    hasBuilt = true;
  }

  /**
   * Every stage waits for the distributor, so one whose node keeps stalling leaves once that has
   * cost more than beginning the epoch again would. It first builds one epoch, since the other
   * nodes may be no better. See journal/a-day-under-faults.md.
   *
   * @param workAtStake for how long it has been in an attempt that no successor could continue
   */
  Optional<String> reasonToMakeWay(Duration stalled, Duration workAtStake) {
    Duration worked = workAtStake.minus(stalled);
    return hasBuilt && stalled.compareTo(HANDOVER) > 0 && stalled.compareTo(worked) > 0
        ? Optional.of("This node keeps stalling, which has cost " + stalled.toSeconds() + " s")
        : Optional.empty();
  }

  /**
   * Ask between two epochs, where no work is lost. The next in line may be no better off, but then
   * it leaves too. See journal/a-feed-on-160-nodes.md.
   *
   * @param ofCandidates the steal time of each, in percent
   */
  Optional<String> reasonToLeaveHost(int stealPercent, List<Integer> ofCandidates) {
    long now = nanoTime.getAsLong();
    if (stealPercent < CROWDED_PERCENT
        || ofCandidates.stream().allMatch(it -> it > QUIET_PERCENT)) {
      crowdedSince = null;
    } else if (crowdedSince == null) {
      crowdedSince = now;
    } else if (now - crowdedSince >= MAX_CROWDED.toNanos()) {
      return Optional.of("This machine's host steals " + stealPercent + "% of its time");
    }
    return Optional.empty();
  }

  static Optional<String> reasonToAbandonAttempt(Duration sinceProgress) {
    return sinceProgress.compareTo(STALL_TIMEOUT) > 0
        ? Optional.of("The epoch has made no progress for " + sinceProgress.toSeconds() + " s")
        : Optional.empty();
  }

  /**
   * Ask once after each failure.
   *
   * <p>A distributor stays through failures only if they are shown not to be its own: tasks fail on
   * several nodes, and another distributor has failed at the same epoch. That happens when the
   * disks are full. Each successor would restart the retention period, and so put off the garbage
   * collection that frees them.
   */
  Optional<String> reasonAfterFailure(
      int failuresInARow, boolean tasksFailOnSeveral, boolean diskFull) {
    if (failuresInARow == 1) {
      sharedFault = false;
      firstFailedAt = nanoTime.getAsLong();
    }
    if (diskFull) {
      return Optional.of("An attempt has failed, and this node's disk is full");
    }
    sharedFault |= tasksFailOnSeveral && predecessorFailed;
    Duration timeout = sharedFault ? retention.plus(GC_DELAY) : OUTAGE_GRACE;
    return failuresInARow >= MAX_FAILED_EPOCHS
            && nanoTime.getAsLong() - firstFailedAt > timeout.toNanos()
        ? Optional.of(failuresInARow + " attempts in a row have failed")
        : Optional.empty();
  }
}
