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
import coref.inference.superentities.SuperEntityMember;
import coref.store.lsm.LayerStack;
import coref.store.lsm.Prefetcher;
import coref.store.segment.Layer;
import coref.store.segment.Layer.FileRange;
import coref.store.snapshot.TableFamily;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Workers that have the shards' tables {@linkplain Prefetcher prefetched}. It is for a day, which
 * touches nearly every page of all but the text and the logs of changes.
 *
 * <p>The first stage asks for the tables of the search. Those of the query index would push them
 * out of a small cache, and be gone again before their turn. So they wait for the first round's
 * sampling. From then on they are read in the waits between the search's short stages, and what is
 * left of them beside the index's first stage, which reads none.
 *
 * <p>The first stage also schedules the pass's {@link Precomputations}.
 */
public final class PrefetchingWorkers implements Workers {
  private enum Step {
    SEARCH,
    INDEX_AHEAD,
    INDEX
  }

  private final Workers workers;
  private final long epoch;
  private final int generation;
  private final Predicate<Stage> beginsIndex;
  private final List<Computation> ahead;

  /** Null before the first stage. */
  private Step step;

  public PrefetchingWorkers(
      Workers workers,
      long epoch,
      int generation,
      Predicate<Stage> beginsIndex,
      List<Computation> ahead) {
    this.ahead = ahead;
    this.beginsIndex = beginsIndex;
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
    Step next = stepWith(stage);
    if (next == step) {
      return workers.run(stage);
    }
    boolean requests = step != Step.INDEX_AHEAD;
    step = next;
    return workers.run(
        new PrefetchingStage(
            stage, epoch, generation, step, requests, step == Step.SEARCH ? ahead : List.of()));
  }

  private Step stepWith(Stage stage) {
    if (step == null) {
      return Step.SEARCH;
    }
    if (beginsIndex.test(stage)) {
      return Step.INDEX;
    }
    boolean samples = stage.channels().read().contains(SuperEntityMember.CHANNEL.name());
    return step == Step.SEARCH && samples ? Step.INDEX_AHEAD : step;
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

  /**
   * @param requests false if the step's tables were requested ahead
   */
  private record PrefetchingStage(
      Stage stage, long epoch, int generation, Step step, boolean requests, List<Computation> ahead)
      implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      Prefetcher prefetcher = TaskEnvironment.current().segments().prefetcher();
      if (requests) {
        request(((EpochShard) shard).published(), prefetcher);
      } else {
        prefetcher.hurry();
      }
      ahead.forEach(Precomputations.current()::schedule);
      stage.run(shard, exchange, counters);
    }

    private void request(List<Layer> layers, Prefetcher prefetcher) {
      boolean ofIndex = step != Step.SEARCH;
      List<Table> tables = wanted(new LayerStack(layers).tables(), generation, ofIndex);
      Prefetcher.Wave wave = new Prefetcher.Wave(epoch, /* reused= */ !ofIndex);
      for (int rank = 0; rank < tables.size(); rank++) {
        int table = tables.get(rank).id();
        List<FileRange> ranges =
            layers.stream().flatMap(it -> it.rangeOf(table).stream()).distinct().toList();
        if (step == Step.INDEX_AHEAD) {
          prefetcher.requestAhead(wave, rank, ranges);
        } else {
          prefetcher.request(wave, rank, ranges);
        }
      }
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
