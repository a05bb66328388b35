package coref.workers.protocol;

import coref.rpc.RpcClient.PeerAddress;
import coref.rpc.RpcMethod;
import coref.rpc.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Gives an order up when its node has been silent for a time that the distributor sets. That is
 * sooner than the {@link Transport} would, which has to allow for first contacts. It counts its own
 * ticks, so that a pause of this process is not held against the peer.
 */
public final class SilenceWatch {
  private static final Duration TICK = Duration.ofMillis(250);
  private static final int PING_AT_TICK = 2;

  private final Scheduler loop;
  private final Transport transport;
  private final Duration limit;

  public SilenceWatch(Scheduler loop, Transport transport, Duration limit) {
    this.loop = loop;
    this.transport = transport;
    this.limit = limit;
  }

  /**
   * @param caller its place in the view, or {@link Failure#DISTRIBUTOR}
   */
  public CompletableFuture<Outcome> watch(
      View view, int caller, int callee, CompletableFuture<Outcome> order) {
    if (view.nodes.size() == 1 || caller == callee) {
      return order;
    }
    CompletableFuture<Outcome> watched = order.copy();
    Failure silent = Failure.of(Failure.Kind.SILENT, callee, caller, "it is silent");
    loop.schedule(TICK, new Watch(view.nodes.get(callee), watched, silent));
    return watched;
  }

  /** Used on the event loop only. */
  private final class Watch implements Runnable {
    private final PeerAddress peer;
    private final CompletableFuture<Outcome> order;
    private final Failure silent;
    private int silentTicks;

    Watch(PeerAddress peer, CompletableFuture<Outcome> order, Failure silent) {
      this.peer = peer;
      this.order = order;
      this.silent = silent;
    }

    @Override
    public void run() {
      if (order.isDone()) {
        return;
      }
      if (++silentTicks >= limit.dividedBy(TICK)) {
        order.complete(Outcome.of(silent));
        return;
      }
      if (silentTicks == PING_AT_TICK) {
        var unused =
            transport.call(peer, RpcMethod.PING, new byte[0]).thenRun(() -> silentTicks = 0);
      }
      loop.schedule(TICK, this);
    }
  }
}
