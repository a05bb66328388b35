package coref.cluster.workers;

import coref.cluster.config.NodeConfig;
import coref.cluster.placement.ShardPlacement;
import coref.store.worker.EpochWorkers;
import java.util.List;
import java.util.function.Supplier;

/** What runs a cluster's epochs: Spark, or with {@code --set engine=resident} our own workers. */
public interface Engine extends EpochWorkers.Factory {
  /**
   * Resident workers resolve a day about 1.5 times as fast, and a node then starts no Spark
   * process. They are off by default because Spark has run far longer on real machines. Turn them
   * on, on every node alike, when days or a steady feed take too long. The next release has only
   * them. See journal/resident-workers.md.
   */
  static boolean isResident(NodeConfig node) {
    return node.setting("engine").orElse("resident").equals("resident");
  }

  void setPlacement(Supplier<ShardPlacement> placement);

  List<String> executors();

  List<String> slow();

  String stage();

  String problem();

  boolean hasSharedFault();

  boolean isStopped();
}
