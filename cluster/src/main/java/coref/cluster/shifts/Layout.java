package coref.cluster.shifts;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Finds the blocks in the files that one stage, and the relays after it, have left. */
final class Layout {
  private final Step stage;
  private final Routes routes;
  private final int[] partitionOf;
  private final ListMultimap<Integer, Integer> shardsOf = ArrayListMultimap.create();
  private Step relay;

  Layout(Step stage, Routes routes) {
    this.stage = stage;
    this.routes = routes;
    this.partitionOf = routes.partitions();
    for (int shard = 0; shard < routes.shards(); shard++) {
      shardsOf.put((int) routes.bundleOf()[shard], shard);
    }
  }

  Step stage() {
    return stage;
  }

  /** Once the stage has run: the step that passes on its mail, or null if all goes straight. */
  Step relay() {
    if (relay == null
        && IntStream.range(0, routes.shards())
            .anyMatch(shard -> routes.isRelayed(stage.output(shard).outcome()))) {
      relay = new Step(new Work.Relay(routes), routes.bundles(), this);
    }
    return relay;
  }

  /** A relay runs with the first shard of its bundle. */
  int shardOfRelay(int relay) {
    return shardsOf.get(relay).get(0);
  }

  int partitionOf(int shard) {
    return partitionOf[shard];
  }

  /** A set, since the senders to two relays of one row may have run in the same task. */
  Set<Block> mailToRelays(List<Integer> relays) {
    List<Block> blocks = new ArrayList<>();
    for (int relay : relays) {
      IntStream senders =
          routes.senders(relay).flatMap(bundle -> shardsOf.get(bundle).stream().mapToInt(s -> s));
      int partition = routes.relayPartition(routes.row(relay));
      collect(stage.tasksOf(senders), partition, partition, blocks);
    }
    return Set.copyOf(blocks);
  }

  /** Shards that follow one another in a bundle share their blocks. */
  List<Block> mailToShards(List<Integer> shards) {
    List<Block> blocks = new ArrayList<>();
    int first = 0;
    for (int last = 0; last < shards.size(); last++) {
      if (last + 1 == shards.size() || !follows(shards.get(last), shards.get(last + 1))) {
        int from = partitionOf[shards.get(first)];
        int to = partitionOf[shards.get(last)];
        collect(stage.tasks(), from, to, blocks);
        if (relay != null) {
          IntStream row = routes.members(routes.row(routes.bundleOf()[shards.get(first)]));
          collect(relay.tasksOf(row), from, to, blocks);
        }
        first = last + 1;
      }
    }
    return blocks;
  }

  private boolean follows(int shard, int next) {
    return partitionOf[next] == partitionOf[shard] + 1
        && routes.bundleOf()[next] == routes.bundleOf()[shard];
  }

  /** Null if the shard wrote nothing. */
  Block writes(int shard) {
    int partition = routes.writesPartition(stage.output(shard).place());
    return stage.output(shard).task().block(partition, partition);
  }

  private static void collect(List<Reply.Done> tasks, int first, int last, List<Block> blocks) {
    for (Reply.Done task : tasks) {
      Block block = task.block(first, last);
      if (block != null) {
        blocks.add(block);
      }
    }
  }
}
