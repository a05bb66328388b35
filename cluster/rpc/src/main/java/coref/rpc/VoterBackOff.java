package coref.rpc;

import coref.config.NodeAddress;
import coref.config.NodeConfig;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Has a node ask a voter ever less often while that one cannot help it. The pauses grow with the
 * cluster, whose nodes all ask the same five. A small cluster has none, and nor do the voters
 * themselves. Thread-safe.
 */
public final class VoterBackOff {
  /** For each step of the timeout factor. */
  private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final int MAX_STEPS = 10;

  private record Pause(int steps, long endNanos) {}

  private final long stepNanos;
  private final LongSupplier clock;
  private final Map<NodeAddress, Pause> pauses = new HashMap<>();

  public VoterBackOff(NodeConfig node) {
    this(ProcessRole.VOTER.isOwn() ? 1 : node.timeoutFactor(), System::nanoTime);
  }

  VoterBackOff(int timeoutFactor, LongSupplier nanoClock) {
    this.stepNanos = STEP_NANOS * (timeoutFactor - 1);
    this.clock = nanoClock;
  }

  public synchronized boolean mayAsk(NodeAddress voter) {
    Pause pause = pauses.get(voter);
    return pause == null || clock.getAsLong() - pause.endNanos >= 0;
  }

  /** Questions that fail together count once, and an outage of long ago not at all. */
  public synchronized void note(NodeAddress voter, boolean helped) {
    if (helped) {
      pauses.remove(voter);
    } else if (mayAsk(voter)) {
      long now = clock.getAsLong();
      Pause last = pauses.get(voter);
      boolean goesOn = last != null && now - last.endNanos < 2 * MAX_STEPS * stepNanos;
      int steps = goesOn ? Math.min(last.steps + 1, MAX_STEPS) : 1;
      pauses.put(voter, new Pause(steps, now + steps * stepNanos));
    }
  }
}
