package coref.workers.executor;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.dataflow.codec.ByteWriter;
import coref.rpc.RpcMethod;
import coref.workers.protocol.Mail;
import coref.workers.protocol.Outcome;
import coref.workers.protocol.OutcomeCollector;
import coref.workers.protocol.View;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Collects a row's mail for the nodes of one column. Each of those is sent one batch at a time,
 * since the mail of all rows may be for the same node. Used on the event loop only.
 */
final class Relay {
  private final View view;
  private final Peers peers;
  private final ByteWriter[] batches;
  private final Map<Integer, CompletableFuture<Outcome>> lastSent = new HashMap<>();
  private int stage;

  Relay(Peers peers) {
    this.view = peers.view();
    this.peers = peers;
    batches = new ByteWriter[view.nodes.size()];
  }

  /** Completes once the batches that it has filled have arrived, which holds the sender back. */
  CompletableFuture<Outcome> add(int stage, byte[] packets) {
    this.stage = stage;
    OutcomeCollector passedOn = new OutcomeCollector();
    Mail.forEach(
        packets,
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
