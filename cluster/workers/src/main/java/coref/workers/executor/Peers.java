package coref.workers.executor;

import coref.rpc.RpcClient.PeerAddress;
import coref.rpc.RpcMethod;
import coref.workers.protocol.Outcome;
import coref.workers.protocol.Transport;
import coref.workers.protocol.View;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * A worker's calls to the nodes of one view. Thread-safe.
 *
 * @param self this worker's place in the view
 * @param answered the nodes that have answered in this view. One that has started again since has
 *     lost its shards, so its connection needs no check
 */
record Peers(View view, int self, Transport transport, Set<Integer> answered) {
  Peers(View view, int self, Transport transport) {
    this(view, self, transport, ConcurrentHashMap.newKeySet());
  }

  /** Never completes exceptionally. */
  CompletableFuture<Outcome> call(int node, RpcMethod method, byte[] payload) {
    PeerAddress peer = view.nodes.get(node);
    CompletableFuture<byte[]> answer =
        answered.contains(node)
            ? transport.callAgain(peer, method, payload)
            : transport.call(peer, method, payload);
    var unused = answer.thenRun(() -> answered.add(node));
    return Outcome.ofCall(self, node, answer);
  }

  IntStream ownRow() {
    return view.row(view.rowOf(self));
  }
}
