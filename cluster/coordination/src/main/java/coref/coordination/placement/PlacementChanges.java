package coref.coordination.placement;

import com.fasterxml.jackson.databind.ObjectMapper;
import coref.dataflow.codec.Hashes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The shards that have moved since the placement was last stored whole. Thousands of processes read
 * each new placement, and the loss of a node moves about a dozen shards.
 *
 * @param base a hash of the bytes of that whole placement
 */
record PlacementChanges(long base, Map<Integer, ShardPlacement.Replicas> shards) {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** Beyond one shard in so many, the changes take about a fifth of a compressed whole. */
  private static final int SHARDS_PER_CHANGE = 64;

  static PlacementChanges none(byte[] whole) {
    return new PlacementChanges(Hashes.of(whole), Map.of());
  }

  /** Empty if the placement should be stored whole. */
  static Optional<PlacementChanges> between(byte[] whole, ShardPlacement now) {
    ShardPlacement base = PlacementCache.decode(whole);
    if (base.shards() != now.shards()) {
      return Optional.empty();
    }
    Map<Integer, ShardPlacement.Replicas> moved = new TreeMap<>();
    for (int shard = 0; shard < now.shards(); shard++) {
      if (!now.copies().get(shard).equals(base.copies().get(shard))) {
        moved.put(shard, now.copies().get(shard));
      }
    }
    return moved.size() > now.shards() / SHARDS_PER_CHANGE
        ? Optional.empty()
        : Optional.of(new PlacementChanges(Hashes.of(whole), moved));
  }

  /** Empty if the changes, which may be no bytes, are to another placement. */
  static Optional<ShardPlacement> apply(byte[] changes, byte[] whole) throws IOException {
    PlacementChanges read =
        changes.length == 0 ? none(whole) : JSON.readValue(changes, PlacementChanges.class);
    if (read.base != Hashes.of(whole)) {
      return Optional.empty();
    }
    List<ShardPlacement.Replicas> copies = new ArrayList<>(PlacementCache.decode(whole).copies());
    read.shards.forEach(copies::set);
    return Optional.of(new ShardPlacement(copies));
  }

  byte[] toBytes() throws IOException {
    return JSON.writeValueAsBytes(this);
  }
}
