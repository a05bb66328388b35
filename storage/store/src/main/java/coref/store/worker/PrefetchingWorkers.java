package coref.store.worker;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.dataflow.Table;
import coref.dataflow.Workers;
import coref.inference.schema.IndexTables;
import coref.inference.schema.InferenceTables;
import coref.store.lsm.LayerStack;
import coref.store.lsm.Prefetcher;
import coref.store.segment.Layer;
import java.util.List;

/**
 * Workers whose first stage also has the shard's tables {@linkplain Prefetcher prefetched}. It is
 * for a day, which touches nearly every page of all but the text and the logs of changes.
 */
public final class PrefetchingWorkers implements Workers {
  private final Workers workers;
  private final long epoch;
  private final int generation;
  private boolean requested;

  public PrefetchingWorkers(Workers workers, long epoch, int generation) {
    this.workers = workers;
    this.epoch = epoch;
    this.generation = generation;
  }

  @Override
  public Sharding sharding() {
    return workers.sharding();
  }

  @Override
  public Counters run(Stage stage) {
    Stage next = requested ? stage : new PrefetchingStage(stage, epoch, generation);
    requested = true;
    return workers.run(next);
  }

  private record PrefetchingStage(Stage stage, long epoch, int generation) implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      Prefetcher prefetcher = TaskEnvironment.current().segments().prefetcher();
      InferenceTables tables = InferenceTables.of(generation);
      List<Table> first = List.of(tables.keys(), tables.entities());
      List<Layer> layers = ((EpochShard) shard).published();
      for (Table table : new LayerStack(layers).tables()) {
        if (table.kind() != Table.Kind.TEXT && !IndexTables.OF_THE_PAST.contains(table)) {
          prefetcher.request(
              epoch,
              first.contains(table) ? first.indexOf(table) : first.size(),
              layers.stream().flatMap(it -> it.rangeOf(table.id()).stream()).distinct().toList());
        }
      }
      stage.run(shard, exchange, counters);
    }

    @Override
    public Channels channels() {
      return stage.channels();
    }

    @Override
    public boolean waitsForStorage() {
      return stage.waitsForStorage();
    }

    @Override
    public String name() {
      return stage.name();
    }
  }
}
