package coref.cluster.spark;

import coref.cluster.spark.StageRdd.Plan;
import coref.cluster.spark.StageRdd.ShardInput;
import coref.inference.stage.Stage;
import coref.store.Manifest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.apache.spark.Dependency;
import org.apache.spark.ShuffleDependency;

/**
 * An epoch's stages so far, as a chain of Spark stages.
 *
 * <p>A stage depends on the mail of the one before, and on the writes of all before. Spark is told
 * so, and when a node is lost it runs that node's tasks again from the start of the epoch. Nobody
 * else's work is repeated.
 */
final class Lineage {

  /** A finished stage, and which shards it changed. */
  private record Finished(StageOutput output, Dependency<?> shuffle, BitSet wrote, boolean sent) {}

  private final StageRunner runner;
  private final Manifest base;
  private final Bundles bundles;
  private final int[] taskOf;
  private final List<ShuffleDependency<?, ?, ?>> shuffles = new ArrayList<>();
  private final List<Finished> finished = new ArrayList<>();

  Lineage(StageRunner runner, Manifest base, Bundles bundles) {
    this.runner = runner;
    this.base = base;
    this.bundles = bundles;
    this.taskOf = new int[base.sharding().shards()];
    List<List<Integer>> tasks = bundles.shards();
    for (int task = 0; task < tasks.size(); task++) {
      for (int shard : tasks.get(task)) {
        taskOf[shard] = task;
      }
    }
  }

  int length() {
    return finished.size();
  }

  /** Runs one more stage, and returns each shard's outcome, in order. */
  List<Outcome> extend(Stage stage) throws IOException, InterruptedException {
    List<StageOutput> earlier = finished.stream().map(Finished::output).toList();
    boolean hasMail = !finished.isEmpty() && finished.get(length() - 1).sent();
    List<List<ShardInput>> tasks =
        bundles.shards().stream()
            .map(shards -> shards.stream().map(this::inputOf).toList())
            .toList();
    Plan plan = new Plan(stage, runner.nextNumber(), taskOf, tasks.size(), earlier, hasMail);
    var shuffle = runner.prepare(plan, tasks, bundles, dependencies(hasMail));
    shuffles.add(shuffle);

    List<Outcome> outcomes = runner.fill(stage.name(), shuffle, bundles);
    BitSet wrote = new BitSet();
    outcomes.forEach(outcome -> wrote.set(outcome.shard(), outcome.wrote()));
    boolean sent = outcomes.stream().anyMatch(outcome -> outcome.bytesSent() > 0);
    StageOutput output = new StageOutput(plan.number(), shuffle.shuffleHandle(), tasks.size());
    finished.add(new Finished(output, shuffle, wrote, sent));
    return outcomes;
  }

  private ShardInput inputOf(int shard) {
    BitSet wroteIn = new BitSet();
    for (int stage = 0; stage < length(); stage++) {
      wroteIn.set(stage, finished.get(stage).wrote().get(shard));
    }
    return new ShardInput(shard, base.segments().get(shard), wroteIn);
  }

  private List<Dependency<?>> dependencies(boolean hasMail) {
    List<Dependency<?>> dependencies = new ArrayList<>();
    for (int stage = 0; stage < length(); stage++) {
      if (!finished.get(stage).wrote().isEmpty() || (hasMail && stage == length() - 1)) {
        dependencies.add(finished.get(stage).shuffle());
      }
    }
    return dependencies;
  }

  void discard() {
    shuffles.forEach(runner::discard);
  }
}
