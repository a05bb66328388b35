package coref.store.segment;

import coref.store.Blobs;
import coref.store.DiskReserve;
import coref.store.Segment;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's copy of one segment's file, mapped. It is fetched if it is missing or found corrupt.
 * Copies are never fsynced: one that a power cut has spoiled fails its checksum.
 */
final class LocalCopy {
  private static final Logger LOG = LoggerFactory.getLogger(LocalCopy.class);

  private final Segment segment;
  private final Path file;
  private final Blobs blobs;
  private final Consumer<ByteBuffer> advice;

  /** Corrupt mappings too, since another thread may be in the middle of one. */
  private final List<SegmentReader> mapped = new ArrayList<>();

  private volatile SegmentReader reader;

  LocalCopy(Segment segment, Path file, Blobs blobs, Consumer<ByteBuffer> advice) {
    this.segment = segment;
    this.file = file;
    this.blobs = blobs;
    this.advice = advice;
  }

  void open() throws IOException {
    if (reader == null) {
      replace(null);
    }
  }

  SegmentReader reader() {
    return reader;
  }

  /**
   * Reads, and if that meets corruption, reads again from a fresh copy.
   *
   * <p>A mapped page that the disk cannot deliver reads as noise, which fails a check. HotSpot then
   * throws an {@link InternalError} at the thread's next call of the runtime, even in the middle of
   * a catch. So that is caught one frame further out.
   */
  <T> T read(Function<SegmentReader, T> read) {
    SegmentReader tried = reader;
    try {
      return readOrRepair(tried, read);
    } catch (InternalError e) {
      return read.apply(repair(tried));
    }
  }

  private <T> T readOrRepair(SegmentReader tried, Function<SegmentReader, T> read) {
    try {
      return read.apply(tried);
    } catch (CorruptSegmentException e) {
      raisePendingFault(mapped.size());
      return read.apply(repair(tried));
    }
  }

  /** Allocating an array of arrays calls the runtime, so the error does not wait for our caller. */
  private static void raisePendingFault(int length) {
    var unused = new byte[length][length];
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
    SegmentReader fresh = mapIfIntact(file);
    if (fresh == null) {
      Path fetched = SegmentFolder.temporaryBeside(file);
      try {
        DiskReserve.require(file.getParent(), segment.bytes());
        blobs.fetch(segment.blob(), fetched);
        fresh = mapIfIntact(fetched);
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
    mapped.add(fresh);
    reader = fresh;
  }

  private SegmentReader mapIfIntact(Path path) throws IOException {
    try (InputStream in = Files.newInputStream(path)) {
      CRC32C crc = new CRC32C();
      byte[] buffer = new byte[64 << 10];
      long length = 0;
      for (int read; (read = in.read(buffer)) >= 0; length += read) {
        crc.update(buffer, 0, read);
      }
      if (length == segment.bytes() && (int) crc.getValue() == segment.checksum()) {
        return SegmentReader.map(path, advice);
      }
      LOG.warn("{} is corrupt: it fails its checksum", path);
      return null;
    } catch (NoSuchFileException e) {
      return null;
    }
  }

  /** Nobody may be reading, now or later. */
  synchronized void unmap() {
    mapped.forEach(SegmentReader::unmap);
    mapped.clear();
  }
}
