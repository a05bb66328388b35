package coref.server.node;

import static java.util.concurrent.CompletableFuture.failedFuture;

import coref.cluster.config.Port;
import coref.cluster.config.Secret;
import coref.cluster.placement.ShardServers;
import coref.cluster.zookeeper.Member;
import coref.cluster.zookeeper.Members;
import coref.model.codec.ByteWriter;
import coref.server.EventLoop;
import coref.server.rpc.Call;
import coref.server.rpc.Peers;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import java.io.IOException;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The server processes of the cluster's nodes, by id. The distributor reaches them this way too.
 */
public final class Neighbours implements ShardServers {
  private final Peers peers;
  private final Supplier<Members> members;

  public Neighbours(EventLoop loop, Secret secret, Supplier<Members> members) {
    this.peers = new Peers(loop, secret);
    this.members = members;
  }

  @Override
  public CompletableFuture<Void> load(String node, Set<Integer> shards, Manifest manifest) {
    return CompletableFuture.allOf(
        shards.stream()
            .map(
                shard -> {
                  ByteWriter segments = new ByteWriter();
                  Segment.write(manifest.segments().get(shard), segments);
                  return call(node, Call.LOAD, segments.toBytes());
                })
            .toArray(CompletableFuture[]::new));
  }

  CompletableFuture<byte[]> call(String node, Call call, byte[] payload) {
    Optional<Member> member = members.get().get(node);
    if (member.isEmpty()) {
      return failedFuture(new IOException(node + " is not a member of the cluster"));
    }
    var address = member.get().address();
    return peers.call(
        new Peers.Peer(address.host(), address.port(Port.SHARD_SERVER)), call, payload);
  }
}
