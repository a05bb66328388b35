package coref.inference.batch;

import coref.inference.rounds.Distributor;
import coref.inference.rounds.MemoryModels;
import coref.inference.rounds.Settings;
import coref.inference.rounds.Source;
import coref.inference.rows.Lookup;
import coref.inference.rows.Members;
import coref.inference.rows.Resolution;
import coref.inference.rows.Tables;
import coref.inference.stage.LocalWorkers;
import coref.inference.stage.Pipeline;
import coref.inference.stage.Sharding;
import coref.inference.stage.Stage;
import coref.inference.stage.Tally;
import coref.inference.stage.Workers;
import coref.model.ByteReader;
import coref.model.Mention;
import coref.model.Model;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.UnaryOperator;

/** A corpus that is resolved in memory. Mentions may be added again and again. */
public final class Resolver implements AutoCloseable {
  private static final Source NOTHING = (part, parts, consumer) -> {};

  private final MemoryModels models = new MemoryModels();
  private final LocalWorkers workers;
  private final Distributor distributor;
  private final Tally totals = new Tally();
  private final List<Tally> rounds = new ArrayList<>();
  private UnaryOperator<Stage> interceptor = stage -> stage;
  private Resolution resolution = Resolution.EMPTY;

  /** With a null model, one is fitted. The answer does not depend on the threads. */
  public Resolver(int shards, int threads, Settings settings, Model model) {
    workers = new LocalWorkers(shards, threads);
    // All rows share one heap here, so taking a source in shares would save nothing.
    distributor = new Distributor(models, settings.withMostBytes(Long.MAX_VALUE / 4), model);
  }

  /** Tells the observer of each stage as it begins. */
  public void observe(Consumer<Stage> observer) {
    intercept(
        stage -> {
          observer.accept(stage);
          return stage;
        });
  }

  /** Runs what the interceptor makes of each stage in its place. */
  public void intercept(UnaryOperator<Stage> interceptor) {
    this.interceptor = interceptor;
  }

  /** Takes up the mentions, and goes on until the search has settled. */
  public Resolution resolve(Source source) {
    advance(source, false);
    while (!resolution.settled()) {
      advance();
    }
    return resolution;
  }

  /** One epoch without new mentions. */
  public Resolution advance() {
    return advance(NOTHING, false);
  }

  /** One epoch. */
  public Resolution advance(Source source, boolean refit) {
    Workers observed =
        new Workers() {
          @Override
          public Sharding sharding() {
            return workers.sharding();
          }

          @Override
          public Tally run(Stage stage) {
            return workers.run(interceptor.apply(stage));
          }
        };
    Pipeline pipeline = new Pipeline(observed);
    Distributor.Outcome outcome = distributor.advance(pipeline, resolution, source, refit);
    pipeline.flush();
    workers.endEpoch();
    totals.add(outcome.totals());
    rounds.addAll(outcome.rounds());
    resolution = outcome.resolution();
    return resolution;
  }

  public Resolution resolution() {
    return resolution;
  }

  public Model model() {
    return models.load(resolution.model().address());
  }

  /** The counts of all epochs so far. */
  public Tally totals() {
    return totals;
  }

  public List<Tally> rounds() {
    return rounds;
  }

  /** Gives each mention's id and its entity. */
  public void forEachAssignment(ObjLongConsumer<String> consumer) {
    for (int shard = 0; shard < workers.sharding().shards(); shard++) {
      Lookup lookup = new Lookup(workers.rows(shard), resolution);
      lookup
          .rows()
          .scan(
              Tables.MENTIONS,
              (handle, row) -> {
                consumer.accept(Lookup.idOf(row), lookup.assignment(handle).entity());
                return true;
              });
    }
  }

  /** Gives the handles of each entity's mentions, and its id. */
  public void forEachEntity(ObjLongConsumer<long[]> consumer) {
    for (int shard = 0; shard < workers.sharding().shards(); shard++) {
      workers
          .rows(shard)
          .scan(
              Tables.of(resolution.generation()).entities(),
              (entity, row) -> {
                Members members = Members.readFrom(new ByteReader(row));
                LongArrayList handles = new LongArrayList(members.handles());
                for (Members.Page page : members.pages()) {
                  handles.addElements(handles.size(), at(page.id()).page(page.id()));
                }
                consumer.accept(handles.toLongArray(), entity);
                return true;
              });
    }
  }

  /** The bodies that lost to another with the same id and revision. */
  public List<Mention> conflicts() {
    List<Mention> conflicts = new ArrayList<>();
    for (int shard = 0; shard < workers.sharding().shards(); shard++) {
      workers
          .rows(shard)
          .scan(Tables.CONFLICTS, (key, row) -> conflicts.add(Lookup.mentionOf(row)));
    }
    return conflicts;
  }

  /** The shard that holds the key. */
  public Lookup at(long key) {
    return new Lookup(workers.rows(workers.sharding().shardOf(key)), resolution);
  }

  @Override
  public void close() {
    workers.close();
  }
}
