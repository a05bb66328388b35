package coref.cluster.spark;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import coref.inference.stage.Stage;
import coref.model.ByteWriter;
import coref.store.Manifest;
import coref.store.Segment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * An epoch's steps so far, and what each task of them has to read.
 *
 * <p>A shard needs the mail of the step before, and its own writes in all before. So when an
 * executor is lost, its shards alone run again from the first step, each on any node. Spark's own
 * lineage could only repeat whole tasks, and no other node has the files of all of a task's shards.
 */
final class Lineage {
  private final Plan plan;
  private final Routes routes;
  private final List<byte[]> segments;
  private final int[] partitionOf;
  private final ListMultimap<Integer, Integer> shardsOf = ArrayListMultimap.create();
  private final List<Step> steps = new ArrayList<>();

  // So many steps are known to be complete with these executors.
  private int complete;
  private Set<String> completeWith = Set.of();

  Lineage(Manifest base, Plan plan) {
    this.plan = plan;
    this.routes = plan.routes();
    this.segments = base.segments().stream().map(Lineage::pack).toList();
    this.partitionOf = routes.partitions();
    for (int shard = 0; shard < routes.shards(); shard++) {
      shardsOf.put((int) routes.bundleOf()[shard], shard);
    }
  }

  private static byte[] pack(List<Segment> stack) {
    ByteWriter out = new ByteWriter();
    Segment.write(stack, out);
    return out.toBytes();
  }

  Plan plan() {
    return plan;
  }

  /** Adds a stage, after a relay if it has mail to come in two hops. */
  Step extend(Stage stage) {
    if (!steps.isEmpty() && needsRelay(steps.get(steps.size() - 1))) {
      steps.add(new Step(new Work.Relay(routes), routes.bundles()));
    }
    Step next = new Step(new Work.RunStage(stage, routes), routes.shards());
    steps.add(next);
    return next;
  }

  private boolean needsRelay(Step stage) {
    return IntStream.range(0, routes.shards())
        .anyMatch(shard -> routes.isRelayed(stage.output(shard).outcome()));
  }

  /** The earliest step that has to run, if these executors are all that can hand over blocks. */
  Step firstIncomplete(Set<String> executors) {
    if (!executors.equals(completeWith)) {
      completeWith = executors;
      complete = 0;
    }
    while (steps.get(complete).isComplete(executors)) {
      complete++;
    }
    return steps.get(complete);
  }

  /** The shard whose nodes run a part. A relay goes with the first shard of its bundle. */
  int shardOf(Step step, int part) {
    return step.work() instanceof Work.Relay ? shardsOf.get(part).get(0) : part;
  }

  /** Parts that come together in this order share their blocks. */
  Comparator<Integer> byBundle(Step step) {
    return Comparator.comparingInt(part -> partitionOf[shardOf(step, part)]);
  }

  Order order(Step step, List<Integer> parts, Duration patience) {
    int index = steps.indexOf(step);
    List<Block> mail = new ArrayList<>();
    List<Order.Rows> rows = new ArrayList<>();
    if (step.work() instanceof Work.Relay) {
      parts.forEach(relay -> collectForRelay(steps.get(index - 1), relay, mail));
      // Two relays of one row can have senders that ran in the same task.
      return new Order(List.copyOf(parts), Block.pack(Set.copyOf(mail)), List.of(), patience);
    }
    for (int from = 0, to; index > 0 && from < parts.size(); from = to + 1) {
      for (to = from; to + 1 < parts.size() && follows(parts.get(to), parts.get(to + 1)); ) {
        to++;
      }
      collectForShards(index, parts.get(from), parts.get(to), mail);
    }
    parts.forEach(shard -> rows.add(new Order.Rows(segments.get(shard), writes(index, shard))));
    return new Order(List.copyOf(parts), Block.pack(mail), rows, patience);
  }

  private boolean follows(int shard, int next) {
    return partitionOf[next] == partitionOf[shard] + 1
        && routes.bundleOf()[next] == routes.bundleOf()[shard];
  }

  private void collectForRelay(Step stage, int relay, List<Block> blocks) {
    IntStream senders =
        routes
            .senders(relay)
            .flatMap(bundle -> shardsOf.get(bundle).stream().mapToInt(shard -> shard));
    int partition = routes.relayPartition(routes.row(relay));
    collect(stage.tasksOf(senders), partition, partition, blocks);
  }

  /** The mail to the shards of one bundle, from the first to the last. */
  private void collectForShards(int index, int first, int last, List<Block> blocks) {
    Step before = steps.get(index - 1);
    if (before.work() instanceof Work.Relay) {
      IntStream relays = routes.members(routes.row(routes.bundleOf()[first]));
      collect(before.tasksOf(relays), partitionOf[first], partitionOf[last], blocks);
      before = steps.get(index - 2);
    }
    collect(before.tasks(), partitionOf[first], partitionOf[last], blocks);
  }

  private static void collect(List<Reply.Done> tasks, int first, int last, List<Block> blocks) {
    for (Reply.Done task : tasks) {
      Block block = task.block(first, last);
      if (block != null) {
        blocks.add(block);
      }
    }
  }

  private byte[] writes(int before, int shard) {
    List<Block> blocks = new ArrayList<>();
    for (Step step : steps.subList(0, before)) {
      if (step.work() instanceof Work.RunStage && step.output(shard).outcome().bytesWritten() > 0) {
        int partition = routes.writesPartition(step.output(shard).place());
        blocks.add(step.output(shard).task().block(partition, partition));
      }
    }
    return Block.pack(blocks);
  }

  /** How much an executor has to fetch of a shard's writes: those since it last ran the shard. */
  long bytesToFetch(Step next, int shard, String executor) {
    long bytes = 0;
    for (Step step : Lists.reverse(steps.subList(0, steps.indexOf(next)))) {
      if (step.work() instanceof Work.RunStage) {
        Step.Output output = step.output(shard);
        if (output.task().holder().executor().equals(executor)) {
          break;
        }
        bytes += output.outcome().bytesWritten();
      }
    }
    return bytes;
  }
}
