package coref.workers.executor;

import static java.util.concurrent.CompletableFuture.supplyAsync;

import coref.rpc.RpcClient.PeerAddress;
import coref.rpc.RpcMethod;
import coref.rpc.RpcServer.RpcHandler;
import coref.workers.protocol.Transport;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Answers a worker's calls to itself without the network. */
record LoopbackTransport(PeerAddress self, RpcHandler worker, Executor loop, Transport network)
    implements Transport {
  @Override
  public CompletableFuture<byte[]> call(PeerAddress peer, RpcMethod method, byte[] payload) {
    return peer.equals(self)
        ? supplyAsync(() -> worker.answer(method, payload), loop).thenCompose(answer -> answer)
        : network.call(peer, method, payload);
  }

  @Override
  public CompletableFuture<byte[]> callAgain(PeerAddress peer, RpcMethod method, byte[] payload) {
    return peer.equals(self)
        ? call(peer, method, payload)
        : network.callAgain(peer, method, payload);
  }
}
