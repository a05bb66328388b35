package coref.rpc;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.google.common.primitives.Bytes;
import coref.config.NodeAddress;
import coref.config.NodeConfig;
import coref.config.NodeIdentity;
import coref.config.NodePort;
import coref.rpc.RpcClient.PeerAddress;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Asks {@link StatusServer}s. One that fails, or is silent for a second, has no status. */
public final class StatusClient {
  private static final Duration MAX_SILENCE = Duration.ofSeconds(1);

  /** Most callers ask seldom. */
  private static final Duration MAX_IDLE = Duration.ofSeconds(5);

  /** A query that finds its relay or a voter late has no time for a handshake with the next. */
  private static final Duration MAX_REGISTER_IDLE = Duration.ofMinutes(1);

  private static final ObjectMapper JSON = new ObjectMapper();
  private static final EventLoop LOOP = new EventLoop();
  private static final Map<NodeConfig, StatusClient> BY_NODE = new HashMap<>();

  private final NodeConfig self;
  private final RpcClient client;
  private final RpcClient voterClient;
  private final RpcClient registerClient;
  private volatile String cluster = "";

  private StatusClient(NodeConfig node) throws IOException {
    self = node;
    client = new RpcClient(LOOP, node, MAX_SILENCE, MAX_IDLE);
    voterClient =
        new RpcClient(LOOP, node, MAX_SILENCE, MAX_IDLE.multipliedBy(node.timeoutFactor()));
    registerClient = new RpcClient(LOOP, node, MAX_SILENCE.multipliedBy(2), MAX_REGISTER_IDLE);
  }

  private static PeerAddress peer(NodeAddress node, NodePort port) {
    boolean betweenVoters = ProcessRole.VOTER.isOwn() && port == NodePort.VOTER_STATUS;
    return new PeerAddress(node.host(), node.port(betweenVoters ? NodePort.VOTER_PEERS : port));
  }

  /** The thread on which all answers arrive. */
  public static EventLoop loop() {
    return LOOP;
  }

  /** The one that all parts of this process share, when they ask on behalf of this node. */
  public static synchronized StatusClient of(NodeConfig node) throws IOException {
    if (!BY_NODE.containsKey(node)) {
      BY_NODE.put(node, new StatusClient(node));
    }
    return BY_NODE.get(node);
  }

  public <T> Optional<T> ask(NodeAddress node, NodePort port, Class<T> type) {
    return askAsync(node, port, type).join();
  }

  /** Whether any {@link RpcServer} answers at that port. */
  public boolean ping(NodeAddress node, NodePort port) {
    return call(node, port, RpcMethod.PING, new byte[0])
        .handle((answer, failure) -> failure == null)
        .join();
  }

  /** The status of each node that answers. They are asked at once. */
  public <T> Map<NodeAddress, T> askAll(
      Collection<NodeAddress> nodes, NodePort port, Class<T> type) {
    return askAll(nodes, node -> askAsync(node, port, type));
  }

  /** The same, by another way to ask. */
  public static <T> Map<NodeAddress, T> askAll(
      Collection<NodeAddress> nodes, Function<NodeAddress, CompletableFuture<Optional<T>>> ask) {
    Map<NodeAddress, CompletableFuture<Optional<T>>> asked = new HashMap<>();
    nodes.forEach(node -> asked.put(node, ask.apply(node)));
    Map<NodeAddress, T> answers = new HashMap<>();
    asked.forEach((node, answer) -> answer.join().ifPresent(status -> answers.put(node, status)));
    return answers;
  }

  /** Never fails. Completes on an event loop, so what depends on it must not block. */
  public <T> CompletableFuture<Optional<T>> askAsync(
      NodeAddress node, NodePort port, Class<T> type) {
    return askAsync(node, port, RpcMethod.STATUS, type);
  }

  /** The same, for another call that is answered in JSON. */
  public <T> CompletableFuture<Optional<T>> askAsync(
      NodeAddress node, NodePort port, RpcMethod call, Class<T> type) {
    ObjectReader reader = JSON.readerFor(type);
    return call(node, port, call, StatusServer.prefixOf(cluster()))
        .<Optional<T>>thenApply(json -> parse(reader, json))
        .exceptionally(failure -> Optional.empty());
  }

  /** Another call than for the status. */
  public CompletableFuture<byte[]> call(
      NodeAddress node, NodePort port, RpcMethod method, byte[] payload) {
    RpcClient caller = port == NodePort.VOTER_STATUS ? voterClient : client;
    return caller.call(peer(node, port), method, payload);
  }

  /** Has this node's supervisor ask. Unlike {@link #askAsync}, it fails if that one is silent. */
  public <T> CompletableFuture<Optional<T>> askThroughSupervisor(NodeAddress voter, Class<T> type) {
    ObjectReader reader = JSON.readerFor(type);
    byte[] address = voter.toString().getBytes(StandardCharsets.UTF_8);
    return registerClient
        .call(peer(self.address(), NodePort.SUPERVISOR), RpcMethod.STATUS_OF_VOTER, address)
        .thenApply(json -> parse(reader, json));
  }

  /**
   * A call about the registers, which only a voter or relay of this cluster answers. It may take
   * any time, as long as that node answers pings.
   */
  public CompletableFuture<byte[]> callRegister(
      NodeAddress node, NodePort port, RpcMethod method, byte[] payload) {
    return registerClient.call(peer(node, port), method, inCluster(payload));
  }

  /** The payload as a handler takes it that {@link StatusServer#forOwnCluster} guards. */
  private byte[] inCluster(byte[] payload) {
    return Bytes.concat(StatusServer.prefixOf(cluster()), payload);
  }

  /** A folder gets its cluster once. */
  private String cluster() {
    try {
      if (cluster.isEmpty()) {
        cluster = NodeIdentity.clusterOf(self);
      }
      return cluster;
    } catch (IOException unreadable) {
      return "";
    }
  }

  private static <T> Optional<T> parse(ObjectReader reader, byte[] json) {
    try {
      return Optional.ofNullable(reader.readValue(json));
    } catch (IOException e) {
      return Optional.empty();
    }
  }
}
