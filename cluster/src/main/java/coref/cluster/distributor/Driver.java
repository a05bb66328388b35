package coref.cluster.distributor;

import coref.cluster.node.NodeConfig;
import coref.cluster.placement.Placement;
import coref.store.epoch.EpochWorkers;
import java.util.List;
import java.util.function.Supplier;

/** Ordinary Spark jobs or, with {@code --set engine=shifts}, shifts: so that both can be timed. */
public interface Driver extends EpochWorkers.Factory {
  static boolean usesShifts(NodeConfig node) {
    return node.setting("engine").orElse("").equals("shifts");
  }

  void follow(Supplier<Placement> placement);

  default void expectSlow(String node) {}

  List<String> executors();

  List<String> slow();

  String stage();

  default String problem() {
    return null;
  }

  boolean hasSharedFault();

  boolean isStopped();
}
