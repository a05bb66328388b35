package coref.distributor.disk;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.store.worker.TaskEnvironment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Workers whose first stage also measures the free space on their disks. That is not a pure
 * function of the rows, which is harmless: the measurement is neither written nor sent, and is
 * removed from the stage's counters.
 */
public final class FreeSpaceMeasuringWorkers implements Workers {
  private static final String THIS_PROCESS = UUID.randomUUID().toString();
  private static final String FREE_BYTES = "room at ";
  private static final String SHARDS = "shards at ";

  private final Workers workers;
  private final int replicationFactor;
  private Long forEachShard;

  public FreeSpaceMeasuringWorkers(Workers workers, int replicationFactor) {
    this.replicationFactor = replicationFactor;
    this.workers = workers;
  }

  @Override
  public Sharding sharding() {
    return workers.sharding();
  }

  @Override
  public Counters run(Stage stage) {
    if (forEachShard != null) {
      return workers.run(stage);
    }
    Counters counters = workers.run(new MeasuringStage(stage));
    Counters own = new Counters();
    List<Long> rooms = new ArrayList<>();
    counters
        .sums()
        .forEach(
            (name, sum) -> {
              if (name.startsWith(FREE_BYTES)) {
                rooms.add(sum / counters.get(SHARDS + name.substring(FREE_BYTES.length())));
              } else if (!name.startsWith(SHARDS)) {
                own.add(name, sum);
              }
            });
    counters.encodedReports().forEach(own::addEncodedReport);
    forEachShard = usableBytes(rooms, replicationFactor) / sharding().shards();
    return own;
  }

  /**
   * The most that fits in equal parts on some of the nodes, which must be enough for all copies.
   * The others do not count, since files and tasks skip a node that is full.
   */
  static long usableBytes(List<Long> rooms, int replicationFactor) {
    List<Long> largestFirst = rooms.stream().sorted(Comparator.reverseOrder()).toList();
    return IntStream.rangeClosed(Math.min(replicationFactor, rooms.size()), rooms.size())
        .mapToLong(nodes -> nodes * largestFirst.get(nodes - 1))
        .max()
        .orElseThrow();
  }

  /**
   * A shard's part of the {@link #usableBytes}.
   *
   * @param outer workers that pass their stages on to these. If they have run none, they run one
   */
  public long forEachShard(Workers outer) {
    if (forEachShard == null) {
      outer.run(new MeasureFreeSpaceStage());
    }
    return forEachShard;
  }

  private record MeasuringStage(Stage stage) implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      counters.add(FREE_BYTES + THIS_PROCESS, TaskEnvironment.current().segments().freeBytes());
      counters.add(SHARDS + THIS_PROCESS, 1);
      stage.run(shard, exchange, counters);
    }

    @Override
    public Channels channels() {
      return stage.channels();
    }

    @Override
    public String name() {
      return stage.name();
    }
  }

  private record MeasureFreeSpaceStage() implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {}

    @Override
    public String name() {
      return FreeSpaceMeasuringWorkers.class.getSimpleName();
    }
  }
}
