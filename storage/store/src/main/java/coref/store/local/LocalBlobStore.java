package coref.store.local;

import coref.common.DurableFiles;
import coref.store.BlobStore;
import coref.store.segment.CorruptSegmentException;
import coref.store.segment.FileBytes;
import coref.store.snapshot.Segment;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Blobs as files called id-epoch.blob. They are hard links where possible, so that a segment and
 * its serving copy take the space of one. A blob that a crash cut short was never named by a
 * snapshot.
 */
final class LocalBlobStore implements BlobStore {
  private static final Logger LOG = LoggerFactory.getLogger(LocalBlobStore.class);
  private static final int PART_BYTES = 64 << 10;

  private final Path folder;
  private final Map<Long, ListedBlob> blobs = new ConcurrentHashMap<>();

  /** The fingerprint of each blob's bytes that failed their checksum. Also in a file id.corrupt. */
  private final Map<Long, String> corrupt = new ConcurrentHashMap<>();

  private final Map<Long, Fingerprint> fingerprints = new ConcurrentHashMap<>();

  private final AtomicLong lastId = new AtomicLong();

  /**
   * It is taken again when the file's inode or time has changed, which the cache's sweeps do too.
   */
  private record Fingerprint(String version, String ofBytes) {}

  LocalBlobStore(Path folder) throws IOException {
    this.folder = folder;
    for (String leftByAKill : DurableFiles.names(folder, ".*\\.writing")) {
      Files.delete(folder.resolve(leftByAKill));
    }
    register("[0-9]+");
    for (long id : DurableFiles.numbers(folder, "corrupt")) {
      DurableFiles.readChecked(markOf(id)).ifPresent(text -> corrupt.put(id, text.strip()));
    }
  }

  private void register(String ids) throws IOException {
    for (String name : DurableFiles.names(folder, ids + "-[0-9]+\\.blob")) {
      String[] parts = name.split("[-.]", -1);
      ListedBlob blob = new ListedBlob(Long.parseLong(parts[0]), Long.parseLong(parts[1]));
      blobs.put(blob.id(), blob);
      reserve(blob.id());
    }
  }

  /** Null if there is none. A file that was missing at the start may have been put back. */
  private ListedBlob find(long id) {
    try {
      if (!blobs.containsKey(id)) {
        register(Long.toString(id));
      }
    } catch (IOException e) {
      LOG.warn("could not look for blob {}: {}", id, e.toString());
    }
    return blobs.get(id);
  }

  @Override
  public long put(Path file, long epoch) throws IOException {
    ListedBlob blob = new ListedBlob(lastId.incrementAndGet(), epoch);
    Path stored = fileOf(blob);
    try {
      linkOrCopy(file, stored);
      DurableFiles.sync(stored);
      DurableFiles.sync(folder);
    } catch (IOException e) {
      Files.deleteIfExists(stored);
      throw e;
    }
    blobs.put(blob.id(), blob);
    return blob.id();
  }

  /** Not through the system's temporary folder, where a kill would leave the bytes for good. */
  @Override
  public long write(byte[] bytes, long epoch) throws IOException {
    Path file = Files.createTempFile(folder, null, ".writing");
    try {
      return put(Files.write(file, bytes), epoch);
    } finally {
      Files.deleteIfExists(file);
    }
  }

  @Override
  public byte[] read(long id) throws IOException {
    return Files.readAllBytes(fileOf(id));
  }

  @Override
  public void fetch(long id, Path file) throws IOException {
    linkOrCopy(fileOf(id), file);
  }

  private Path fileOf(long id) throws IOException {
    ListedBlob blob = find(id);
    if (blob == null) {
      throw new IOException("there is no blob " + id + " in " + folder);
    }
    return fileOf(blob);
  }

