package coref.server.shards;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.rpc.BusyException;
import coref.rpc.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Hedged reads (Dean and Barroso, "The Tail at Scale", 2013): reads a shard from whichever of its
 * replicas answers. The next replica is asked as soon as the one before has failed or is late, and
 * the first answer wins.
 *
 * <p>A node that lost is suspected, and asked last for a while, so that few reads wait for a paused
 * one. The suspicion ends if its own answer follows soon: a busy core stalls often, but not for
 * long. It doubles for a node that loses again, since in a large cluster a gateway asks each node
 * only every few seconds. Hedges are rate-limited, since in an overload every read is late, and
 * asking twice would double the load.
 *
 * <p>A <em>standby</em> has the shard's files but none of it in memory. It is asked only when all
 * the others are very late, as when both are cut off.
 */
public final class HedgedReads {
  /**
   * @param hedge when the next copy is asked
   * @param deadline when the read is given up, once every copy has been asked
   */
  public record Timeouts(Duration hedge, Duration deadline) {
    public static final Timeouts QUERY =
        new Timeouts(Duration.ofMillis(40), Duration.ofMillis(2_200));

    public static final Timeouts BULK = new Timeouts(Duration.ofSeconds(2), Duration.ofSeconds(60));

    /** The same hedging, for a network that is more often slow. */
    public Timeouts withLongerDeadline(int factor) {
      return new Timeouts(hedge, deadline.multipliedBy(factor));
    }
  }

  /** A node is no longer suspected if it answers within this part of the time of the suspicion. */
  private static final int RECOVERY_FRACTION = 25;

  /** The longest suspicion is so many times the first. */
  private static final int MAX_SUSPICION_FACTOR = 16;

  /**
   * One hedge is allowed for this many reads. A read that gets none waits this many times as long.
   */
  private static final int READS_PER_HEDGE = 10;

  /** The standby is asked after this part of the deadline. */
  private static final int STANDBY_FRACTION = 8;

  /** Enough for the reads that are under way at a node when it is lost. */
  static final int MAX_HEDGE_BURST = 100;

  /** Every node was asked and has failed. None was merely late, or busy. */
  public static final class AllReplicasFailedException extends IOException {
    private static final long serialVersionUID = 1L;

    private AllReplicasFailedException(String message) {
      super(message);
    }
  }

  /** Asks one node. */
  public interface ReplicaRead {
    CompletableFuture<byte[]> at(String node);
  }

  private record Suspicion(long since, long nanos) {}

  private final EventLoop loop;
  private final String self;
  private final Duration slowNodeBackoff;
  private final LongSupplier clock;

  /** The last one of each node that has not answered in time since. */
  private final Map<String, Suspicion> suspicions = new HashMap<>();

  /** In reads. */
  private int hedgeBudget = MAX_HEDGE_BURST * READS_PER_HEDGE;

  /** A node that lost is asked last for as long as the suspicion lasts. */
  public HedgedReads(
      EventLoop loop, String self, Duration slowNodeBackoff, LongSupplier nanoClock) {
    this.clock = nanoClock;
    this.self = self;
    this.loop = loop;
    this.slowNodeBackoff = slowNodeBackoff;
  }

  /** Asks the nodes that hold a shard. This node goes first, and then the others in this order. */
  public CompletableFuture<byte[]> read(List<String> nodes, Timeouts timeout, ReplicaRead attempt) {
    return read(nodes, Optional::empty, timeout, attempt);
  }

  /** The same with a standby, which is looked up only if it is needed. */
  public CompletableFuture<byte[]> read(
      List<String> nodes,
      Supplier<Optional<String>> standby,
      Timeouts timeout,
      ReplicaRead attempt) {
    HedgedRead race = new HedgedRead(new ArrayList<>(nodes), standby, timeout, attempt);
    loop.runInlineOrSchedule(race::start);
    return race.result;
  }

  private boolean isSuspected(String node, long now) {
    Suspicion last = suspicions.get(node);
    return last != null && now - last.since < last.nanos;
  }

