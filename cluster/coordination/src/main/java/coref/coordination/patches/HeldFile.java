package coref.coordination.patches;

import com.google.common.io.Closeables;
import com.google.common.primitives.Bytes;
import coref.common.DurableFiles;
import coref.store.FileIdentity;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One of the {@link RecoveryFiles}, with a copy that has no name, and so is out of the reach of
 * other programs. It uses no channels, since an interrupt would close them.
 *
 * <p>A file's length does not show a cut: the writer goes on at its old position, and leaves zeros
 * before that. But any cut takes the last bytes that were written, so those are read back.
 */
final class HeldFile implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(HeldFile.class);
  private static final int TAIL_BYTES = 256;
  private static final int BUFFER_BYTES = 1 << 16;

  private final Path path;
  private final FileIdentity identity;
  private final RandomAccessFile original;
  private final ByteArrayOutputStream unflushed = new ByteArrayOutputStream();

  /** Null if the disk had no room for it. */
  private RandomAccessFile copy;

  /** What the file has before {@link #end}. Only ZooKeeper's padding of zeros follows. */
  private byte[] tail = {};

  private long end;

  /** Expects nothing in the file yet. */
  HeldFile(Path path) throws IOException {
    this.path = path;
    this.identity = new FileIdentity(path);
    this.original = new RandomAccessFile(path.toFile(), "r");
    try {
      Path name = Files.createTempFile(path.getParent(), "copy", null);
      copy = new RandomAccessFile(name.toFile(), "rw");
      Files.delete(name);
    } catch (IOException e) {
      dropCopy(e);
    }
  }

  /** Expects what the file has now. */
  static HeldFile asFound(Path path) throws IOException {
    HeldFile file = new HeldFile(path);
    byte[] buffer = new byte[BUFFER_BYTES];
    long position = 0;
    for (int count; (count = file.original.read(buffer)) > 0; position += count) {
      file.addToCopy(buffer, count);
      int used = count;
      while (used > 0 && buffer[used - 1] == 0) {
        used--;
      }
      if (used > 0) {
        file.tail = Arrays.copyOfRange(buffer, Math.max(0, used - TAIL_BYTES), used);
        file.end = position + used;
      }
    }
    return file;
  }

  /** Notes what the file's writer has appended, and may still have in its buffer. */
  void appended(byte[] bytes) throws IOException {
    unflushed.writeBytes(bytes);
    addToCopy(bytes, bytes.length);
  }

  /** From now on the file must have all that was appended. */
  void flushed() {
    tail = Bytes.concat(tail, unflushed.toByteArray());
    end += unflushed.size();
    unflushed.reset();
  }

  boolean isIntact() {
    return identity.isInPlace() && hasItsTail();
  }

  private boolean hasItsTail() {
    byte[] found = new byte[tail.length];
    try {
      original.seek(end - tail.length);
      original.readFully(found);
    } catch (IOException cutOrUnreadable) {
      return false;
    }
    if (!Arrays.equals(found, tail)) {
      return false;
    }
    tail = Arrays.copyOfRange(tail, Math.max(0, tail.length - TAIL_BYTES), tail.length);
    return true;
  }

  /** Without a copy, only a file that was deleted or replaced gets its contents back. */
  void putBack() throws IOException {
    RandomAccessFile source = copy == null ? original : copy;
    source.seek(0);
    DurableFiles.writeAtomically(path, new FileInputStream(source.getFD())::transferTo);
  }

  private void addToCopy(byte[] bytes, int count) throws IOException {
    try {
      if (copy != null) {
        copy.write(bytes, 0, count);
      }
    } catch (IOException e) {
      dropCopy(e);
    }
  }

  private void dropCopy(IOException cause) throws IOException {
    LOG.warn("Going on without a spare copy of {}: {}", path, cause.toString());
    RandomAccessFile dropped = copy;
    copy = null;
    Closeables.close(dropped, /* swallowIOException= */ true);
  }

  @Override
  public void close() throws IOException {
    original.close();
    Closeables.close(copy, /* swallowIOException= */ true);
  }
}
