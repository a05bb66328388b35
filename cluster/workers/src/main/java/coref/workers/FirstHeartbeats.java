package coref.workers;

import coref.rpc.RpcClient.PeerAddress;
import coref.rpc.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the workers that a distributor has yet to hear from, side by side. A node that is gone stays
 * a member until its session ends, and a first contact may take many seconds. So once most have
 * answered, the rest get only as long as a silent node gets in a stage. Their answers still count
 * when they come.
 */
final class FirstHeartbeats {
  private static final Logger LOG = LoggerFactory.getLogger(FirstHeartbeats.class);

  /** So many handshakes at once take far less than a call's timeout, even on one cold core. */
  private static final int CONCURRENT_CALLS = 64;

  /** It counts ticks, so that a pause of this process is not held against the workers. */
  private static final Duration TICK = Duration.ofMillis(250);

  private final WorkerRegistry registry;
  private final Scheduler loop;
  private CompletableFuture<Void> underWay = CompletableFuture.completedFuture(null);

  FirstHeartbeats(WorkerRegistry registry) {
    this.registry = registry;
    loop = registry.scheduler;
  }

  /** Completes when each of these has answered or has been given up. Thread-safe. */
  synchronized CompletableFuture<Void> ask(Map<PeerAddress, String> live) {
    if (underWay.isDone()) {
      List<PeerAddress> unknown =
          live.keySet().stream().filter(node -> !registry.wasProbed(node)).toList();
      if (!unknown.isEmpty()) {
        Round round = new Round(unknown);
        underWay = round.over;
        loop.execute(round::begin);
      }
    }
    return underWay;
  }

  /** Used on the event loop only. */
  private final class Round {
    final CompletableFuture<Void> over = new CompletableFuture<>();
    private final long began = loop.nanoTime();
    private final List<PeerAddress> nodes;
    private final Queue<PeerAddress> unasked;
    private int open;
    private int silentTicks;

    Round(List<PeerAddress> nodes) {
      this.nodes = nodes;
      unasked = new ArrayDeque<>(nodes);
    }

    void begin() {
      askMore();
      loop.schedule(TICK, this::tick);
    }

    private void askMore() {
      for (; open < CONCURRENT_CALLS && !unasked.isEmpty(); open++) {
        var unused = registry.probe(unasked.remove()).thenRunAsync(this::onEnded, loop);
      }
    }

    private void onEnded() {
      open--;
      silentTicks = 0;
      askMore();
      if (open == 0) {
        end();
      }
    }

    private void tick() {
      if (over.isDone()) {
        return;
      }
      loop.schedule(TICK, this::tick);
      if (++silentTicks >= registry.drops.maxSilence().dividedBy(TICK)
          && unasked.isEmpty()
          && 2 * registry.usable().size() > registry.live().size()) {
        nodes.forEach(registry::markProbed);
        end();
      }
    }

    private void end() {
      if (over.complete(null)) {
        long answered = nodes.stream().filter(registry::isUsable).count();
        long millis = loop.since(began).toMillis();
        LOG.info("{} of {} new workers have answered in {} ms", answered, nodes.size(), millis);
      }
    }
  }
}
