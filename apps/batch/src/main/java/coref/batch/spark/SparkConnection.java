package coref.batch.spark;

import coref.common.BadInputException;
import coref.inference.batch.InputFile;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.hadoop.fs.Path;
import org.apache.spark.SparkConf;
import org.apache.spark.api.java.JavaSparkContext;

/** Starts the Spark application, and says early and plainly why a cluster cannot run the job. */
final class SparkConnection {
  static final String EXECUTOR_TIMEOUT = "spark.coref.executorTimeout";

  private static final String STANDALONE = "spark://";
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);

  /** The user's own settings go before these. */
  private static final Map<String, String> DEFAULTS =
      Map.of(
          "spark.app.name", "coref resolve",
          "spark.log.level", "WARN",
          // A lost executor's output is made again stage by stage, and each costs an attempt.
          "spark.stage.maxConsecutiveAttempts", "20",
          // A task belongs where its shard's writes are cached, not where most of its mail is.
          // Turned on, it would fetch less mail over the network (not measured apart); try that
          // only where the network is the limit. See journal/batch-on-spark.md for the caching.
          "spark.shuffle.reduceLocality.enabled", "false",
          // One shuffle file for each task, however few the shards.
          "spark.shuffle.sort.bypassMergeThreshold", "0",
          // The stages' own objects are not Spark's to spill, so they get most of the heap.
          "spark.memory.fraction", "0.35");

  private SparkConnection() {}

  /** With a null master, the one that spark-submit was given. */
  static JavaSparkContext open(String master, Map<String, String> settings) throws IOException {
    // Before a context starts, since an older Spark would bury the message in its log.
    requireSupported(org.apache.spark.package$.MODULE$.SPARK_VERSION());
    SparkConf conf = new SparkConf();
    if (master != null) {
      conf.setMaster(master);
    }
    settings.forEach(conf::set);
    DEFAULTS.forEach(conf::setIfMissing);
    // The data is bytes already, and the Kryo that Spark comes with cannot write Java's records.
    conf.set("spark.serializer", "org.apache.spark.serializer.JavaSerializer");
    String address = conf.get("spark.master");
    requireListening(address);
    try {
      return new JavaSparkContext(conf);
    } catch (Exception e) { // Scala throws checked exceptions without declaring them.
      throw new IOException(cannotStart(address, reason(e)), e);
    }
  }

  /**
   * Explains a failure that came before the first executor. When no master accepts an application,
   * Spark may return its context all the same, and stops it on another thread.
   */
  static void requireAccepted(JavaSparkContext spark) throws IOException {
    if (spark.sc().isStopped()) {
      throw new IOException(cannotStart(spark.master(), "the master did not accept it"));
    }
  }

  private static String cannotStart(String master, String reason) {
    String advice =
        master.startsWith(STANDALONE) && !reason.contains("memory")
            ? " A master accepts only a driver of its own version, with its spark.authenticate"
                + " settings: set SPARK_HOME to the cluster's Spark."
            : "";
    return "could not start an application on %s (%s).%s".formatted(master, reason, advice);
  }

  /** Spark would try a standalone master for a minute, and then print several stack traces. */
  private static void requireListening(String master) throws IOException {
    if (!master.startsWith(STANDALONE)) {
      return;
    }
    IOException failure = null;
    for (String hostAndPort : master.substring(STANDALONE.length()).split(",", -1)) {
      try (Socket socket = new Socket()) {
        URI uri = URI.create(STANDALONE + hostAndPort);
        socket.connect(
            new InetSocketAddress(uri.getHost(), uri.getPort()), (int) CONNECT_TIMEOUT.toMillis());
        return;
      } catch (IllegalArgumentException e) {
        throw new BadInputException(master + " is no master; expected spark://HOST:PORT");
      } catch (IOException e) {
        failure = e;
      }
    }
    throw new IOException(
        "no Spark master answers at %s (%s); check the address, and that the master runs."
            .formatted(master, failure.getMessage()));
  }

  static void requireSupported(String version) throws IOException {
    if (!version.startsWith("3.5.") && !version.startsWith("4.")) {
      throw new IOException("this is Spark " + version + "; coref runs on Spark 3.5 and 4.");
    }
  }

  /**
   * Waits for an executor, and has it open an input and write beside the output.
   *
   * @return the executor's heap, in bytes
   */
  static long probe(JavaSparkContext spark, InputFile input, StagedOutput output)
      throws IOException, InterruptedException {
    spark.setJobDescription("Check an executor");
    Future<List<Long>> heap =
        spark.parallelize(List.of(0), 1).map(any -> probe(input, output)).collectAsync();
    long seconds = spark.getConf().getTimeAsSeconds(EXECUTOR_TIMEOUT, "120s");
    try {
      return heap.get(seconds, TimeUnit.SECONDS).get(0);
    } catch (TimeoutException e) {
      throw new IOException(
          ("%s gave no executor within %d s. Check that a worker has free cores and %s of memory"
                  + " (spark.executor.memory), and runs Spark %s on Java 17 or newer. If the cluster"
                  + " is only busy, raise %s.")
              .formatted(
                  spark.master(),
                  seconds,
                  spark.getConf().get("spark.executor.memory", "1g"),
                  spark.version(),
                  EXECUTOR_TIMEOUT));
    } catch (ExecutionException e) {
      throw new IOException(
          "the executors on %s cannot run the job: %s".formatted(spark.master(), reason(e)), e);
    }
  }

  private static long probe(InputFile input, StagedOutput output) throws IOException {
    try {
      input.open(0).close();
      if (!output.files().system(output.folder()).exists(new Path(output.folder()))) {
        throw new IOException(output.folder() + " is missing there");
      }
      output.write(out -> {});
    } catch (IOException e) {
      throw new IOException(
          e.getMessage() + ". Inputs and output must be on a file system that all machines share.");
    }
    return Runtime.getRuntime().maxMemory();
  }

  /** The first line of what the innermost cause says. */
  static String reason(Throwable failure) {
    return failure.getCause() == null
        ? String.valueOf(failure.getMessage()).lines().findFirst().orElse("")
        : reason(failure.getCause());
  }
}
