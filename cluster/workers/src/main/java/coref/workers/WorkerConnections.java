package coref.workers;

import coref.config.NodeConfig;
import coref.coordination.zookeeper.ClusterMember;
import coref.coordination.zookeeper.ClusterMembers;
import coref.rpc.EventLoop;
import coref.rpc.RpcClient.PeerAddress;
import coref.rpc.RpcMethod;
import coref.rpc.Scheduler;
import coref.workers.protocol.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * A distributor's connections to the workers. The next in line opens them before it is elected, and
 * keeps them in use: a thousand handshakes would take it longer than all the rest of a takeover.
 */
public final class WorkerConnections {
  private static final Duration TICK = Duration.ofSeconds(1);

  /** Tunnels and firewalls may forget a route that has been idle for half a minute. */
  private static final int TICKS_PER_ROUND = 20;

  final Scheduler scheduler;
  final Transport transport;
  private final Supplier<List<PeerAddress>> workers;
  private volatile boolean taken;
  private int tick;

  private WorkerConnections(
      Scheduler scheduler, Transport transport, Supplier<List<PeerAddress>> workers) {
    this.scheduler = scheduler;
    this.transport = transport;
    this.workers = workers;
    scheduler.repeat(TICK, this::pingSome);
  }

  public static WorkerConnections open(NodeConfig node, Supplier<ClusterMembers> members)
      throws IOException {
    EventLoop loop = new EventLoop();
    return new WorkerConnections(
        Scheduler.of(loop),
        Transport.of(loop, node),
        () -> List.copyOf(liveWorkers(members.get()).keySet()));
  }

  /** With their nodes' names, in a steady order. */
  static Map<PeerAddress, String> liveWorkers(ClusterMembers members) {
    Map<PeerAddress, String> workers = new LinkedHashMap<>();
    for (ClusterMember member : members.all()) {
      if (member.live()) {
        workers.put(Transport.workerAt(member.address()), member.id());
      }
    }
    return workers;
  }

  /** A ping names no term, so the workers go on obeying the present distributor. */
  private void pingSome() {
    List<PeerAddress> all = taken ? List.of() : workers.get();
    tick = (tick + 1) % TICKS_PER_ROUND;
    for (int i = tick; i < all.size(); i += TICKS_PER_ROUND) {
      var unused = transport.call(all.get(i), RpcMethod.PING, new byte[0]);
    }
  }

  /** From now on, heartbeats keep them in use. */
  void take() {
    taken = true;
  }
}
