package coref.coordination.register;

import coref.config.NodeAddress;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * A relay's rounds. Each begins after all the calls that it answers, and at most one begins in an
 * interval, however many gateways call. Only a gateway that has the relay to itself need not wait
 * for that, so that a client that sends one request after another is not slowed. Not thread-safe.
 */
final class PacedRounds {
  private final RegisterTransport transport;
  private final Supplier<CompletableFuture<RegisterValue>> round;
  private final LongSupplier intervalMillis;
  private CompletableFuture<RegisterValue> next = new CompletableFuture<>();
  private Set<NodeAddress> waiting = new HashSet<>();
  private Set<NodeAddress> lastServed = Set.of();
  private boolean running;

  /** Null once the interval since the last round's start has passed. */
  private Runnable cancelPause;

  PacedRounds(
      RegisterTransport transport,
      Supplier<CompletableFuture<RegisterValue>> round,
      LongSupplier intervalMillis) {
    this.intervalMillis = intervalMillis;
    this.transport = transport;
    this.round = round;
  }

  /** The outcome of a round that begins now or later. */
  CompletableFuture<RegisterValue> next(NodeAddress caller) {
    CompletableFuture<RegisterValue> outcome = next.copy();
    waiting.add(caller);
    startIfDue();
    return outcome;
  }

  private void startIfDue() {
    boolean isAlone = waiting.size() == 1 && waiting.equals(lastServed);
    if (running || waiting.isEmpty() || (cancelPause != null && !isAlone)) {
      return;
    }
    CompletableFuture<RegisterValue> outcome = next;
    next = new CompletableFuture<>();
    lastServed = waiting;
    waiting = new HashSet<>();
    running = true;
    pause();
    var unused =
        round
            .get()
            .whenComplete(
                (value, failure) -> {
                  running = false;
                  SharedCall.complete(outcome, value, failure);
                  startIfDue();
                });
  }

  private void pause() {
    if (cancelPause != null) {
      cancelPause.run();
    }
    cancelPause =
        transport.schedule(
            intervalMillis.getAsLong(),
            () -> {
              cancelPause = null;
              startIfDue();
            });
  }
}
