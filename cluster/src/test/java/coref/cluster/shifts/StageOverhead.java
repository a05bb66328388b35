package coref.cluster.shifts;

import coref.store.Manifest;
import coref.store.epoch.EpochWorkers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A benchmark: what an epoch of twenty stages costs when there is next to nothing to do. See {@code
 * bench/stage-overhead}.
 */
final class StageOverhead {
  private static final int STAGES = 20;
  private static final int MESSAGES = 32;
  private static final int EPOCHS_A_LINE = 5;

  private StageOverhead() {}

  /**
   * Arguments: a folder, nodes, cores a node, shards, epochs, then any of spark.NAME=VALUE,
   * -JVM_OPTION.
   */
  public static void main(String[] args) throws Exception {
    int shards = Integer.parseInt(args[3]);
    List<String> extras = List.of(args).subList(5, args.length);
    Map<String, String> settings = new TreeMap<>();
    extras.stream()
        .filter(extra -> extra.startsWith("spark."))
        .map(extra -> extra.split("=", 2))
        .forEach(pair -> settings.put(pair[0], pair[1]));
    try (SparkRig rig =
        new SparkRig(
            Path.of(args[0]),
            Integer.parseInt(args[1]),
            Integer.parseInt(args[2]),
            shards,
            settings)) {
      rig.startExecutors(
          extras.stream().filter(extra -> extra.startsWith("-")).toArray(String[]::new));
      for (int done = 0; done < Integer.parseInt(args[4]); done += EPOCHS_A_LINE) {
        long began = System.nanoTime();
        long driver = cpuMillis(ProcessHandle.current());
        long executor = executorCpuMillis(rig);
        for (int epoch = 0; epoch < EPOCHS_A_LINE; epoch++) {
          try (EpochWorkers workers = rig.driver.begin(Manifest.empty(shards, 0), 0)) {
            for (int stage = 0; stage < STAGES; stage++) {
              workers.run(new Gossip(MESSAGES));
            }
          }
        }
        int stages = EPOCHS_A_LINE * STAGES;
        System.out.printf(
            "epochs %d-%d, ms a stage: wall %d, driver's CPU %d, an executor's CPU %d%n",
            done + 1,
            done + EPOCHS_A_LINE,
            Duration.ofNanos(System.nanoTime() - began).toMillis() / stages,
            (cpuMillis(ProcessHandle.current()) - driver) / stages,
            (executorCpuMillis(rig) - executor) / stages);
      }
    }
  }

  private static long executorCpuMillis(SparkRig rig) {
    return rig.executors().values().stream()
            .mapToLong(executor -> cpuMillis(executor.toHandle()))
            .sum()
        / rig.executors().size();
  }

  private static long cpuMillis(ProcessHandle process) {
    return process.info().totalCpuDuration().orElseThrow().toMillis();
  }
}
