package coref.store.epoch;

import coref.store.Manifest;
import coref.store.Storage;
import coref.store.answers.ShardAnswers;
import coref.store.answers.SnapshotReader;
import coref.store.local.LocalStorage;
import coref.store.segment.SegmentFolder;
import coref.store.segment.ShardView;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;

/** Local storage, segments and workers in one folder. */
final class LocalSite implements AutoCloseable {
  final Storage storage;
  final Site site;
  final PoolWorkers workers;

  LocalSite(Path folder, int shards) throws IOException {
    storage = LocalStorage.open(folder, shards);
    site = new Site(storage, new SegmentFolder(folder.resolve("segments"), storage.blobs()));
    workers = new PoolWorkers(site, 2);
  }

  SnapshotReader reader(Manifest snapshot) {
    return new SnapshotReader(
        snapshot,
        (epoch, shard, request) -> {
          try (ShardView view = site.segments().open(snapshot.segments().get(shard))) {
            int generation = snapshot.resolution().generation();
            return CompletableFuture.completedFuture(
                ShardAnswers.answer(view, generation, request));
          } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
          }
        });
  }

  @Override
  public void close() {
    workers.close();
    site.segments().close();
    storage.close();
  }
}
