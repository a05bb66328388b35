package coref.replication.replicas.folder;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.nio.file.ExtendedOpenOption;
import coref.replication.replicas.BlobFile;
import coref.replication.replicas.ReplicaPeer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A copy that another node is sending, chunk by chunk. It is checked as it arrives, and written
 * past the page cache: the tasks that read it run elsewhere, and it would push this node's own
 * shards out. Only the last chunk is cached, which has the index that a shard server reads at once.
 * Thread-safe.
 */
final class IncomingFile {
  private static final Logger LOG = LoggerFactory.getLogger(IncomingFile.class);
  private static final int ALIGNMENT = 4 << 10;
  private static final Queue<ByteBuffer> IDLE_BUFFERS = new ArrayBlockingQueue<>(16);

  private final Path path;
  private final CRC32C checksum = new CRC32C();
  private long length;
  private boolean direct = true;

  IncomingFile(Path path) {
    this.path = path;
  }

  /** Returns whether the file is complete. It fails if that has other bytes than it should. */
  synchronized boolean append(BlobFile file, long offset, byte[] chunk) throws IOException {
    if (offset != length) {
      throw new IOException("blob %d has arrived out of order".formatted(file.id()));
    }
    checksum.update(chunk);
    length += chunk.length;
    boolean complete = length >= file.bytes();
    if (offset == 0) {
      Files.write(path, complete ? chunk : new byte[0], CREATE_NEW);
    }
    if (complete ? offset > 0 : !writeDirectly(offset, chunk)) {
      Files.write(path, chunk, APPEND);
    }
    if (complete
        && !file.equals(new BlobFile(file.id(), Files.size(path), (int) checksum.getValue()))) {
      throw new IOException("blob %d has arrived damaged".formatted(file.id()));
    }
    return complete;
  }

  /** Some file systems cannot. After a failure the file is as before. */
  private boolean writeDirectly(long offset, byte[] chunk) throws IOException {
    if (!direct || chunk.length != ReplicaPeer.CHUNK_BYTES) {
      return false;
    }
    ByteBuffer buffer = Objects.requireNonNullElseGet(IDLE_BUFFERS.poll(), IncomingFile::newBuffer);
    try (FileChannel channel = FileChannel.open(path, WRITE, ExtendedOpenOption.DIRECT)) {
      for (buffer.clear().put(chunk).flip(); buffer.hasRemaining(); ) {
        channel.write(buffer, offset + buffer.position());
      }
    } catch (IOException | UnsupportedOperationException e) {
      LOG.debug("{} is written through the page cache: {}", path, e.toString());
      direct = false;
      try (FileChannel channel = FileChannel.open(path, WRITE)) {
        channel.truncate(offset);
      }
    } finally {
      IDLE_BUFFERS.offer(buffer);
    }
    return direct;
  }

  private static ByteBuffer newBuffer() {
    return ByteBuffer.allocateDirect(ReplicaPeer.CHUNK_BYTES + ALIGNMENT).alignedSlice(ALIGNMENT);
  }
}
