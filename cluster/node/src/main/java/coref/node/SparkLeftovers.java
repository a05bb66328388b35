package coref.node;

import coref.common.DurableFiles;
import coref.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Migrates the folder of a node that ran epochs on Spark. Its shuffle files may hold the text of
 * mentions, and a purge does not look for them.
 */
final class SparkLeftovers {
  private static final List<String> PATHS =
      List.of(
          "spark/local",
          "spark/work",
          "spark/jars",
          "spark/executor.args",
          "tmp/master",
          "tmp/worker",
          "tmp/distributor",
          "tmp/executor",
          "pids/master.pid",
          "pids/worker.pid",
          "logs/master.log",
          "logs/master.log.1",
          "logs/worker.log",
          "logs/worker.log.1");

  private SparkLeftovers() {}

  /** Call it before any child starts, so that the node confirms no purge while they are there. */
  static void remove(NodeConfig node) throws IOException {
    Path spark = node.path("spark");
    for (String name : PATHS) {
      Path leftover = node.path(name);
      if (Files.exists(leftover)) {
        DurableFiles.deleteTree(leftover);
        DurableFiles.sync(leftover.getParent());
      }
    }
    // It stays if it is a mount point, or holds files of the operator's.
    var unused = spark.toFile().delete();
  }
}
