package coref.cluster.spark;

import coref.cluster.node.NodeConfig;
import coref.cluster.placement.Placement;
import coref.inference.rows.Resolution;
import coref.store.Manifest;
import coref.store.epoch.EpochWorkers;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkContext;

/** Spark's driver and the executors that have joined it. A JVM has at most one. */
public final class SparkDriver implements EpochWorkers.Factory, AutoCloseable {
  /** Mentions a shard. Such an epoch takes about ten seconds, which is what a failure may waste. */
  private static final int SMALL_EPOCH = 2_000;

  private final SparkContext spark;
  private final Stragglers stragglers = new Stragglers(System::nanoTime);
  private final Crew crew;
  private final StageRunner runner;

  /** Listens for executors from here on. */
  public SparkDriver(NodeConfig node, Supplier<Placement> placement) throws IOException {
    SparkSettings.applyToDriver(node);
    crew = new Crew(placement, stragglers);
    spark = new SparkContext(new SparkConf());
    Doorkeeper.guard(spark.env().rpcEnv());
    Doorkeeper.guard(spark.env().blockManager().blockTransferService());
    // It keeps the history for a web page that is turned off.
    spark.removeSparkListener(spark.statusStore().listener().get());
    spark.addSparkListener(new CrewListener(crew));
    runner = new StageRunner(spark, crew, stragglers);
  }

  @Override
  public EpochWorkers begin(Manifest base, long mentions) {
    crew.forgiveAll();
    Resolution left = base.resolution();
    long work = (mentions + left.restless()) / base.sharding().shards();
    return new SparkWorkers(runner, crew, base, left.refit() == null && work <= SMALL_EPOCH);
  }

  /** The nodes whose executors have joined. */
  public List<String> executors() {
    return crew.nodes();
  }

  /** The nodes that get no tasks for now, because they were slow. */
  public List<String> slow() {
    return stragglers.slow().stream().sorted().toList();
  }

  /** The name of the stage under way, or null. */
  public String stage() {
    return runner.running();
  }

  /** Whether tasks have failed on most executors in the latest attempt at an epoch. */
  public boolean hasSharedFault() {
    return crew.hasSharedFault();
  }

  /** Whether Spark has given up, as it does after an error of its own. */
  public boolean isStopped() {
    return spark.isStopped();
  }

  @Override
  public void close() {
    spark.stop();
  }
}
