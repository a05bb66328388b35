package coref.store.local;

import coref.common.DurableFiles;
import coref.store.snapshot.ErasureState;
import coref.store.snapshot.PurgeTracker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;

/** The counts of erasures as small files. There is one disk, so no node has to confirm a purge. */
final class LocalPurgeTracker implements PurgeTracker {
  private static final String ERASURE_REQUESTS = "erasure-requests";
  private static final String PURGE_REQUESTS = "purge-requests";
  private static final String COLLECTED = "purged";

  private final Path service;
  private final Path counters;
  private final LocalBlobStore blobs;

  /** The caller has locked the service's folder, and nothing uses it yet. */
  LocalPurgeTracker(Path service, LocalBlobStore blobs) throws IOException {
    this.service = service;
    this.blobs = blobs;
    this.counters = DurableFiles.createFolder(service.resolve("epochs").resolve("erasures"));
    // A killed process leaves the segments that it was writing, and no purge would find them.
    for (String name : DurableFiles.names(cache(), ".*\\.tmp")) {
      Files.deleteIfExists(cache().resolve(name));
    }
  }

  @Override
  public synchronized void countErasureRequests(int erasures) throws IOException {
    write(ERASURE_REQUESTS, erasureRequests() + erasures);
  }

  @Override
  public long erasureRequests() throws IOException {
    return read(ERASURE_REQUESTS);
  }

  @Override
  public synchronized void requestPurge() throws IOException {
    write(PURGE_REQUESTS, purgeRequests() + 1);
  }

  @Override
  public long purgeRequests() throws IOException {
    return read(PURGE_REQUESTS);
  }

  /** The cache has hard links to blobs, which would keep the bytes of the deleted ones. */
  @Override
  public synchronized void markCollected(ErasureState state) throws IOException {
    for (String name : DurableFiles.names(cache(), "[0-9]+-.*\\.segment")) {
      Path link = cache().resolve(name);
      if (!blobs.isStoredAs(Long.parseLong(name.substring(0, name.indexOf('-'))), link)) {
        Files.deleteIfExists(link);
      }
    }
    for (Path folder : List.of(cache(), service.resolve("blobs"), service.resolve("log"))) {
      DurableFiles.sync(folder);
    }
    write(COLLECTED, state.rewritten());
  }

  @Override
  public long collected() throws IOException {
    return read(COLLECTED);
  }

  @Override
  public SortedMap<String, Long> purgedByNode() {
    return Collections.emptySortedMap();
  }

  @Override
  public void forgetNode(String node) {}

  private Path cache() throws IOException {
    return DurableFiles.createFolder(service.resolve("segments"));
  }

  private long read(String counter) throws IOException {
    return MirroredFile.readCounter(counters.resolve(counter));
  }

  private void write(String counter, long value) throws IOException {
    MirroredFile.writeCounter(counters.resolve(counter), value);
  }
}
