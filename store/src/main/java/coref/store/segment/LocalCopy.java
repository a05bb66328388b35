package coref.store.segment;

import coref.store.Blobs;
import coref.store.DiskReserve;
import coref.store.Segment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's copy of one segment's file, open. It is fetched if it is missing or found corrupt.
 * Copies are never fsynced: one that a power cut has spoiled fails its checksum.
 */
final class LocalCopy {
  private static final Logger LOG = LoggerFactory.getLogger(LocalCopy.class);

  private final Segment segment;
  private final Path file;
  private final Blobs blobs;

  /** Corrupt ones too, since another thread may be in the middle of one. */
  private final List<SegmentReader> opened = new ArrayList<>();

  private volatile SegmentReader reader;

  LocalCopy(Segment segment, Path file, Blobs blobs) {
    this.segment = segment;
    this.file = file;
    this.blobs = blobs;
  }

  void open() throws IOException {
    if (reader == null) {
      replace(null);
    }
  }

  SegmentReader reader() {
    return reader;
  }

  /** Reads, and if that meets corruption, reads again from a fresh copy. */
  <T> T read(Function<SegmentReader, T> read) {
    SegmentReader tried = reader;
    try {
      return read.apply(tried);
    } catch (CorruptSegmentException e) {
      return read.apply(repair(tried));
    }
  }

  private SegmentReader repair(SegmentReader corrupt) {
    try {
      replace(corrupt);
      return reader;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized void replace(SegmentReader old) throws IOException {
    if (reader != old) {
      return;
    }
    SegmentReader fresh = openIfIntact(file);
    if (fresh == null) {
      Path fetched = SegmentFolder.temporaryBeside(file);
      try {
        DiskReserve.require(file.getParent(), segment.bytes());
        blobs.fetch(segment.blob(), fetched);
        fresh = openIfIntact(fetched);
        if (fresh == null) {
          throw new IOException(
              "blob "
                  + segment.blob()
                  + " is not the segment that its snapshot names: restore it from a backup");
        }
        Files.move(fetched, file, StandardCopyOption.ATOMIC_MOVE);
      } finally {
        Files.deleteIfExists(fetched);
      }
    }
    opened.add(fresh);
    reader = fresh;
  }

  private SegmentReader openIfIntact(Path path) throws IOException {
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
      return new SegmentReader(bytes);
    } catch (CorruptSegmentException e) {
      LOG.warn("{} is corrupt: {}", path, e.getMessage());
      bytes.close();
      return null;
    }
  }

  /** Nobody may be reading, now or later. */
  synchronized void close() {
    opened.forEach(SegmentReader::close);
    opened.clear();
  }
}
