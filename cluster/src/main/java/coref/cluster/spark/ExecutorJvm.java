package coref.cluster.spark;

import coref.cluster.config.NodeConfig;
import coref.cluster.config.NodePort;
import coref.cluster.process.JvmOptions;
import coref.store.DurableFiles;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The JVM that a Spark worker starts for an executor. An application gives all its executors the
 * same options, but nodes differ in memory, folder and ports. So on the nodes' own workers the
 * options name an argument file, which each node writes for itself.
 */
final class ExecutorJvm {
  /** Spark refuses to start in less than 450 MB. */
  static final int MIN_HEAP_MB = 512;

  /** The variable in a worker's environment that names the folder of the node beside it. */
  static final String NODE_VARIABLE = "COREF_NODE";

  private static final String NAME = "executor";
  private static final String ARGUMENT_FILE = "executor.args";
  private static final int PERCENT_OF_MEMORY = 35;

  /** An executor runs in {@code spark/work/APPLICATION/EXECUTOR}. */
  static final String OPTIONS_ON_OWN_WORKER =
      "-Dcoref.role=" + NAME + " @../../../" + ARGUMENT_FILE;

  static final String OPTIONS_ON_EXTERNAL_WORKER =
      "-Dcoref.role=" + NAME + " -XX:+ExitOnOutOfMemoryError";

  private ExecutorJvm() {}

  static int heapMb(NodeConfig node) {
    return Math.max(MIN_HEAP_MB, node.memoryMb() * PERCENT_OF_MEMORY / 100);
  }

  /** The jars that an operator's workers have of their own. */
  static boolean isSparks(Path jar) {
    return jar.getFileName().toString().matches("(spark|scala)-.*\\.jar");
  }

  /** The worker's {@code SPARK_LOCAL_DIRS}, with the shuffle files. */
  static Path localFolder(NodeConfig node) {
    return node.path("spark").resolve("local");
  }

  static void writeArgumentFile(NodeConfig node) throws IOException {
    int heapMb = heapMb(node);
    List<String> options = new ArrayList<>(JvmOptions.options(node, NAME));
    options.add("-Xmx" + heapMb + "m");
    // A heap that starts small is collected in full, again and again, on its way up.
    options.add("-Xms" + heapMb * 2 / 5 + "m");
    options.add("-Xmn" + heapMb / 5 + "m");
    options.addAll(JvmOptions.SHRINK_HEAP_AT_ONCE);
    // Less inlining halves the compiler's work, which shares the core, and the code is no slower.
    options.addAll(List.of("-XX:FreqInlineSize=100", "-XX:InlineSmallCode=1000"));
    options.add("-Dspark.blockManager.port=" + SparkSettings.port(node, NodePort.EXECUTOR_BLOCKS));
    // The driver's settings name the files on its own node.
    SparkSettings.encryption(node).entrySet().stream()
        .filter(setting -> setting.getKey().startsWith("spark.ssl."))
        .forEach(setting -> options.add("-D" + setting.getKey() + "=" + setting.getValue()));
    options.addAll(JvmOptions.optionsOfOperator(node, NAME));
    Files.createDirectories(JvmOptions.scratch(node, NAME));
    Files.write(
        node.path("spark").resolve(ARGUMENT_FILE),
        options.stream()
            .map(option -> '"' + option.replace("\\", "\\\\").replace("\"", "\\\"") + '"')
            .toList());
  }

  /**
   * Call it in a new executor. It notes its pid as the node's other processes do, and deletes the
   * files of executors that were killed: a worker keeps those until the application ends.
   */
  static void takeOver(NodeConfig node) throws IOException {
    Files.createDirectories(node.path("pids"));
    Files.writeString(
        node.path("pids").resolve(NAME + ".pid"), ProcessHandle.current().pid() + "\n");
    // The file system's clock is coarser than the JVM's.
    long started = ManagementFactory.getRuntimeMXBean().getStartTime() - 1_000;
    deleteOlder(JvmOptions.scratch(node, NAME), 1, started);
    deleteOlder(localFolder(node), 3, started);
    Path work = JvmOptions.executorsFolder(node);
    deleteOlder(work, 2, started - 60_000);
  }

  private static void deleteOlder(Path root, int depth, long millis) throws IOException {
    List<Path> level = List.of(root);
    for (int i = 0; i < depth; i++) {
      level = level.stream().flatMap(ExecutorJvm::entries).toList();
    }
    for (Path entry : level) {
      if (entry.toFile().lastModified() < millis) {
        DurableFiles.deleteTree(entry);
      }
    }
  }

  private static Stream<Path> entries(Path folder) {
    return Stream.ofNullable(folder.toFile().list()).flatMap(Stream::of).map(folder::resolve);
  }
}
