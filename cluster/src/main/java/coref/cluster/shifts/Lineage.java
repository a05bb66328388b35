package coref.cluster.shifts;

import com.google.common.collect.Lists;
import coref.inference.stage.Stage;
import coref.model.ByteWriter;
import coref.store.Manifest;
import coref.store.Segment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * An epoch's steps so far, and what each task of them has to read.
 *
 * <p>A shard needs the mail of the step before, and its own writes in all before. So when an
 * executor is lost, its shards alone run again from the first step, each on any node. Spark's own
 * lineage could only repeat whole tasks, and no other node has the files of all of a task's shards.
 */
final class Lineage {
  private final Plan plan;
  private final List<byte[]> segments;
  private Layout last;
  private final List<Step> steps = new ArrayList<>();

  // So many steps are known to be complete with these executors.
  private int complete;
  private Set<String> completeWith = Set.of();

  Lineage(Manifest base, Plan plan) {
    this.plan = plan;
    this.segments = base.segments().stream().map(Lineage::pack).toList();
  }

  private static byte[] pack(List<Segment> stack) {
    ByteWriter out = new ByteWriter();
    Segment.write(stack, out);
    return out.toBytes();
  }

  Plan plan() {
    return plan;
  }

  int shards() {
    return segments.size();
  }

  /** Adds a stage, after a relay if it has mail to come in two hops. */
  Step extend(Stage stage, Routes routes) {
    if (last != null && last.relay() != null) {
      steps.add(last.relay());
    }
    last = new Layout(new Step(new Work.RunStage(stage, routes), shards(), last), routes);
    steps.add(last.stage());
    return last.stage();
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

  Order order(Step step, List<Integer> parts, Duration patience) {
    if (step.work() instanceof Work.Relay) {
      return new Order(
          List.copyOf(parts), Block.pack(step.before().mailToRelays(parts)), List.of(), patience);
    }
    List<Block> mail = step.before() == null ? List.of() : step.before().mailToShards(parts);
    List<Order.Rows> rows =
        parts.stream()
            .map(shard -> new Order.Rows(segments.get(shard), writes(step, shard)))
            .toList();
    return new Order(List.copyOf(parts), Block.pack(mail), rows, patience);
  }

  private static byte[] writes(Step next, int shard) {
    List<Block> newestFirst =
        before(next).map(stage -> stage.writes(shard)).filter(Objects::nonNull).toList();
    return Block.pack(Lists.reverse(newestFirst));
  }

  /** How much an executor has to fetch of a shard's writes: those since it last ran the shard. */
  static long bytesToFetch(Step next, int shard, String executor) {
    return before(next)
        .map(layout -> layout.stage().output(shard))
        .takeWhile(output -> !output.task().holder().executor().equals(executor))
        .mapToLong(output -> output.outcome().bytesWritten())
        .sum();
  }

  /** The earlier stages, newest first. */
  private static Stream<Layout> before(Step step) {
    return Stream.iterate(step.before(), Objects::nonNull, layout -> layout.stage().before());
  }
}
