package coref.cluster.workers;

import static java.util.concurrent.TimeUnit.SECONDS;

import coref.cluster.rpc.EventLoop;
import coref.cluster.rpc.RpcClient;
import coref.cluster.rpc.RpcClient.PeerAddress;
import coref.cluster.rpc.RpcMethod;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** What the attempts of one distributor share: its connections, and the workers to leave out. */
final class WorkerRegistry {
  private static final long PING_MILLIS = 1000;
  private static final long REST_NANOS = SECONDS.toNanos(60);

  final long term;
  final RpcClient client;
  final Set<Long> openAttempts = ConcurrentHashMap.newKeySet();
  private final List<PeerAddress> seats = new ArrayList<>();
  private final Set<PeerAddress> absent = ConcurrentHashMap.newKeySet();
  private final Map<PeerAddress, Long> slowSince = new ConcurrentHashMap<>();

  WorkerRegistry(long term, EventLoop loop, RpcClient client) {
    this.term = term;
    this.client = client;
    loop.execute(() -> loop.vertx().setPeriodic(PING_MILLIS, timer -> absent.forEach(this::ping)));
  }

  private void ping(PeerAddress node) {
    var unused = client.call(node, RpcMethod.PING, new byte[0]).thenRun(() -> absent.remove(node));
  }

  /**
   * These nodes in their places in the grid. A newcomer or the last node fills a gap, so that all
   * others keep their rows and columns, and with them their connections.
   */
  synchronized List<PeerAddress> seat(Set<PeerAddress> nodes) {
    Set<PeerAddress> seated = new HashSet<>(seats);
    nodes.stream().filter(node -> !seated.contains(node)).forEach(seats::add);
    for (int seat = seats.size() - 1; seat >= 0; seat--) {
      if (!nodes.contains(seats.get(seat))) {
        Collections.swap(seats, seat, seats.size() - 1);
        seats.remove(seats.size() - 1);
      }
    }
    return List.copyOf(seats);
  }

  /** Until it answers again. */
  void markAbsent(PeerAddress node) {
    absent.add(node);
  }

  void markSlow(PeerAddress node) {
    slowSince.put(node, System.nanoTime());
  }

  boolean isSlow(PeerAddress node) {
    Long since = slowSince.get(node);
    return since != null && System.nanoTime() - since < REST_NANOS;
  }

  boolean isAbsent(PeerAddress node) {
    return absent.contains(node);
  }
}
