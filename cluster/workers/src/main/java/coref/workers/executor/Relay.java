package coref.workers.executor;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.dataflow.codec.ByteReader;
import coref.rpc.RpcMethod;
import coref.workers.protocol.Mail;
import coref.workers.protocol.Outcome;
import coref.workers.protocol.OutcomeCollector;
import coref.workers.protocol.Parcel;
import coref.workers.protocol.View;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Collects a row's mail of one stage for the nodes of one column. Each of those is sent one batch
 * at a time, since the mail of all rows may be for the same node. Used on the event loop only.
 */
final class Relay {
  private final View view;
  private final Peers peers;
  private final Batches batches;
  private final Map<Integer, CompletableFuture<Outcome>> lastSent = new HashMap<>();
  private final int stage;

  Relay(Peers peers, int stage) {
    this.stage = stage;
    this.view = peers.view();
    this.peers = peers;
    batches = new Batches(peers, view::runner);
  }

  /** Completes once the batches that it has filled have arrived, which holds the sender back. */
  CompletableFuture<Outcome> add(ByteReader parcels) {
    OutcomeCollector passedOn = new OutcomeCollector();
    Mail.forEachParcel(
        parcels, parcel -> batches.add(parcel, (full, node) -> passedOn.expect(send(node, full))));
    return passedOn.close();
  }

  /** Completes once all that it still holds has arrived. */
  CompletableFuture<Outcome> flush() {
    OutcomeCollector acknowledged = new OutcomeCollector();
    for (int node = 0; node < view.nodes.size(); node++) {
      if (batches.bytesFor(node) > 0) {
        acknowledged.expect(send(node, batches.take(node)));
      }
    }
    return acknowledged.close();
  }

  private CompletableFuture<Outcome> send(int node, List<Parcel> parcels) {
    byte[] message = Mail.message(view, stage, parcels);
    CompletableFuture<Outcome> sent =
        lastSent
            .getOrDefault(node, completedFuture(new Outcome()))
            .thenCompose(
                before ->
                    before.failed()
                        ? completedFuture(before)
                        : peers.call(node, RpcMethod.MAIL, message));
    lastSent.put(node, sent);
    return sent;
  }
}
