package coref.store.epoch;

import coref.store.Storage;
import coref.store.local.LocalStorage;
import coref.store.segment.SegmentFolder;
import java.io.IOException;
import java.nio.file.Path;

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

  @Override
  public void close() {
    workers.close();
    site.segments().close();
    storage.close();
  }
}
