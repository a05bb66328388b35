package coref.cluster.spark;

import static java.util.stream.Collectors.partitioningBy;

import coref.inference.stage.Stage;
import coref.model.ByteWriter;
import coref.store.Manifest;
import coref.store.Segment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
  /**
   * Where a stage's mail comes from.
   *
   * @param stage the one before, or null
   * @param straight its shards that send in one hop
   * @param relay the step that passes on the others' mail, or null
   */
  private record Source(Step stage, List<Integer> straight, Step relay) {}

  private final Plan plan;
  private final Routes routes;
  private final List<byte[]> segments;
  private final int[] firstShardOf;
  private final List<Step> steps = new ArrayList<>();
  private final Map<Step, Source> sources = new HashMap<>();

  Lineage(Manifest base, Plan plan) {
    this.plan = plan;
    this.routes = plan.routes();
    this.segments = base.segments().stream().map(Lineage::pack).toList();
    this.firstShardOf = new int[routes.bundles()];
    for (int shard = routes.shards() - 1; shard >= 0; shard--) {
      firstShardOf[routes.bundleOf()[shard]] = shard;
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
    Step next = new Step(new Work.RunStage(stage, routes), routes.shards());
    if (steps.isEmpty()) {
      sources.put(next, new Source(null, List.of(), null));
    } else {
      Step last = steps.get(steps.size() - 1);
      Map<Boolean, List<Integer>> byRelay =
          IntStream.range(0, routes.shards())
              .filter(shard -> last.output(shard).outcome().bytesSent() > 0)
              .boxed()
              .collect(partitioningBy(shard -> routes.isRelayed(last.output(shard).outcome())));
      Step relay = null;
      if (!byRelay.get(true).isEmpty()) {
        relay = new Step(new Work.Relay(routes), routes.bundles());
        steps.add(relay);
      }
      sources.put(next, new Source(last, byRelay.get(false), relay));
    }
    steps.add(next);
    return next;
  }

  /** The earliest step that has to run, if these executors are all that can hand over blocks. */
  Step firstIncomplete(Set<String> executors) {
    return steps.stream()
        .filter(step -> !step.missing(executors).isEmpty())
        .findFirst()
        .orElseThrow();
  }

  /** The shard whose nodes run a part. A relay goes with the first shard of its bundle. */
  int shardOf(Step step, int part) {
    return step.work() instanceof Work.Relay ? firstShardOf[part] : part;
  }

  /** Parts that come together in this order share their blocks. */
  Comparator<Integer> byBundle(Step step) {
    return Comparator.comparingInt(part -> routes.bundleOf()[shardOf(step, part)]);
  }

  Order order(Step step, List<Integer> parts, Duration patience) {
    int index = steps.indexOf(step);
    Set<Block> mail = new LinkedHashSet<>();
    List<Order.Rows> rows = new ArrayList<>();
    if (step.work() instanceof Work.Relay relay) {
      for (int part : parts) {
        collect(
            steps.get(index - 1), relay.senders(part), routes.bundles() + routes.row(part), mail);
      }
    } else {
      parts.stream()
          .mapToInt(shard -> routes.bundleOf()[shard])
          .distinct()
          .forEach(bundle -> collect(sources.get(step), bundle, mail));
      parts.forEach(shard -> rows.add(new Order.Rows(segments.get(shard), writes(index, shard))));
    }
    return new Order(List.copyOf(parts), Block.pack(mail), rows, patience);
  }

  private void collect(Source source, int bundle, Set<Block> blocks) {
    collect(source.stage, source.straight.stream().mapToInt(shard -> shard), bundle, blocks);
    if (source.relay != null) {
      collect(source.relay, routes.members(routes.row(bundle)), routes.column(bundle), blocks);
    }
  }

  private static void collect(Step step, IntStream senders, int partition, Set<Block> blocks) {
    senders
        .mapToObj(sender -> step.output(sender).task().block(partition))
        .filter(Objects::nonNull)
        .forEach(blocks::add);
  }

  private byte[] writes(int before, int shard) {
    List<Block> blocks = new ArrayList<>();
    for (Step step : steps.subList(0, before)) {
      if (step.work() instanceof Work.RunStage stage
          && step.output(shard).outcome().bytesWritten() > 0) {
        Step.Output output = step.output(shard);
        blocks.add(output.task().block(stage.writesPartition(output.place())));
      }
    }
    return Block.pack(blocks);
  }
}
