package coref.workers.protocol;

import coref.config.NodeAddress;
import coref.config.NodeConfig;
import coref.config.NodePort;
import coref.rpc.EventLoop;
import coref.rpc.RpcClient;
import coref.rpc.RpcClient.PeerAddress;
import coref.rpc.RpcMethod;
import coref.rpc.Scheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Calls to other processes, and so also the failure detector. A call may take any time, but fails
 * soon after its peer has died or fallen silent. One that has failed may still be delivered.
 */
public interface Transport {

  /** A false alarm costs the replay of a few shards, and kills nothing. */
  Duration MAX_SILENCE = Duration.ofSeconds(3);

  /** A worker is silent while it collects its whole heap, which takes longer on a large node. */
  int MEMORY_MB_PER_FURTHER_SECOND = 6 << 10;

  int MAX_FURTHER_SECONDS = 10;

  /** Among hundreds of workers, some sound one is often silent for a few seconds. */
  int SECONDS_PER_TIMEOUT_STEP = 2;

  /** Completes on the caller's event loop. Thread-safe. */
  CompletableFuture<byte[]> call(PeerAddress peer, RpcMethod method, byte[] payload);

  /** The same for a peer whose restart since its last answer would be a failure in any case. */
  default CompletableFuture<byte[]> callAgain(PeerAddress peer, RpcMethod method, byte[] payload) {
    return call(peer, method, payload);
  }

  /** The real one. It keeps idle connections, since making many at once takes seconds. */
  static Transport of(EventLoop loop, NodeConfig node) throws IOException {
    Duration silence =
        MAX_SILENCE
            .plusSeconds(
                Math.min(MAX_FURTHER_SECONDS, node.memoryMb() / MEMORY_MB_PER_FURTHER_SECOND))
            .plusSeconds(SECONDS_PER_TIMEOUT_STEP * (node.timeoutFactor() - 1L));
    RpcClient client = new RpcClient(loop, node, silence, Duration.ofSeconds(500));
    return new CheckedTransport(client::call, Scheduler.of(loop));
  }

  static PeerAddress workerAt(NodeAddress node) {
    return new PeerAddress(node.host(), node.port(NodePort.WORKER));
  }

  static PeerAddress supervisorOf(PeerAddress worker) {
    int basePort = worker.port() - NodePort.WORKER.offset();
    return new PeerAddress(worker.host(), basePort + NodePort.SUPERVISOR.offset());
  }
}
