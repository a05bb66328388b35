package coref.workers.executor;

import coref.rpc.RpcMethod;
import coref.workers.protocol.Outcome;
import coref.workers.protocol.Transport;
import coref.workers.protocol.View;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * A worker's calls to the nodes of one view. Thread-safe.
 *
 * @param self this worker's place in the view
 */
record Peers(View view, int self, Transport transport) {
  /** Never completes exceptionally. */
  CompletableFuture<Outcome> call(int node, RpcMethod method, byte[] payload) {
    return Outcome.ofCall(self, node, transport.call(view.nodes.get(node), method, payload));
  }

  IntStream ownRow() {
    return view.row(view.rowOf(self));
  }
}
