package coref.store.lsm;

import static java.util.stream.Collectors.toSet;

import coref.common.DurableFiles;
import coref.common.Periodic;
import coref.common.ThreadPools;
import coref.store.BlobStore;
import coref.store.DiskReserve;
import coref.store.segment.DamagedSegment;
import coref.store.segment.Layer;
import coref.store.segment.SegmentBytes.Salt;
import coref.store.segment.SegmentWriter;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's segments. One whose blob is stored on this node is read in place. The others are fetched
 * into a cache that several processes may share, and that may be lost at any time. A file stays
 * there while some process has a view of it, and about a minute longer, unless the shard server
 * {@linkplain #deleteReleased deletes it} or its blob arrives. Thread-safe.
 */
public final class SegmentCache implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentCache.class);
  private static final int SWEEP_SECONDS = 10;
  private static final int CORES = Math.min(256, Runtime.getRuntime().availableProcessors());

  /** With more being stored at once, a busy disk misses its deadlines and is taken for dead. */
  private static final int LARGE_FILES_PER_CORE = 4;

  /** A store has about so much of one file on its way. Smaller files count by their size. */
  private static final int FILE_BYTES_IN_FLIGHT = 1 << 20;

  /** An executor opens the same files for every task, and should not check them anew each time. */
  private static final int SWEEPS_UNTIL_CLOSED = 3;

  /**
   * For a blob that is read in place, and so takes no room of its own. Loading its indexes again
   * would cost the next small epoch seconds.
   */
  private static final int SWEEPS_UNTIL_BLOB_CLOSED = 90;

  /** Fills a new segment. */
  public interface SegmentContents {
    void writeTo(SegmentWriter writer) throws IOException;
  }

  private static final class CacheEntry {
    final LocalSegment copy;
    int views;
    int idleSweeps;
    boolean released;

    CacheEntry(LocalSegment copy) {
      this.copy = copy;
    }
  }

  private final Path folder;
  private final BlobStore blobs;
  private final LongSupplier freeBytes;
  private final UnusedFileSweeper sweeper;
  private final PreparedMerges preparedMerges = new PreparedMerges();
  private final Prefetcher prefetcher = new Prefetcher();
  private final ScheduledExecutorService timer;
  private final Map<Path, CacheEntry> uses = new HashMap<>();
  private final Set<Path> writing = new HashSet<>();

  /**
   * Segments are filled a few at a time, so that the first are being stored while the next are
   * filled, and queries have few threads to compete with. One may be waiting for the disk.
   */
  private final Semaphore filling = new Semaphore(CORES + 1);

  private final Semaphore bytesInFlight =
      new Semaphore(LARGE_FILES_PER_CORE * FILE_BYTES_IN_FLIGHT * CORES, /* fair= */ true);

  /** A process that has just started does not know yet which of the files it will want. */
  private boolean everOpened;

  private boolean closed;

  public SegmentCache(Path folder, BlobStore blobs) throws IOException {
    this(folder, blobs, () -> DiskReserve.usableBytes(folder));
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  public SegmentCache(Path folder, BlobStore blobs, LongSupplier freeBytes) throws IOException {
    this.freeBytes = freeBytes;
    this.folder = DurableFiles.createPrivateFolder(folder);
    this.blobs = blobs;
    this.sweeper = new UnusedFileSweeper(folder);
    this.timer =
        Executors.newSingleThreadScheduledExecutor(ThreadPools.background("segment-sweeper"));
    Duration pause = Duration.ofSeconds(SWEEP_SECONDS);
    var unused = Periodic.schedule(timer, pause, pause, this::sweep);
  }

  public ShardView open(Manifest manifest, int shard) throws IOException {
    return open(manifest.segments().get(shard));
  }

  /** Opens a stack of segments, oldest first, fetching those that are missing or corrupt. */
  public ShardView open(List<Segment> segments) throws IOException {
    List<CacheEntry> held = acquire(segments);
    try {
      List<Layer> layers = new ArrayList<>();
      for (int i = 0; i < segments.size(); i++) {
        LocalSegment copy = held.get(i).copy;
        copy.open();
        layers.add(new StoredLayer(copy, segments.get(i).firstKey(), segments.get(i).lastKey()));
      }
      return new ShardView(layers, () -> release(held));
    } catch (IOException | RuntimeException e) {
      release(held);
      throw e;
    }
  }

  /**
   * Opens what is left of a segment whose blob is lost: this node's own copy if that is intact, or
   * else each block that is sound in that copy or in any other.
   *
   * @param isGone as {@link BlobStore#readSurvivors} takes it
   */
  public DamagedSegment openSurvivors(Segment segment, Predicate<String> isGone)
      throws IOException {
    Path pieced = temporary();
    synchronized (this) {
      writing.add(pieced);
    }
    try (SegmentCopies copies = new SegmentCopies(segment, pieced)) {
      List<Path> own = new ArrayList<>(List.of(fileOf(segment)));
      LocalSegment.blobOf(segment, blobs).ifPresent(own::add);
      for (Path file : own) {
        copies.add(file);
      }
      if (!copies.isWhole()) {
        blobs.readSurvivors(segment, isGone, copies);
      }
      return copies.pieceTogether();
    } finally {
      synchronized (this) {
        writing.remove(pieced);
      }
      Files.deleteIfExists(pieced);
    }
  }

  /**
   * Writes a segment for a range of keys, and makes it durable. The file stays as this node's copy,
   * unless the blob itself is here.
   *
   * @return nothing if the segment would change nothing
   */
  public Optional<Segment> write(
      long epoch,
      int shard,
      TableFamily family,
      long firstKey,
      long lastKey,
      SegmentContents contents)
      throws IOException {
    int salt = Salt.draw();
    return fillAndStore(
        epoch, shard, family, firstKey, lastKey, salt, out -> encode(family, salt, contents, out));
  }

  /** The same for a merge that was made beforehand. */
  public Optional<Segment> adopt(
      long epoch,
      int shard,
      TableFamily family,
      long firstKey,
      long lastKey,
      PreparedMerges.Output merged)
      throws IOException {
    FileFiller copy =
        out -> {
          merged.bytes.writeTo(out);
          return merged.checksum;
        };
    return fillAndStore(epoch, shard, family, firstKey, lastKey, merged.salt, copy);
  }

  /**
   * Stores another copy of a segment as a new blob. The content fails unless it has that segment's
   * bytes.
   */
  public Segment storeCopy(Segment original, long epoch, int shard, DurableFiles.Content content)
      throws IOException {
    FileFiller copy =
        out -> {
          content.writeTo(out);
          return OptionalInt.of(original.checksum());
        };
    return fillAndStore(
            epoch,
            shard,
            original.family(),
            original.firstKey(),
            original.lastKey(),
            original.salt(),
            copy)
        .orElseThrow();
  }

  /** Reads a file, and leaves it as it is. */
  public interface FileUse {
    void accept(Path file) throws IOException;
  }

  /**
   * Lends a file of the segment that has just passed its checksum: this node's blob, or a fetched
   * copy.
   */
  public void withIntactFile(Segment segment, FileUse use) throws IOException {
    try (TemporaryFile fetched = temporaryFile()) {
      LocalSegment copy = new LocalSegment(segment, fetched.path(), blobs);
      try {
        use.accept(copy.intactFile());
      } finally {
        copy.close();
      }
    }
  }

  /** A file that is not swept away before it is closed, which deletes it. */
  public final class TemporaryFile implements Closeable {
    private final Path path = temporary();

    private TemporaryFile() {}

    public Path path() {
      return path;
    }

    @Override
    public void close() throws IOException {
      synchronized (SegmentCache.this) {
        writing.remove(path);
      }
      Files.deleteIfExists(path);
    }
  }

  public synchronized TemporaryFile temporaryFile() {
    TemporaryFile file = new TemporaryFile();
    writing.add(file.path);
    return file;
  }

  public PreparedMerges preparedMerges() {
    return preparedMerges;
  }

  public Prefetcher prefetcher() {
    return prefetcher;
  }

  /** Returns the checksum, or nothing if the segment would change nothing. */
  private interface FileFiller {
    OptionalInt fill(OutputStream file) throws IOException;
  }

  static OptionalInt encode(
      TableFamily family, int salt, SegmentContents contents, OutputStream out) throws IOException {
    SegmentWriter writer = new SegmentWriter(out, true, salt);
    if (family == TableFamily.RECORD) {
      writer.addLandmarks();
    }
    contents.writeTo(writer);
    return writer.isEmpty() ? OptionalInt.empty() : OptionalInt.of(writer.finish());
  }

  private Optional<Segment> fillAndStore(
      long epoch,
      int shard,
      TableFamily family,
      long firstKey,
      long lastKey,
      int salt,
      FileFiller filler)
      throws IOException {
    Path file = temporary();
    synchronized (this) {
      writing.add(file);
    }
    try {
      int checksum;
      ThreadPools.acquire(filling, 1);
      try (OutputStream out = DiskReserve.guard(folder, Files.newOutputStream(file))) {
        OptionalInt filled = filler.fill(out);
        if (filled.isEmpty()) {
          return Optional.empty();
        }
        checksum = filled.getAsInt();
      } finally {
        filling.release();
      }
      BlobStore.StoredSegment stored = store(file, checksum, epoch, shard, family, firstKey);
      Segment segment =
          new Segment(
              family,
              stored.blob(),
              Files.size(file),
              checksum,
              salt,
              firstKey,
              lastKey,
              stored.substitutes());
      if (!LocalSegment.seemsHere(segment, blobs)) {
        Files.move(file, fileOf(segment), StandardCopyOption.ATOMIC_MOVE);
      }
      return Optional.of(segment);
    } finally {
      synchronized (this) {
        writing.remove(file);
      }
      Files.deleteIfExists(file);
    }
  }

  private BlobStore.StoredSegment store(
      Path file, int checksum, long epoch, int shard, TableFamily family, long firstKey)
      throws IOException {
    int bytes = (int) Math.min(FILE_BYTES_IN_FLIGHT, Files.size(file));
    ThreadPools.acquire(bytesInFlight, bytes);
    try {
      return blobs.putSegment(file, checksum, epoch, shard, family, firstKey);
    } finally {
      bytesInFlight.release(bytes);
    }
  }

  /**
   * Frees at once the room that this node's copies of deleted blobs take. The sweeper needs a
   * minute, in which repeated attempts would take that room from each other. Views of them fail.
   */
  public void dropCopies(Collection<Long> deleted) throws IOException {
    Set<String> ids = deleted.stream().map(String::valueOf).collect(toSet());
    for (String name : DurableFiles.names(folder, "[0-9]+-[0-9a-f]+\\.segment")) {
      if (ids.contains(name.substring(0, name.indexOf('-')))) {
        Path file = folder.resolve(name);
        CacheEntry use;
        synchronized (this) {
          use = uses.get(file);
        }
        Files.deleteIfExists(file);
        if (use != null) {
          use.copy.closeFile();
        }
      }
    }
  }

  /** How many more bytes this node can store. */
  public long freeBytes() {
    return freeBytes.getAsLong();
  }

  /** A name for a short-lived file. If its process dies, the file is swept away like any other. */
  public Path temporary() {
    return temporaryBeside(folder.resolve("new"));
  }

  static Path temporaryBeside(Path file) {
    return file.resolveSibling(file.getFileName() + "." + UUID.randomUUID() + ".tmp");
  }

  Path fileOf(Segment segment) {
    return fileIn(folder, segment.blob(), segment.checksum());
  }

  /** Where a cache in this folder keeps a segment that it has fetched. */
  public static Path fileIn(Path folder, long blob, int checksum) {
    return folder.resolve(blob + "-" + Integer.toHexString(checksum) + ".segment");
  }

  private synchronized List<CacheEntry> acquire(List<Segment> segments) {
    everOpened = true;
    List<CacheEntry> held = new ArrayList<>();
    for (Segment segment : segments) {
      CacheEntry use =
          uses.computeIfAbsent(
              fileOf(segment), file -> new CacheEntry(new LocalSegment(segment, file, blobs)));
      use.views++;
      use.idleSweeps = 0;
      use.released = false;
      held.add(use);
    }
    return held;
  }

  private synchronized void release(List<CacheEntry> held) {
    held.forEach(use -> use.views--);
    if (closed) {
      closeIdle(0, 0);
    }
  }

  /**
   * Deletes the files that this process once opened, and has not wanted since before the last call.
   * Only the process that keeps the node's shards open can know that nobody will want those. It
   * takes two calls, so that a shard that is being opened again and again keeps its files.
   */
  public void deleteReleased() {
    List<Path> released = new ArrayList<>();
    synchronized (this) {
      for (var entry : List.copyOf(uses.entrySet())) {
        CacheEntry use = entry.getValue();
        if (use.released) {
          uses.remove(entry.getKey()).copy.close();
          released.add(entry.getKey());
        }
        use.released = use.views == 0;
      }
    }
    try {
      for (Path file : released) {
        Files.deleteIfExists(file);
      }
    } catch (IOException e) {
      LOG.warn("could not delete from {}: {}", folder, e.toString());
    }
  }

  /** A deleted file keeps its space on the disk for as long as it is open. */
  private void closeIdle(int sweeps, int sweepsOfBlob) {
    uses.entrySet()
        .removeIf(
            entry -> {
              CacheEntry use = entry.getValue();
              int limit = use.copy.readsTheBlob() ? sweepsOfBlob : sweeps;
              boolean idle = use.views == 0 && (use.idleSweeps++ >= limit || use.copy.isDeleted());
              if (idle) {
                use.copy.close();
              }
              return idle;
            });
  }

  void sweep() {
    Set<Path> wanted;
    List<LocalSegment> copies;
    synchronized (this) {
      if (!everOpened) {
        return;
      }
      closeIdle(SWEEPS_UNTIL_CLOSED, SWEEPS_UNTIL_BLOB_CLOSED);
      wanted = new HashSet<>(uses.keySet());
      wanted.removeIf(file -> uses.get(file).copy.readsTheBlob());
      wanted.addAll(writing);
      copies = uses.values().stream().map(use -> use.copy).toList();
    }
    try {
      sweeper.sweep(wanted);
      for (LocalSegment copy : copies) {
        copy.preferTheBlob();
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("could not sweep {}: {}", folder, e.toString());
    }
  }

  /** Views that are still open stay readable until they are closed. */
  @Override
  public synchronized void close() {
    closed = true;
    timer.shutdown();
    closeIdle(0, 0);
  }
}
