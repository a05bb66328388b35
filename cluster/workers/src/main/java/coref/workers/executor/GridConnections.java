package coref.workers.executor;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.rpc.RpcClient.PeerAddress;
import coref.rpc.RpcMethod;
import coref.rpc.Scheduler;
import coref.workers.protocol.Transport;
import coref.workers.protocol.View;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * In a large cluster, connects a worker to its neighbours before any order depends on them, and
 * keeps those connections in use. A first contact can take longer than a call may be silent, and
 * here a failure accuses nobody. Used on the event loop only. See journal/a-thousand-workers.md.
 */
final class GridConnections {
  private static final int CONCURRENT_HANDSHAKES = 4;
  private static final int RETRIES = 3;
  private static final Duration TICK = Duration.ofSeconds(1);

  /** A leader waits, and then its row. A distributor resigns after a minute without progress. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(25);

  /** Tunnels and firewalls may forget a route that has been idle for half a minute. */
  private static final int TICKS_PER_ROUND = 15;

  private final Scheduler loop;
  private final Transport transport;
  private final Map<PeerAddress, CompletableFuture<Boolean>> firstContacts = new HashMap<>();
  private List<PeerAddress> neighbours = List.of();
  private Long attempt;
  private CompletableFuture<Void> connecting = completedFuture(null);
  private int tick;

  GridConnections(Scheduler loop, Transport transport) {
    this.loop = loop;
    this.transport = transport;
    loop.repeat(TICK, this::keepAlive);
  }

  /**
   * Completes once each new neighbour has answered or has been given up. It never fails. Those that
   * are new in the middle of an attempt are not waited for, since a whole rack may be silent then.
   *
   * @param continues whether the view takes over an earlier distributor's attempt
   */
  CompletableFuture<Void> connect(Peers peers, boolean continues) {
    View view = peers.view();
    neighbours =
        view.relaysAll()
            ? view.neighbours(peers.self()).mapToObj(view.nodes::get).toList()
            : List.of();
    firstContacts.keySet().retainAll(neighbours);
    if (!continues && (attempt == null || attempt != view.id.attempt())) {
      contactNewNeighbours();
    }
    attempt = view.id.attempt();
    return CompletableFuture.allOf(firstContacts.values().toArray(CompletableFuture<?>[]::new));
  }

  private void contactNewNeighbours() {
    CompletableFuture<Boolean> timeout = new CompletableFuture<>();
    Queue<CompletableFuture<Boolean>> handshakes = new ArrayDeque<>();
    for (PeerAddress peer : neighbours) {
      if (!firstContacts.containsKey(peer)) {
        CompletableFuture<Boolean> contact =
            handshakes.size() < CONCURRENT_HANDSHAKES
                ? pingWithRetries(peer)
                : handshakes.remove().thenCompose(any -> pingWithRetries(peer));
        handshakes.add(contact);
        firstContacts.put(peer, contact.applyToEither(timeout, answered -> answered));
      }
    }
    if (!handshakes.isEmpty()) {
      loop.schedule(MAX_WAIT, () -> timeout.complete(false));
      connecting = CompletableFuture.allOf(handshakes.toArray(CompletableFuture<?>[]::new));
    }
  }

  private CompletableFuture<Boolean> pingWithRetries(PeerAddress peer) {
    CompletableFuture<Boolean> last = ping(peer);
    for (int retry = 0; retry < RETRIES; retry++) {
      last = last.thenCompose(answered -> answered ? completedFuture(true) : ping(peer));
    }
    return last;
  }

  private void keepAlive() {
    tick = (tick + 1) % TICKS_PER_ROUND;
    for (int i = tick; i < neighbours.size() && connecting.isDone(); i += TICKS_PER_ROUND) {
      var unused = ping(neighbours.get(i));
    }
  }

  private CompletableFuture<Boolean> ping(PeerAddress peer) {
    return transport
        .call(peer, RpcMethod.PING, new byte[0])
        .handle((any, failure) -> failure == null);
  }
}
