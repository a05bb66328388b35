package coref.node.server;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import coref.config.NodeConfig;
import coref.config.NodePort;
import coref.coordination.placement.SegmentLoadClient;
import coref.coordination.zookeeper.ClusterMember;
import coref.coordination.zookeeper.ClusterMembers;
import coref.dataflow.codec.ByteReader;
import coref.rpc.EventLoop;
import coref.rpc.RpcClient;
import coref.rpc.RpcMethod;
import coref.server.shards.ShardLoadRequest;
import coref.store.backup.UploadTask;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.SegmentStacks;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The server processes of the cluster's nodes, by id. The distributor reaches them this way too.
 */
public final class NodeClients implements SegmentLoadClient {
  private static final Duration MAX_SILENCE = Duration.ofSeconds(5);

  private final RpcClient rpcClient;
  private final Supplier<ClusterMembers> members;
  private final Map<Integer, ShardLoadRequest> changes = new HashMap<>();
  private SegmentStacks newest = new SegmentStacks(List.of());
  private SegmentStacks previous = newest;

  public NodeClients(EventLoop loop, NodeConfig self, Supplier<ClusterMembers> members)
      throws IOException {
    this.rpcClient = new RpcClient(loop, self, MAX_SILENCE, Duration.ZERO);
    this.members = members;
  }

  @Override
  public CompletableFuture<Void> load(String node, Set<Integer> shards, Manifest manifest) {
    SegmentStacks stacks = manifest.stacks();
    List<Integer> asked = List.copyOf(shards);
    return load(node, asked.stream().map(it -> changesTo(stacks, it)))
        .thenCompose(
            followed ->
                load(
                    node,
                    IntStream.range(0, followed.length)
                        .filter(place -> followed[place] == 0)
                        .mapToObj(place -> ShardLoadRequest.whole(stacks, asked.get(place)))))
        .thenRun(() -> {});
  }

  @Override
  public CompletableFuture<UploadTask.Progress> upload(String node, UploadTask task) {
    return call(node, RpcMethod.UPLOAD, task.toBytes()).thenApply(UploadTask.Progress::fromBytes);
  }

  @Override
  public CompletableFuture<Long> wallClock(String node) {
    return call(node, RpcMethod.WALL_CLOCK, new byte[0])
        .thenApply(reply -> new ByteReader(reply).fixed64());
  }

  /** From the stack that most servers have open. Each of a shard's holders gets the same. */
  private synchronized ShardLoadRequest changesTo(SegmentStacks stacks, int shard) {
    if (!stacks.equals(newest)) {
      previous = newest;
      newest = stacks;
      changes.clear();
    }
    return changes.computeIfAbsent(shard, any -> ShardLoadRequest.between(previous, newest, shard));
  }

  private CompletableFuture<byte[]> load(String node, Stream<ShardLoadRequest> requests) {
    byte[] payload = ShardLoadRequest.toBytes(requests.toList());
    return payload.length == 0 ? completedFuture(payload) : call(node, RpcMethod.LOAD, payload);
  }

  CompletableFuture<byte[]> call(String node, RpcMethod call, byte[] payload) {
    Optional<ClusterMember> member = members.get().get(node);
    if (member.isEmpty()) {
      return failedFuture(new IOException(node + " is not a member of the cluster"));
    }
    var address = member.get().address();
    return rpcClient.call(
        new RpcClient.PeerAddress(address.host(), address.port(NodePort.SHARD_SERVER)),
        call,
        payload);
  }
}
