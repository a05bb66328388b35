package coref.workers.protocol;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.rpc.RpcClient.PeerAddress;
import coref.rpc.RpcMethod;
import coref.rpc.Scheduler;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Pings a peer before it uses a connection that has been idle. A machine that loses power closes
 * none, so once it is back each of its peers' first calls would fail, and be held against it. The
 * call itself cannot be repeated: a relay would take late mail for the next stage's.
 */
public final class CheckedTransport implements Transport {
  /** No machine starts again in less. */
  private static final Duration IDLE = Duration.ofSeconds(5);

  /** A ping that fails sooner has met a closed connection, and not a silent peer. */
  private static final Duration REFUSAL = Duration.ofSeconds(1);

  private final Transport network;
  private final Scheduler clock;
  private final Map<PeerAddress, Long> answeredAt = new ConcurrentHashMap<>();

  public CheckedTransport(Transport network, Scheduler clock) {
    this.network = network;
    this.clock = clock;
  }

  @Override
  public CompletableFuture<byte[]> call(PeerAddress peer, RpcMethod method, byte[] payload) {
    Long last = answeredAt.get(peer);
    if (last == null || method == RpcMethod.PING || clock.since(last).compareTo(IDLE) < 0) {
      return callAgain(peer, method, payload);
    }
    long began = clock.nanoTime();
    return callAgain(peer, RpcMethod.PING, new byte[0])
        .exceptionallyCompose(
            failure ->
                clock.since(began).compareTo(REFUSAL) < 0
                    ? completedFuture(null)
                    : CompletableFuture.failedFuture(failure))
        .thenCompose(checked -> callAgain(peer, method, payload));
  }

  @Override
  public CompletableFuture<byte[]> callAgain(PeerAddress peer, RpcMethod method, byte[] payload) {
    return network
        .call(peer, method, payload)
        .whenComplete(
            (answer, failure) -> {
              if (failure == null) {
                answeredAt.put(peer, clock.nanoTime());
              }
            });
  }
}
