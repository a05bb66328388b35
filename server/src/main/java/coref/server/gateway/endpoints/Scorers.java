package coref.server.gateway.endpoints;

import coref.query.EntitySums;
import coref.query.Scorer;
import coref.query.SnapshotReader;
import coref.server.Pool;
import coref.server.gateway.backend.Turns;
import coref.store.Blobs;
import coref.store.snapshot.Manifest;
import coref.store.worker.StoredModels;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Runs the questions that need the model. A giant's summary takes time and memory to unpack, so
 * they wait in a line of their own, and give way to the other queries.
 */
public final class Scorers implements AutoCloseable {
  private static final int AT_ONCE = 4;

  private final Blobs blobs;
  private final Queries queries;
  private final Turns turns = new Turns(AT_ONCE, Duration.ofSeconds(4));
  private final Pool pool = Pool.yielding("scorer", Math.min(Pool.CORES, AT_ONCE));
  private final EntitySums sums = new EntitySums(pool::execute);

  public Scorers(Blobs blobs, Queries queries) {
    this.blobs = blobs;
    this.queries = queries;
  }

  /** The snapshot has to have a model, which it does once it has a mention. */
  <T> CompletableFuture<T> with(Manifest snapshot, Function<Scorer, CompletableFuture<T>> work) {
    SnapshotReader reader = queries.reader(snapshot);
    String address = snapshot.resolution().model().address();
    return turns.take(
        () ->
            pool.call(() -> StoredModels.load(blobs, address))
                .thenApply(model -> reader.scorer(model, sums))
                .thenCompose(work));
  }

  @Override
  public void close() {
    pool.close();
  }
}
