package coref.cluster.spark;

import coref.cluster.spark.StageRdd.Plan;
import coref.cluster.spark.StageRdd.ShardPartition;
import coref.inference.stage.Sharding;
import coref.inference.stage.Stage;
import coref.inference.stage.Tally;
import coref.store.EpochReport.StageReport;
import coref.store.Manifest;
import coref.store.epoch.EpochWorkers;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.apache.spark.Dependency;
import org.apache.spark.ShuffleDependency;

/**
 * One epoch's stages on Spark. Each is one Spark stage, with a task for each shard.
 *
 * <p>A stage depends on the mail of the one before, and on the writes of all before. Spark is told
 * so, and when a node is lost it runs that node's tasks again from the start of the epoch, on the
 * shards' second nodes. Nobody else's work is repeated.
 */
final class SparkWorkers implements EpochWorkers {

  /** A finished stage, and which shards it changed. */
  private record Finished(StageOutput output, Dependency<?> shuffle, BitSet wrote, boolean sent) {}

  private final StageRunner runner;
  private final Manifest base;
  private final List<ShuffleDependency<?, ?, ?>> shuffles = new ArrayList<>();
  private final List<Finished> finished = new ArrayList<>();
  private final List<StageReport> reports = new ArrayList<>();

  SparkWorkers(StageRunner runner, Manifest base) {
    this.runner = runner;
    this.base = base;
  }

  @Override
  public Sharding sharding() {
    return base.sharding();
  }

  @Override
  public Tally run(Stage stage) {
    long began = System.nanoTime();
    List<StageOutput> earlier = finished.stream().map(Finished::output).toList();
    boolean hasMail = !finished.isEmpty() && finished.get(finished.size() - 1).sent();
    Plan plan = new Plan(stage, sharding(), runner.nextNumber(), earlier, hasMail);
    var shuffle = runner.prepare(plan, partitions(), inputs(hasMail));
    shuffles.add(shuffle);

    Tally tally = new Tally();
    BitSet wrote = new BitSet();
    long sent = 0;
    long[] nanos = new long[sharding().shards()];
    for (Outcome outcome : fill(stage, shuffle)) {
      tally.add(outcome.tally());
      wrote.set(outcome.shard(), outcome.wrote());
      sent += outcome.bytesSent();
      nanos[outcome.shard()] = outcome.nanos();
    }
    StageOutput output = new StageOutput(plan.number(), shuffle.shuffleHandle(), nanos.length);
    finished.add(new Finished(output, shuffle, wrote, sent > 0));
    reports.add(StageReport.of(stage.name(), System.nanoTime() - began, nanos, sent));
    return tally;
  }

  private List<ShardPartition> partitions() {
    List<ShardPartition> partitions = new ArrayList<>();
    for (int shard = 0; shard < sharding().shards(); shard++) {
      BitSet wroteIn = new BitSet();
      for (int stage = 0; stage < finished.size(); stage++) {
        wroteIn.set(stage, finished.get(stage).wrote().get(shard));
      }
      partitions.add(new ShardPartition(shard, base.segments().get(shard), wroteIn));
    }
    return partitions;
  }

  private List<Dependency<?>> inputs(boolean hasMail) {
    List<Dependency<?>> inputs = new ArrayList<>();
    for (int stage = 0; stage < finished.size(); stage++) {
      if (!finished.get(stage).wrote().isEmpty() || (hasMail && stage == finished.size() - 1)) {
        inputs.add(finished.get(stage).shuffle());
      }
    }
    return inputs;
  }

  private List<Outcome> fill(Stage stage, ShuffleDependency<Integer, Object, Object> shuffle) {
    try {
      return runner.fill(stage.name(), shuffle);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new UncheckedIOException(new InterruptedIOException("Stopped in " + stage.name()));
    }
  }

  @Override
  public List<StageReport> reports() {
    return List.copyOf(reports);
  }

  @Override
  public void close() {
    shuffles.forEach(runner::discard);
  }
}