  private void suspect(String node) {
    long now = clock.getAsLong();
    long first = slowNodeBackoff.toNanos();
    Suspicion last = suspicions.get(node);
    long nanos = last == null ? first : isSuspected(node, now) ? last.nanos : 2 * last.nanos;
    suspicions.put(node, new Suspicion(now, Math.min(nanos, MAX_SUSPICION_FACTOR * first)));
  }

  /** One read. Used on the event loop only. */
  private final class HedgedRead {
    private final CompletableFuture<byte[]> result = new CompletableFuture<>();
    private final List<String> nodes;
    private final Timeouts timeouts;
    private final ReplicaRead attempt;
    private final long began = clock.getAsLong();
    private int asked;
    private int failed;
    private boolean busy;
    private long timer = -1;

    /** Null once it has been looked up. */
    private Supplier<Optional<String>> standby;

    HedgedRead(
        List<String> nodes,
        Supplier<Optional<String>> standby,
        Timeouts timeout,
        ReplicaRead attempt) {
      this.nodes = nodes;
      this.standby = standby;
      this.timeouts = timeout;
      this.attempt = attempt;
    }

    void start() {
      hedgeBudget = Math.min(hedgeBudget + 1, MAX_HEDGE_BURST * READS_PER_HEDGE);
      nodes.sort(
          Comparator.<String, Boolean>comparing(node -> isSuspected(node, began))
              .thenComparing(node -> !node.equals(self)));
      if (nodes.isEmpty()) {
        giveUp("no node holds it yet");
      } else {
        askNext();
      }
    }

    private void askNext() {
      int index = asked++;
      loop.vertx().cancelTimer(timer);
      if (asked < nodes.size()) {
        timer = loop.vertx().setTimer(timeouts.hedge.toMillis(), late -> hedge());
      } else if (standby != null) {
        long pause = 1 + timeouts.deadline.toMillis() / STANDBY_FRACTION;
        timer = loop.vertx().setTimer(pause, late -> askStandby(pause));
      } else {
        giveUpAfter(timeouts.deadline.toMillis());
      }
      var unused =
          completedFuture(nodes.get(index))
              .thenCompose(attempt::at)
              .whenCompleteAsync(
                  (reply, failure) -> ended(index, reply, failure), loop::runInlineOrSchedule);
    }

    private void giveUpAfter(long millis) {
      timer = loop.vertx().setTimer(millis, late -> giveUp("all are late"));
    }

    private void askStandby(long waitedMillis) {
      if (addStandby()) {
        askNext();
      } else {
        giveUpAfter(timeouts.deadline.toMillis() - waitedMillis);
      }
    }

    /** Returns whether there is one that has not been asked. */
    private boolean addStandby() {
      Optional<String> node = standby == null ? Optional.empty() : standby.get();
      standby = null;
      return node.filter(it -> !nodes.contains(it)).map(nodes::add).orElse(false);
    }

    private void hedge() {
      if (hedgeBudget >= READS_PER_HEDGE) {
        hedgeBudget -= READS_PER_HEDGE;
        askNext();
      } else {
        timer =
            loop.vertx().setTimer(timeouts.hedge.toMillis() * READS_PER_HEDGE, late -> askNext());
      }
    }

    private void ended(int index, byte[] reply, Throwable failure) {
      if (result.isDone()) {
        if (failure == null
            && clock.getAsLong() - began < slowNodeBackoff.toNanos() / RECOVERY_FRACTION) {
          suspicions.remove(nodes.get(index));
        }
        return;
      }
      busy |= failure != null && BusyException.is(failure);
      if (failure == null) {
        loop.vertx().cancelTimer(timer);
        nodes.subList(0, index).forEach(HedgedReads.this::suspect);
        suspicions.remove(nodes.get(index));
        result.complete(reply);
      } else if (++failed == nodes.size() && (busy || !addStandby())) {
        giveUp(
            (failure instanceof CompletionException ? failure.getCause() : failure).getMessage());
      } else if (asked < nodes.size()) {
        askNext();
      }
    }

    private void giveUp(String why) {
      loop.vertx().cancelTimer(timer);
      String message = "No copy of a shard answered (nodes " + nodes + ": " + why + ")";
      result.completeExceptionally(
          failed > 0 && failed == nodes.size() && !busy
              ? new AllReplicasFailedException(message)
              : new IOException(message));
    }
  }
}
