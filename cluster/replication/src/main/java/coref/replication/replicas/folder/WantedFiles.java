package coref.replication.replicas.folder;

import coref.config.NodeAddress;
import coref.replication.replicas.BlobFile;
import coref.replication.replicas.ReplicaOrders;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;

/** The files that a node should hold, by id. Immutable. */
final class WantedFiles {
  /** A file, where to get it, and whether the newest snapshot needs it. */
  record WantedFile(BlobFile file, List<NodeAddress> sources, boolean current) {
    long id() {
      return file.id();
    }
  }

  private final Long2ObjectOpenHashMap<WantedFile> byId = new Long2ObjectOpenHashMap<>();

  private final long largestShard;

  WantedFiles(List<ReplicaOrders.ShardFiles> shards) {
    largestShard =
        shards.stream()
            .mapToLong(it -> it.current().stream().mapToLong(BlobFile::bytes).sum())
            .max()
            .orElse(0);
    for (ReplicaOrders.ShardFiles shard : shards) {
      // A file that two shards share is current if either needs it now.
      shard
          .older()
          .forEach(it -> byId.putIfAbsent(it.id(), new WantedFile(it, shard.sources(), false)));
      shard.current().forEach(it -> byId.put(it.id(), new WantedFile(it, shard.sources(), true)));
    }
  }

  /** The most bytes that the newest snapshot has of one shard here. */
  long largestShard() {
    return largestShard;
  }

  boolean contains(long id) {
    return byId.containsKey(id);
  }

  Optional<WantedFile> get(long id) {
    return Optional.ofNullable(byId.get(id));
  }

  Collection<WantedFile> all() {
    return byId.values();
  }

  long bytes(LongPredicate counted) {
    return all().stream()
        .filter(it -> counted.test(it.id()))
        .mapToLong(it -> it.file().bytes())
        .sum();
  }
}
