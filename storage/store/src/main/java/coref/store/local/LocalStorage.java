package coref.store.local;

import coref.common.DurableFiles;
import coref.store.AccessStore;
import coref.store.BlobStore;
import coref.store.Storage;
import coref.store.log.Cut;
import coref.store.log.IngestLog;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.FormatVersions;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Storage in the sub-folders log, blobs, epochs and access of a folder, for one process at a time.
 */
public final class LocalStorage implements Storage {
  private static final long LOG_FILE_BYTES = 32 << 20;

  private final FolderLock lock;
  private final LocalEpochPointer pointer;
  private final LocalBlobStore blobs;
  private final LocalIngestLog log;
  private final AccessStore access;

  private LocalStorage(Path folder, int shards, FolderLock lock) throws IOException {
    this.lock = lock;
    this.blobs = new LocalBlobStore(DurableFiles.createPrivateFolder(folder.resolve("blobs")));
    this.pointer =
        new LocalEpochPointer(
            DurableFiles.createPrivateFolder(folder.resolve("epochs")),
            shards,
            blobs.list().isEmpty(),
            new LocalPurgeTracker(folder, blobs));
    this.access = new LocalAccessStore(DurableFiles.createPrivateFolder(folder.resolve("access")));
    pointer.latest().blobs().forEach(blobs::reserve);
    Set<Long> published = pointer.latest().cut().streams().keySet();
    long firstUnused = published.stream().mapToLong(id -> id + 1).max().orElse(0);
    Path logs = DurableFiles.createPrivateFolder(folder.resolve("log"));
    // An older version trims a stream and leaves its end, which would pass for a lost file.
    for (long stream : LogFile.numbers(logs, "log")) {
      Path file = logs.resolve(stream + ".log");
      if (stream < firstUnused && !published.contains(stream) && Files.notExists(file)) {
        Files.delete(SyncedEnd.fileOf(file));
      }
    }
    this.log = new LocalIngestLog(logs, firstUnused, LOG_FILE_BYTES);
  }

  /**
   * Opens the folder, recovering from a crash if there was one.
   *
   * @param shards how many a new folder gets. An existing one keeps its own number
   */
  public static LocalStorage open(Path folder, int shards) throws IOException {
    FolderLock lock = new FolderLock(DurableFiles.createFolder(folder));
    try {
      return new LocalStorage(folder, shards, lock);
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  @Override
  public IngestLog log() {
    return log;
  }

  @Override
  public BlobStore blobs() {
    return blobs;
  }

  @Override
  public EpochPointer pointer() {
    return pointer;
  }

  /** Keeps older builds off the folder, since they would misread what this one appends to it. */
  public void claimFormat() throws IOException {
    if (!newest().provenance().format().equals(FormatVersions.CURRENT)) {
      pointer.rewriteNewest();
    }
  }

  /** The newest snapshot, which is always in memory. */
  public Manifest newest() {
    return pointer.latest();
  }

  @Override
  public AccessStore access() {
    return access;
  }

  @Override
  public boolean suspectsDamage() {
    return pointer.latest().blobs().anyMatch(blobs::isUnreadable)
        || !log.damagedAfter(pointer.latest().cut()).isEmpty();
  }

  @Override
  public List<UnreadableData> findUnreadable(Set<Long> wanted, Cut published, Cut cut) {
    return Stream.concat(
            wanted.stream()
                .filter(blobs::isUnreadable)
                .map(blob -> new UnreadableData(blob, false, List.of())),
            log.damagedAfter(published).stream()
                .map(stream -> new UnreadableData(stream, true, List.of())))
        .toList();
  }

  @Override
  public void close() {
    log.close();
    lock.close();
  }
}
