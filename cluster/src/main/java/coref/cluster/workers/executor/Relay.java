package coref.cluster.workers.executor;

import coref.cluster.rpc.RpcMethod;
import coref.cluster.workers.protocol.Mail;
import coref.cluster.workers.protocol.Outcome;
import coref.cluster.workers.protocol.OutcomeCollector;
import coref.cluster.workers.protocol.View;
import coref.model.codec.ByteWriter;
import java.util.concurrent.CompletableFuture;

/** Collects a row's light mail for the nodes of one column. Used on the event loop only. */
final class Relay {
  private final View view;
  private final Peers peers;
  private final ByteWriter[] batches;
  private int stage;

  Relay(Peers peers) {
    this.view = peers.view();
    this.peers = peers;
    batches = new ByteWriter[view.nodes.size()];
  }

  /** Completes once the batches that it has filled have arrived, which holds the sender back. */
  CompletableFuture<Outcome> add(int stage, byte[] packets, int start) {
    this.stage = stage;
    OutcomeCollector passedOn = new OutcomeCollector();
    Mail.forEach(
        packets,
        start,
        (shard, bytes, from, length) -> {
          int node = view.runner(shard);
          if (batches[node] == null) {
            batches[node] = new ByteWriter();
          }
          if (batches[node].raw(bytes, from, length).size() >= view.settings.batchBytes()) {
            passedOn.expect(send(node));
          }
        });
    return passedOn.close();
  }

  /** Completes once all that it still holds has arrived. */
  CompletableFuture<Outcome> flush() {
    OutcomeCollector acknowledged = new OutcomeCollector();
    for (int node = 0; node < batches.length; node++) {
      if (batches[node] != null) {
        acknowledged.expect(send(node));
      }
    }
    return acknowledged.close();
  }

  private CompletableFuture<Outcome> send(int node) {
    byte[] message = Mail.message(view, stage, batches[node].toBytes());
    batches[node] = null;
    return peers.call(node, RpcMethod.MAIL, message);
  }
}
