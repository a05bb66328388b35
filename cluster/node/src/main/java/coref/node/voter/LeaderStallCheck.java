package coref.node.voter;

import coref.coordination.patches.RecoveringQuorumPeer;
import coref.coordination.process.StallMeter;
import coref.coordination.zookeeper.VoterStatus;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a leader resign whose node keeps stalling. It still answers in time to be kept, but every
 * transaction waits for it. See journal/a-day-under-faults.md.
 */
final class LeaderStallCheck {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderStallCheck.class);

  /** About what an election costs. */
  private static final Duration MAX_STALLED = Duration.ofSeconds(3);

  /** If all nodes stall, as they may while they start, no other leader does better. */
  private static final Duration MIN_RESIGNATION_INTERVAL = Duration.ofMinutes(2);

  private final RecoveringQuorumPeer peer;
  private final StallMeter stalls = StallMeter.start();
  private long resignedAtNanos = System.nanoTime();

  LeaderStallCheck(RecoveringQuorumPeer peer) {
    this.peer = peer;
  }

  void step() {
    if (stalls.stalled().compareTo(MAX_STALLED) > 0
        && System.nanoTime() - resignedAtNanos > MIN_RESIGNATION_INTERVAL.toNanos()
        && peer.status().filter(VoterStatus::leads).isPresent()) {
      LOG.warn("This node keeps stalling: check whether it is throttled or swaps. Resigning");
      resignedAtNanos = System.nanoTime();
      peer.resign();
    }
  }
}
