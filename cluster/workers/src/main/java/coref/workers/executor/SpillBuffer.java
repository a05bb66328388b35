package coref.workers.executor;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import coref.store.DiskReserve;
import coref.workers.protocol.Mail;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A list of byte arrays: in the heap while its budget lasts, and then in a file. Thread-safe, but
 * any call may wait for the disk, so the event loop makes none.
 */
final class SpillBuffer {
  private static final Logger LOG = LoggerFactory.getLogger(SpillBuffer.class);

  /** A purge is not confirmed while a file with this prefix is left from before it. */
  private static final String FILE_PREFIX = "coref-spill";

  /** The bytes of heap that some buffers may still take together, and where they spill. */
  record Budget(AtomicLong left, Path folder) {}

  private record Chunk(byte[] inHeap, long position, int length, int checksum) {}

  private final Budget budget;
  private final List<Chunk> chunks = new ArrayList<>();
  private Path path;
  private FileChannel file;
  private boolean closed;

  SpillBuffer(Budget budget) {
    this.budget = budget;
  }

  synchronized int size() {
    return chunks.size();
  }

  synchronized long bytes() {
    return chunks.stream().mapToLong(Chunk::length).sum();
  }

  synchronized void add(byte[] bytes) {
    requireOpen();
    if (budget.left.addAndGet(-bytes.length) >= 0) {
      chunks.add(new Chunk(bytes, 0, bytes.length, 0));
      return;
    }
    budget.left.addAndGet(bytes.length);
    try {
      DiskReserve.require(budget.folder, bytes.length);
      if (path == null) {
        path = Files.createTempFile(budget.folder, FILE_PREFIX, null);
      }
      if (file == null) {
        file = FileChannel.open(path, READ, WRITE);
      }
      long position = file.position();
      for (ByteBuffer rest = ByteBuffer.wrap(bytes); rest.hasRemaining(); ) {
        file.write(rest);
      }
      chunks.add(new Chunk(null, position, bytes.length, Mail.checksum(bytes, 0)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The arrays at these places. Each is read only when it is asked for. */
  Iterator<byte[]> read(int first, int end) {
    return IntStream.range(first, end).mapToObj(this::read).iterator();
  }

  synchronized Iterator<byte[]> readAll() {
    requireOpen();
    return read(0, size());
  }

  synchronized boolean isInHeap(int index) {
    return chunks.get(index).inHeap != null;
  }

  synchronized int length(int index) {
    return chunks.get(index).length;
  }

  synchronized byte[] read(int index) {
    requireOpen();
    Chunk chunk = chunks.get(index);
    if (chunk.inHeap != null) {
      return chunk.inHeap;
    }
    try {
      ByteBuffer bytes = ByteBuffer.allocate(chunk.length);
      while (bytes.hasRemaining()) {
        if (file.read(bytes, chunk.position + bytes.position()) < 0) {
          throw new EOFException();
        }
      }
      if (Mail.checksum(bytes.array(), 0) != chunk.checksum) {
        throw new IOException("a spilled chunk is corrupt");
      }
      return bytes.array();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Drops the arrays from this place on. Their part of the file is freed only with the rest. */
  synchronized void truncate(int size) {
    List<Chunk> dropped = chunks.subList(size, chunks.size());
    dropped.stream()
        .filter(it -> it.inHeap != null)
        .forEach(it -> budget.left.addAndGet(it.length));
    dropped.clear();
  }

  private void requireOpen() {
    if (closed) {
      throw new CancellationException("the attempt has ended");
    }
  }

  synchronized void close() {
    closed = true;
    truncate(0);
    try (FileChannel unused = file) {
      if (path != null) {
        Files.deleteIfExists(path);
      }
    } catch (IOException e) {
      LOG.warn("Could not delete {}: {}", path, e.toString());
    }
  }
}
