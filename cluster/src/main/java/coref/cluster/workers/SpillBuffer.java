package coref.cluster.workers;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import coref.store.DiskReserve;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** A list of byte arrays: in the heap while that has room, and then in a file without a name. */
final class SpillBuffer {
  /** How much of the heap some buffers may take together. */
  record Room(AtomicLong left, Path folder) {}

  private record Chunk(byte[] inHeap, long position, int length, int checksum) {}

  private final Room room;
  private final List<Chunk> chunks = new ArrayList<>();
  private FileChannel file;
  private boolean closed;

  SpillBuffer(Room room) {
    this.room = room;
  }

  synchronized void add(byte[] bytes) {
    if (closed) {
      return;
    }
    if (room.left.addAndGet(-bytes.length) >= 0) {
      chunks.add(new Chunk(bytes, 0, bytes.length, 0));
      return;
    }
    room.left.addAndGet(bytes.length);
    try {
      DiskReserve.require(room.folder, bytes.length);
      if (file == null) {
        Path path = Files.createTempFile(room.folder, "spill", null);
        file = FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE);
      }
      chunks.add(new Chunk(null, file.position(), bytes.length, Mail.checksum(bytes, 0)));
      for (ByteBuffer rest = ByteBuffer.wrap(bytes); rest.hasRemaining(); ) {
        file.write(rest);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The reader may block, so no lock is held meanwhile. */
  void forEach(Consumer<byte[]> reader) {
    byte[] bytes;
    for (int next = 0; (bytes = read(next)) != null; next++) {
      reader.accept(bytes);
    }
  }

  private synchronized byte[] read(int index) {
    if (closed) {
      throw new IllegalStateException("the attempt has ended");
    }
    if (index == chunks.size()) {
      return null;
    }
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

  synchronized void close() {
    closed = true;
    chunks.stream().filter(it -> it.inHeap != null).forEach(it -> room.left.addAndGet(it.length));
    chunks.clear();
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
