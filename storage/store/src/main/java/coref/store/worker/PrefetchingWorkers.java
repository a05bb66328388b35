package coref.store.worker;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Precomputations;
import coref.dataflow.Precomputations.Computation;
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
import coref.store.snapshot.TableFamily;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Workers that have the shards' tables {@linkplain Prefetcher prefetched}. It is for a day, which
 * touches nearly every page of all but the text and the logs of changes.
 *
 * <p>The first stage asks for the tables of the search. Those of the query index would push them
 * out of a small cache, and be gone again before their turn. So they wait until the search has done
 * most of its reading, and its short stages leave the cores time.
 *
 * <p>The first stage also schedules the pass's {@link Precomputations}.
 */
public final class PrefetchingWorkers implements Workers {
  private final Workers workers;
  private final long epoch;
  private final int generation;
  private final Predicate<Stage> leadsToIndex;
  private final List<Computation> ahead;
  private boolean searchRequested;
  private boolean indexRequested;

  public PrefetchingWorkers(
      Workers workers,
      long epoch,
      int generation,
      Predicate<Stage> leadsToIndex,
      List<Computation> ahead) {
    this.ahead = ahead;
    this.leadsToIndex = leadsToIndex;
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
    if (!searchRequested) {
      searchRequested = true;
      return workers.run(
          new PrefetchingStage(stage, epoch, generation, /* ofIndex= */ false, ahead));
    }
    if (!indexRequested && leadsToIndex.test(stage)) {
      indexRequested = true;
      return workers.run(
          new PrefetchingStage(stage, epoch, generation, /* ofIndex= */ true, List.of()));
    }
    return workers.run(stage);
  }

  /** Of these tables, those of the search or of the query index, in the order of their use. */
  static List<Table> wanted(List<Table> stored, int generation, boolean ofIndex) {
    InferenceTables tables = InferenceTables.of(generation);
    List<Table> first =
        ofIndex
            ? List.of(
                InferenceTables.FORMER_IDS, IndexTables.PROFILES, InferenceTables.ID_HISTORIES)
            : List.of(tables.keys(), tables.entities(), tables.assignments());
    InferenceTables other = InferenceTables.of(1 - generation);
    List<Table> seldomRead = List.of(tables.holders(), other.assignments());
    return stored.stream()
        .filter(table -> table.kind() != Table.Kind.TEXT && !seldomRead.contains(table))
        .filter(table -> !IndexTables.OF_THE_PAST.contains(table))
        .filter(table -> isOfIndex(table) == ofIndex)
        .sorted(
            Comparator.comparingInt(it -> first.contains(it) ? first.indexOf(it) : first.size()))
        .toList();
  }

  private static boolean isOfIndex(Table table) {
    return TableFamily.of(table.id()) == TableFamily.DIRECTORY
        || table.equals(InferenceTables.FORMER_IDS)
        || table.equals(InferenceTables.ID_HISTORIES);
  }

  private record PrefetchingStage(
      Stage stage, long epoch, int generation, boolean ofIndex, List<Computation> ahead)
      implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      Prefetcher prefetcher = TaskEnvironment.current().segments().prefetcher();
      List<Layer> layers = ((EpochShard) shard).published();
      List<Table> tables = wanted(new LayerStack(layers).tables(), generation, ofIndex);
      for (int rank = 0; rank < tables.size(); rank++) {
        int table = tables.get(rank).id();
        prefetcher.request(
            new Prefetcher.Wave(epoch, /* reused= */ !ofIndex),
            rank,
            layers.stream().flatMap(it -> it.rangeOf(table).stream()).distinct().toList());
      }
      ahead.forEach(Precomputations.current()::schedule);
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
