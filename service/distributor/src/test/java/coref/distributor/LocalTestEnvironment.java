package coref.distributor;

import coref.query.SnapshotReader;
import coref.query.shard.ShardQueryHandler;
import coref.store.Storage;
import coref.store.local.LocalStorage;
import coref.store.lsm.SegmentCache;
import coref.store.lsm.ShardView;
import coref.store.snapshot.Manifest;
import coref.store.worker.TaskEnvironment;
import coref.store.worker.ThreadPoolWorkers;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;

/** Local storage, segments and workers in one folder. */
final class LocalTestEnvironment implements AutoCloseable {
  final Storage storage;
  final TaskEnvironment environment;
  final ThreadPoolWorkers workers;

  LocalTestEnvironment(Path folder, int shards) throws IOException {
    storage = LocalStorage.open(folder, shards);
    environment =
        new TaskEnvironment(storage, new SegmentCache(folder.resolve("segments"), storage.blobs()));
    workers = new ThreadPoolWorkers(environment, 2);
  }

  SnapshotReader reader(Manifest snapshot) {
    return new SnapshotReader(
        snapshot,
        (epoch, shard, request) -> {
          try (ShardView view = environment.segments().open(snapshot.segments().get(shard))) {
            int generation = snapshot.resolution().generation();
            return CompletableFuture.completedFuture(
                ShardQueryHandler.answer(view, generation, request));
          } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
          }
        });
  }

  @Override
  public void close() {
    workers.close();
    environment.segments().preparedMerges().whenIdle().join(); // They fetch into the folder.
    environment.segments().close();
    storage.close();
  }
}
