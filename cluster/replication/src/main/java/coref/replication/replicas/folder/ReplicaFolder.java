package coref.replication.replicas.folder;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.primitives.Longs;
import coref.common.DurableFiles;
import coref.dataflow.codec.Hashes;
import coref.replication.bookkeeper.naming.LedgerIds;
import coref.replication.patches.BlobFiles;
import coref.replication.replicas.BlobFile;
import coref.replication.replicas.CopyState;
import coref.replication.replicas.ReplicaPeer;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's files, each named by its id, which the node's other processes read in place. There is no
 * index. A file counts only once this process has read and synced it, so after a start none does.
 * Thread-safe.
 */
public final class ReplicaFolder {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaFolder.class);

  /** What a simulation has to control of a disk. */
  public interface Disk {
    /** Forces a file's contents, or a folder's list of names, to the disk. */
    void sync(Path path) throws IOException;

    /** Fails unless so many bytes of a new file may be written. */
    void requireRoom(long bytes) throws IOException;

    /** Whether there is room for a further copy of an old file, beside what epochs need. */
    boolean admitsRepair(long bytes);

    /** How many bytes of such copies it could take in the end. It is negative on a full disk. */
    long spareBytes();

    /** How many files this process has the memory to keep track of. */
    int maxFiles();
  }

  private final Path files;
  private final Path incoming;
  private final Disk disk;

  /** The {@link #versionOf} each file when it was last found intact. */
  private final Long2LongMap verified = Long2LongMaps.synchronize(new Long2LongOpenHashMap());

  private final Set<Path> undeletable = ConcurrentHashMap.newKeySet();

  private final Map<Path, IncomingFile> receiving = new ConcurrentHashMap<>();
  private final Object namesLock = new Object();
  private final AtomicLong namesChanged = new AtomicLong(1);
  private long namesSynced;
  private long firstEpoch;

  /** As of the last listing, which the distributor's orders cause every few seconds. */
  private volatile int fileCount;

  /** Files are written in {@code incoming}, and move to {@code files} when they are whole. */
  public ReplicaFolder(Path files, Path incoming, Disk disk) throws IOException {

    this.files = DurableFiles.createFolder(files);
    this.incoming = DurableFiles.createFolder(incoming);
    this.disk = disk;
    listIncoming().forEach(this::delete);
  }

  Disk disk() {
    return disk;
  }

  int fileCount() {
    return fileCount;
  }

  boolean hasTooManyFiles() {
    return fileCount >= disk.maxFiles();
  }

  /** Fails as a full disk does, also if one more file could exhaust the heap. */
  void requireRoomForNewFile(long bytes) throws IOException {
    disk.requireRoom(bytes);
    if (hasTooManyFiles()) {
      throw new IOException(
          "No space left in the bookie's heap for more than %d files. Lower the retention, add nodes, or raise the heap with bookie-java-options"
              .formatted(disk.maxFiles()));
    }
  }

  /** In ascending order. */
  long[] list() throws IOException {
    try (Stream<Path> all = Files.list(files)) {
      long[] ids =
          all.map(file -> Longs.tryParse(file.getFileName().toString()))
              .filter(Objects::nonNull)
              .mapToLong(Long::longValue)
              .sorted()
              .toArray();
      fileCount = ids.length;
      return ids;
    }
  }

  /** The files that other processes of this node have found damaged since the last call. */
  List<Long> takeCheckRequests() throws IOException {
    return new BlobFiles(files).takeCheckRequests();
  }

  List<Path> listIncoming() throws IOException {
    try (Stream<Path> all = Files.list(incoming)) {
      return all.toList();
    }
  }

  Path incoming(long id, long upload) {
    return incoming.resolve(id + "-" + Long.toHexString(upload));
  }

  /** It is forgotten when the path is {@linkplain #delete(Path) deleted}. */
  IncomingFile receiving(Path partial) {
    return receiving.computeIfAbsent(partial, IncomingFile::new);
  }

  static long idOfIncoming(Path file) {
    return Long.parseLong(file.getFileName().toString().split("-", -1)[0]);
  }

  Path newIncoming(long id) {
    return incoming(id, ThreadLocalRandom.current().nextLong());
  }

  boolean holds(long id) {
    return !Files.notExists(pathOf(id));
  }

  long bytesOf(long id) {
    return pathOf(id).toFile().length();
  }

  Optional<byte[]> read(long id, long offset, int length) throws IOException {
    try (FileChannel file = FileChannel.open(pathOf(id))) {
      byte[] chunk = new byte[Math.min(length, ReplicaPeer.CHUNK_BYTES)];
      int count = Channels.newInputStream(file.position(offset)).readNBytes(chunk, 0, chunk.length);
      return Optional.of(count == chunk.length ? chunk : Arrays.copyOf(chunk, count));
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
  }

  /** Keeps a writer that wakes from a long pause from storing erased bytes again. */
  synchronized void refuseBefore(long epoch) {
    firstEpoch = epoch;
  }

  /**
   * Makes a new file durable that has been checked. It never takes the place of another. It gets
   * its name before it is synced, so that one commit of the file system's journal covers both.
   */
  void add(BlobFile file, Path whole) throws IOException {

    if (!moveUnlessHeld(file.id(), whole)) {
      if (verify(file) != CopyState.INTACT) {
        throw new IOException("it has another file with the id " + file.id());
      }
      return;
    }
    try {
      markVerified(file, versionOf(file));
    } catch (IOException e) {
      delete(file.id()); // After a failed sync, another could succeed without having written it.
      throw e;
    }
  }

  /** Puts a file that has been checked in the place of a missing or damaged one. */
  void replace(BlobFile file, Path intact) throws IOException {
    disk.sync(intact);
    move(file.id(), intact);
    markVerified(file, versionOf(file));
  }

  private synchronized boolean moveUnlessHeld(long id, Path whole) throws IOException {
    boolean held = pathOf(id).toFile().exists();
    if (!held) {
      move(id, whole);
    }
    return !held;
  }

  private synchronized void move(long id, Path whole) throws IOException {
    if (LedgerIds.epochOf(id) < firstEpoch) {
      throw new IOException("blob %d is of an epoch that has been purged".formatted(id));
    }
    Files.move(whole, pathOf(id), ATOMIC_MOVE);
    namesChanged.incrementAndGet();
  }

  /** Reads the whole copy. */
  CopyState verify(BlobFile file) {
    CopyState state;
    try {
      long version = versionOf(file);
      if (file.equals(BlobFile.of(file.id(), pathOf(file.id())))) {
        markVerified(file, version);
        return CopyState.INTACT;
      }
      state = CopyState.DAMAGED;
    } catch (NoSuchFileException e) {
      state = CopyState.ABSENT;
    } catch (IOException e) {
      LOG.debug("{} cannot be read: {}", pathOf(file.id()), e.toString());
      state = CopyState.UNREADABLE;
    }
    verified.remove(file.id());
    return state;
  }

  private void markVerified(BlobFile file, long version) throws IOException {
    if (verified.get(file.id()) != version) {
      disk.sync(pathOf(file.id()));
      syncNames();
      verified.put(file.id(), version);
      undeletable.remove(pathOf(file.id()));
    }
  }

  /** One sync of the folder serves all the files that got their names before it began. */
  private void syncNames() throws IOException {
    long needed;
    synchronized (this) { // A move that the caller has seen has also been counted.
      needed = namesChanged.get();
    }
    synchronized (namesLock) {
      if (namesSynced < needed) {
        long covered = namesChanged.get();
        disk.sync(files);
        namesSynced = covered;
      }
    }
  }

  /** Whether the copy was intact when it was last looked at. It does not touch the disk. */
  boolean isVerified(long id) {
    return verified.containsKey(id);
  }

  /** Stops counting a copy that has been written, replaced or deleted since it was verified. */
  void forgetIfChanged(BlobFile file) {
    long known = verified.get(file.id());
    try {
      if (known != 0 && known != versionOf(file)) {
        verified.remove(file.id(), known);
      }
    } catch (IOException e) {
      verified.remove(file.id(), known);
    }
  }

  private long versionOf(BlobFile file) throws IOException {
    BasicFileAttributes found = Files.readAttributes(pathOf(file.id()), BasicFileAttributes.class);
    long contents = Hashes.of(found.size(), found.lastModifiedTime().to(NANOSECONDS));
    return Hashes.of(contents, Hashes.of(Objects.hashCode(found.fileKey()), file.checksum())) | 1;
  }

  void delete(long id) {
    delete(pathOf(id));
    verified.remove(id);
  }

  /** A failure is only noted, so that one bad file holds up no other work. */
  void delete(Path file) {
    receiving.remove(file);
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      if (undeletable.add(file)) {
        LOG.warn("Could not delete a file: {}", e.toString());
      }
    }
  }

  /** The files that are still there though they were to be deleted. */
  List<Path> undeletable() {
    undeletable.removeIf(Files::notExists);
    return undeletable.stream().sorted().toList();
  }

  boolean isUndeletable(long id) {
    return undeletable.contains(pathOf(id));
  }

  private Path pathOf(long id) {
    return files.resolve(Long.toString(id));
  }
}
