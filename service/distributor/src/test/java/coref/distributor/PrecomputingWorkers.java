package coref.distributor;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Precomputations;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.attach.EarlySummaries;
import coref.model.mentions.Mention;
import coref.query.index.QueryIndex;
import coref.store.snapshot.EpochReport.StageReport;
import coref.store.snapshot.Manifest;
import coref.store.worker.BlobModelStore;
import coref.store.worker.EpochWorkers;
import coref.store.worker.TaskEnvironment;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Workers whose every pass begins with the results for these bodies in its cache. */
final class PrecomputingWorkers implements EpochWorkers.Factory {
  private final EpochWorkers.Factory workers;
  private final TaskEnvironment environment;
  private final Supplier<List<Mention>> bodies;
  long summariesFound;
  long indexEntriesFound;

  PrecomputingWorkers(
      EpochWorkers.Factory workers, TaskEnvironment environment, Supplier<List<Mention>> bodies) {
    this.workers = workers;
    this.environment = environment;
    this.bodies = bodies;
  }

  @Override
  public int cores() {
    return workers.cores();
  }

  @Override
  public EpochWorkers begin(Manifest base, long mentions) throws IOException {
    Precomputations cache = environment.host(() -> filledFor(base));
    EpochWorkers pass = workers.begin(base, mentions);
    return new EpochWorkers() {
      @Override
      public Sharding sharding() {
        return pass.sharding();
      }

      @Override
      public Counters run(Stage stage) {
        return pass.run(new HostedStage(stage, cache));
      }

      @Override
      public List<StageReport> reports() {
        return pass.reports();
      }

      @Override
      public void close() {
        summariesFound += cache.hits(EarlySummaries.class);
        indexEntriesFound += cache.hits(QueryIndex.earlyIndexing().getClass());
        pass.close();
      }
    };
  }

  private Precomputations filledFor(Manifest base) {
    Precomputations cache = new Precomputations(new AtomicLong(Long.MAX_VALUE), 0);
    if (base.resolution().model() != null) {
      cache.schedule(new EarlySummaries(new BlobModelStore(), base.resolution().model().address()));
    }
    cache.schedule(QueryIndex.earlyIndexing());
    for (Mention body : bodies.get()) {
      ByteWriter row = new ByteWriter();
      body.writeTo(row);
      cache.offer(ShardLookup.keyOf(body.id()), row.toBytes());
    }
    while (cache.hasWork()) {
      cache.computeNext();
    }
    return cache;
  }

  private record HostedStage(Stage stage, Precomputations cache) implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      cache.host(
          () -> {
            stage.run(shard, exchange, counters);
            return null;
          });
    }

    @Override
    public Channels channels() {
      return stage.channels();
    }

    @Override
    public boolean needsMail() {
      return stage.needsMail();
    }

    @Override
    public String name() {
      return stage.name();
    }
  }
}