  @Override
  public void readSurvivors(long id, Predicate<String> isGone, PartConsumer parts)
      throws IOException {
    ListedBlob blob = find(id);
    if (blob == null || Files.notExists(fileOf(blob))) {
      return;
    }
    FileBytes file = new FileBytes(fileOf(blob));
    try {
      for (long at = 0; at < file.length(); at += PART_BYTES) {
        try {
          parts.acceptDamaged(
              folder.toString(), at, file.copy(at, (int) Math.min(PART_BYTES, file.length() - at)));
        } catch (CorruptSegmentException badSector) {
          // The other parts may still be read.
        }
      }
    } finally {
      file.close();
    }
  }

  @Override
  public List<ListedBlob> list() {
    return List.copyOf(blobs.values());
  }

  @Override
  public boolean has(long id) {
    return !isUnreadable(id);
  }

  @Override
  public boolean hasAll(List<List<Segment>> stacks) {
    return stacks.stream().flatMap(List::stream).allMatch(segment -> has(segment.blob()));
  }

  @Override
  public void delete(long id) throws IOException {
    ListedBlob blob = blobs.get(id);
    if (blob != null) {
      Files.deleteIfExists(fileOf(blob));
      blobs.remove(id);
      corrupt.remove(id);
      fingerprints.remove(id);
      Files.deleteIfExists(markOf(id));
    }
  }

  @Override
  public void reportCorrupt(long id, FileCheck check) {
    ListedBlob blob = blobs.get(id);
    if (blob == null || isUnreadable(id)) {
      return;
    }
    try {
      // The mark outlasts a repair if it names sound bytes, so they must be those that were
      // checked.
      String found = checksumOf(blob);
      if (!check.isIntact(fileOf(blob)) && found.equals(checksumOf(blob))) {
        fingerprints.remove(id);
        corrupt.put(id, found);
        DurableFiles.replaceChecked(markOf(id), found + "\n");
      }
    } catch (IOException e) {
      LOG.warn("could not note that blob {} is corrupt: {}", id, e.toString());
    }
  }

  /** Whether its file is gone, or was found corrupt and has not been put back since. */
  boolean isUnreadable(long id) {
    ListedBlob blob = find(id);
    return blob == null
        || Files.notExists(fileOf(blob))
        || (corrupt.containsKey(id) && fingerprintOf(blob).equals(corrupt.get(id)));
  }

  private String fingerprintOf(ListedBlob blob) {
    String version = DurableFiles.versionOf(fileOf(blob));
    Fingerprint known = fingerprints.get(blob.id());
    if (known == null || !known.version.equals(version)) {
      known = new Fingerprint(version, checksumOf(blob));
      fingerprints.put(blob.id(), known);
    }
    return known.ofBytes;
  }

  private String checksumOf(ListedBlob blob) {
    try (CheckedInputStream in =
        new CheckedInputStream(Files.newInputStream(fileOf(blob)), new CRC32())) {
      in.transferTo(OutputStream.nullOutputStream());
      return Long.toString(in.getChecksum().getValue());
    } catch (IOException badSector) {
      return "unreadable";
    }
  }

  private Path markOf(long id) {
    return folder.resolve(id + ".corrupt");
  }

  /** Whether the file is a link to that blob. The id of a deleted one may be given out again. */
  boolean isStoredAs(long id, Path file) throws IOException {
    ListedBlob blob = blobs.get(id);
    try {
      return blob != null && Files.isSameFile(fileOf(blob), file);
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  /** Keeps the id of a blob whose file is lost from being given to another. */
  void reserve(long id) {
    lastId.accumulateAndGet(id, Math::max);
  }

  private Path fileOf(ListedBlob blob) {
    return folder.resolve(blob.id() + "-" + blob.epoch() + ".blob");
  }

  private static void linkOrCopy(Path from, Path to) throws IOException {
    try {
      Files.createLink(to, from);
    } catch (UnsupportedOperationException | FileSystemException e) {
      Files.copy(from, to);
    }
  }
}
