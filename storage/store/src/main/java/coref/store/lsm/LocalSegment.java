package coref.store.lsm;

import coref.store.BlobStore;
import coref.store.DiskReserve;
import coref.store.segment.CorruptSegmentException;
import coref.store.segment.FileBytes;
import coref.store.segment.SegmentBytes;
import coref.store.segment.SegmentReader;
import coref.store.snapshot.Segment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's copy of one segment, open: the blob itself if it is stored here and intact, or else a
 * fetched file. Both have the same bytes, so one can take the other's place under any reader.
 * Fetched files are never fsynced: one that a power cut has spoiled fails its checksums.
 */
final class LocalSegment implements SegmentBytes {
  private static final Logger LOG = LoggerFactory.getLogger(LocalSegment.class);

  /** One for a corrupt file, and one more in case the blob takes its place just then. */
  private static final int REPEATS = 2;

  private final Segment segment;
  private final Path cached;
  private final BlobStore blobs;
  private volatile FileBytes file;
  private volatile SegmentReader reader;

  /** When the blob's file had last been changed, as of the last time that it was found bad. */
  private long badAsOf;

  private boolean closed;

  LocalSegment(Segment segment, Path cached, BlobStore blobs) {
    this.segment = segment;
    this.cached = cached;
    this.blobs = blobs;
  }

  /** Whether the segment's blob is on this node, as far as its length tells. */
  static boolean seemsHere(Segment segment, BlobStore blobs) {
    return blobOf(segment, blobs)
        .filter(blob -> blob.toFile().length() == segment.bytes())
        .isPresent();
  }

  static Optional<Path> blobOf(Segment segment, BlobStore blobs) {
    return blobs.folderOnThisNode().map(folder -> folder.resolve(Long.toString(segment.blob())));
  }

  /** Accepts any file of the right length, since every read checks what it reads. */
  void open() throws IOException {
    if (reader == null) {
      synchronized (this) {
        if (reader == null) {
          reader = firstReader();
        }
      }
    }
  }

  private SegmentReader firstReader() throws IOException {
    try {
      use(new FileBytes(seemsHere(segment, blobs) ? blobOf(segment, blobs).orElseThrow() : cached));
      return new SegmentReader(this);
    } catch (NoSuchFileException | CorruptSegmentException e) {
      replace(file);
      return new SegmentReader(this);
    }
  }

  /** Finds or fetches a file, and checks all of it. */
  Path intactFile() throws IOException {
    replace(file);
    return file.path();
  }

  Path path() {
    return file.path();
  }

  SegmentReader reader() {
    return reader;
  }

  @Override
  public long length() {
    return segment.bytes();
  }

  @Override
  public int salt() {
    return segment.salt();
  }

  @Override
  public void read(long from, int count, byte[] target) {
    file.read(from, count, target);
  }

  /** Reads, and if that meets corruption, reads again from a fresh copy. */
  <T> T read(Function<SegmentReader, T> read) {
    for (int repeats = 0; ; repeats++) {
      FileBytes tried = file;
      try {
        return read.apply(reader);
      } catch (CorruptSegmentException e) {
        if (repeats == REPEATS) {
          throw e;
        }
        repair(tried);
      }
    }
  }

  /** Gives up a fetched file once the blob is here, as when the node's bookie has caught up. */
  synchronized void preferTheBlob() throws IOException {
    if (!closed && file != null && !readsTheBlob() && seemsHere(segment, blobs)) {
      FileBytes blob = openBlob();
      if (blob != null) {
        use(blob);
        Files.deleteIfExists(cached);
      }
    }
  }

  boolean readsTheBlob() {
    return file != null && !file.path().equals(cached);
  }

  boolean isDeleted() {
    return file == null || !Files.exists(file.path());
  }

  /** A reader then looks for another copy, as if this one were corrupt. */
  synchronized void closeFile() {
    if (file != null) {
      file.close();
    }
  }

  /** Nobody may be reading, now or later. */
  synchronized void close() {
    if (reader != null && !closed) {
      reader.close();
    }
    closed = true;
    closeFile();
  }

  private void repair(FileBytes corrupt) {
    try {
      replace(corrupt);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized void replace(FileBytes old) throws IOException {
    if (closed) {
      throw new IOException("segment " + segment.blob() + " was read after it had been closed");
    }
    if (file == old) {
      FileBytes fresh = openBlob();
      fresh = fresh == null ? openIfIntact(cached) : fresh;
      use(fresh == null ? fetch() : fresh);
    }
  }

  private void use(FileBytes fresh) {
    FileBytes old = file;
    file = fresh;
    if (old != null) {
      old.close();
    }
  }

  /** Null unless it is here and intact. */
  private FileBytes openBlob() throws IOException {
    Path path = blobOf(segment, blobs).orElse(null);
    long changed = path == null ? 0 : path.toFile().lastModified();
    if (changed == 0 || changed == badAsOf) {
      return null;
    }
    FileBytes blob = openIfIntact(path);
    if (blob == null) {
      badAsOf = changed;
      blobs.reportCorrupt(segment.blob(), this::isIntact);
    }
    return blob;
  }

  private FileBytes fetch() throws IOException {
    Path fetched = SegmentCache.temporaryBeside(cached);
    try {
      DiskReserve.requireForCopy(cached.getParent(), segment.bytes());
      blobs.fetch(segment, fetched);
      FileBytes fresh = openIfIntact(fetched);
      if (fresh == null) {
        blobs.reportCorrupt(segment.blob(), this::isIntact);
        throw new IOException("it is not the segment that its snapshot names");
      }
      fresh.moveTo(cached);
      return fresh;
    } catch (IOException e) {
      throw new BlobStore.UnreadableBlobException(segment.blob(), e);
    } finally {
      Files.deleteIfExists(fetched);
    }
  }

  private boolean isIntact(Path path) throws IOException {
    FileBytes bytes = openIfIntact(path);
    if (bytes != null) {
      bytes.close();
    }
    return bytes != null;
  }

  private FileBytes openIfIntact(Path path) throws IOException {
    FileBytes bytes;
    try {
      bytes = new FileBytes(path);
    } catch (NoSuchFileException e) {
      return null;
    }
    try {
      if (bytes.length() != segment.bytes() || bytes.checksum() != segment.checksum()) {
        throw new CorruptSegmentException("it fails its checksum");
      }
      return bytes;
    } catch (CorruptSegmentException e) {
      LOG.warn("{} is incomplete or corrupt: {}", path, e.getMessage());
      bytes.close();
      return null;
    }
  }
}
