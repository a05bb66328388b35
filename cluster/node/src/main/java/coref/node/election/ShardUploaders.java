package coref.node.election;

import coref.coordination.placement.SegmentLoadClient;
import coref.coordination.placement.ShardPlacement;
import coref.coordination.zookeeper.ClusterMember;
import coref.coordination.zookeeper.ClusterMembers;
import coref.dataflow.Sharding;
import coref.distributor.backup.BackupSource;
import coref.store.backup.UploadTask;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A shard's files are put into a backup by a node that serves it. Any other can fetch them. */
record ShardUploaders(
    SegmentLoadClient servers, Supplier<ShardPlacement> placement, Supplier<ClusterMembers> members)
    implements BackupSource.Uploaders {
  private static final int CANDIDATES = 3;

  @Override
  public List<String> nodesFor(long key) {
    ShardPlacement placed = placement.get();
    int shard = new Sharding(Math.max(1, placed.shards())).shardOf(key);
    List<ClusterMember> all = members.get().all();
    Stream<String> others =
        IntStream.range(shard, shard + all.size())
            .mapToObj(at -> all.get(at % all.size()))
            .filter(ClusterMember::live)
            .map(ClusterMember::id);
    return Stream.concat(placed.servingNodes(shard).stream(), others)
        .distinct()
        .limit(CANDIDATES)
        .toList();
  }

  @Override
  public CompletableFuture<UploadTask.Progress> upload(String node, UploadTask task) {
    return servers.upload(node, task);
  }
}
