package coref.cluster.shifts;

import coref.cluster.node.NodeConfig;
import coref.cluster.placement.Placement;
import coref.store.Manifest;
import coref.store.epoch.EpochWorkers;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkContext;

/** Spark's driver and the executors that have joined it. A JVM has at most one. */
public final class SparkDriver implements coref.cluster.distributor.Driver, AutoCloseable {
  private final SparkContext spark;
  private final Crew crew;
  private final Shifts shifts;
  private final Routes.Hops hops;

  /** Rises with each attempt at an epoch. No two drivers are likely to use the same. */
  private int shuffle = new SecureRandom().nextInt(Integer.MAX_VALUE / 2);

  private List<Courier.Errand> sweep = List.of();
  private volatile Supplier<Placement> placement = () -> Placement.NONE;
  private volatile SparkWorkers workers;

  /** Listens for executors from here on. */
  public SparkDriver(NodeConfig node) throws IOException {
    SparkSettings.applyToDriver(node);
    spark = new SparkContext(new SparkConf());
    Doorkeeper.guard(spark.env().rpcEnv());
    Doorkeeper.guard(spark.env().blockManager().blockTransferService());
    InlineBroadcasts.install(spark.env().broadcastManager());
    // It keeps the history for a web page that is turned off.
    spark.removeSparkListener(spark.statusStore().listener().get());
    Duration patience = Duration.ofMillis(spark.conf().getTimeAsMs("spark.coref.executorWait"));
    crew = new Crew(() -> placement.get(), patience, System::nanoTime);
    shifts = new Shifts(spark, crew);
    shifts.start();
    hops =
        new Routes.Hops(
            Integer.parseInt(spark.conf().get("spark.coref.twoHopsAbove")),
            spark.conf().getSizeAsBytes("spark.coref.straightBytes"));
  }

  /** Says where the shards' files are. Call it before the first epoch. */
  @Override
  public void follow(Supplier<Placement> placement) {
    this.placement = placement;
  }

  /** Gives a node no shards at first, and then as many as it proves to manage. */
  @Override
  public void expectSlow(String node) {
    crew.expectSlow(node);
  }

  @Override
  public EpochWorkers begin(Manifest base, long mentions) {
    Lineage lineage = new Lineage(base, Plan.of(base, mentions, hops));
    workers = new SparkWorkers(shifts, crew, lineage, ++shuffle, this::sweep);
    return workers;
  }

  /** Has the executors delete the epoch's files, without waiting for any. */
  private void sweep() {
    sweep.forEach(Courier.Errand::cancel);
    List<Courier.Task> tasks =
        crew.seats().stream().map(seat -> new Courier.Task(seat, Order.EMPTY)).toList();
    sweep = shifts.send(++shuffle, new Work.Sweep(), tasks, (place, reply) -> {});
  }

  /** The nodes whose executors have joined, and are heard. */
  @Override
  public List<String> executors() {
    return crew.nodes();
  }

  /** The nodes that have lately taken twice as long as others, and so run fewer shards. */
  @Override
  public List<String> slow() {
    return crew.slow();
  }

  /** The name of the stage under way, or null. */
  @Override
  public String stage() {
    return workers == null ? null : workers.running();
  }

  /** Whether tasks have failed on most executors in the latest attempt at an epoch. */
  @Override
  public boolean hasSharedFault() {
    return crew.hasSharedFault();
  }

  /** Whether Spark has given up, as it does after an error of its own. */
  @Override
  public boolean isStopped() {
    return spark.isStopped() || shifts.haveEnded();
  }

  @Override
  public void close() {
    spark.stop();
  }
}
