package coref.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import coref.config.NodeConfig;
import coref.config.NodeIdentity;
import coref.config.NodePort;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Tells a process's status, as JSON, for what nodes must learn while ZooKeeper is down. */
public final class StatusServer implements AutoCloseable {
  /** Refuses every call. */
  public static final RpcServer.RpcHandler NO_OTHER_CALLS =
      (call, payload) -> failedFuture(new IOException(call + " is not for this port"));

  private static final ObjectMapper JSON = new ObjectMapper();

  private final EventLoop loop = new EventLoop();

  /** The status is made anew for each call, so it is never older than the question. */
  public StatusServer(NodeConfig node, NodePort port, Supplier<?> status) throws IOException {
    this(node, port, status, NO_OTHER_CALLS);
  }

  /** The same, with a handler for other calls. */
  public StatusServer(
      NodeConfig node, NodePort port, Supplier<?> status, RpcServer.RpcHandler others)
      throws IOException {
    RpcServer.RpcHandler all =
        (call, payload) ->
            call == RpcMethod.STATUS ? toJson(status.get()) : others.answer(call, payload);
    boolean isVoter = port == NodePort.VOTER_STATUS || port == NodePort.VOTER_PEERS;
    try {
      new RpcServer(loop, node, isVoter ? forOwnCluster(node, all) : all)
          .listen(node.address().socket(port));
    } catch (IOException e) {
      loop.close();
      throw e;
    }
  }

  /** To a node of another cluster a voter or a relay has no answer, and so counts for nothing. */
  public static RpcServer.RpcHandler forOwnCluster(NodeConfig node, RpcServer.RpcHandler handler)
      throws IOException {
    byte[] prefix = prefixOf(NodeIdentity.clusterOf(node));
    return (call, payload) ->
        Arrays.equals(Arrays.copyOf(payload, prefix.length), prefix)
            ? handler.answer(call, Arrays.copyOfRange(payload, prefix.length, payload.length))
            : failedFuture(new IOException("this node belongs to another cluster"));
  }

  /** Each call to a voter begins with this. */
  static byte[] prefixOf(String cluster) {
    return (cluster + "\n").getBytes(UTF_8);
  }

  public static CompletableFuture<byte[]> toJson(Object status) {
    try {
      return completedFuture(JSON.writeValueAsBytes(status));
    } catch (JsonProcessingException e) {
      return failedFuture(e);
    }
  }

  @Override
  public void close() {
    loop.close();
  }
}
