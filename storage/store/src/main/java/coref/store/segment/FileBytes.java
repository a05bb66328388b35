package coref.store.segment;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Set;
import java.util.concurrent.AbstractExecutorService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;

/**
 * An open file, read by position. It stays readable when it is deleted.
 *
 * <p>It is not mapped, because the JVM reports a mapped page that cannot be read as an error at
 * some later point of the thread, where nobody can know what failed. Nor is it a {@link
 * java.nio.channels.FileChannel}, which one interrupted reader would close for all. An asynchronous
 * channel ignores interrupts, and this one runs each read on the thread that asks.
 *
 * <p>A node with thousands of shards has more small files than a process may open. So once half of
 * its descriptors are taken, a small file is read into memory, and closed at once.
 */
public final class FileBytes implements SegmentBytes {
  /** Each thread keeps a native buffer as large as its largest read. */
  private static final int MAX_READ_BYTES = 64 << 10;

  private static final ExecutorService CALLER = new DirectExecutor();

  private static final long PLENTY_OF_FILES =
      ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
          ? unix.getMaxFileDescriptorCount() / 2
          : Long.MAX_VALUE;

  private static final int SMALL_BYTES = 8 << 10;
  private static final long MAX_LOADED_BYTES = Runtime.getRuntime().maxMemory() / 5;

  private static final AtomicLong openFiles = new AtomicLong();
  private static final AtomicLong loadedBytes = new AtomicLong();

  private final AsynchronousFileChannel channel;
  private final long length;
  private volatile Path path;

  /** The whole file, or null if it is read through the channel. */
  private volatile ByteBuffer loaded;

  public FileBytes(Path file) throws IOException {
    this(file, PLENTY_OF_FILES);
  }

  FileBytes(Path file, long plentyOfFiles) throws IOException {
    path = file;
    channel = AsynchronousFileChannel.open(file, Set.of(StandardOpenOption.READ), CALLER);
    length = channel.size();
    if (openFiles.incrementAndGet() > plentyOfFiles
        && length <= SMALL_BYTES
        && loadedBytes.get() < MAX_LOADED_BYTES) {
      load();
    }
  }

  private void load() {
    byte[] bytes = new byte[(int) length];
    try {
      read(0, bytes.length, bytes);
    } catch (CorruptSegmentException e) {
      return; // Its first reader meets the same failure, and knows where to get another copy.
    }
    close();
    loaded = ByteBuffer.wrap(bytes);
    loadedBytes.addAndGet(length);
  }

  public Path path() {
    return path;
  }

  /** Closes the file if it cannot be moved. */
  public void moveTo(Path target) throws IOException {
    try {
      path = Files.move(path, target, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  @Override
  public long length() {
    return length;
  }

  @Override
  public void read(long from, int count, byte[] target) {
    for (int done = 0; done < count; ) {
      done +=
          read(ByteBuffer.wrap(target, done, Math.min(count - done, MAX_READ_BYTES)), from + done);
    }
  }

  /** Of the whole file. */
  public int checksum() {
    CRC32C crc = new CRC32C();
    byte[] buffer = new byte[MAX_READ_BYTES];
    for (long from = 0; from < length; from += buffer.length) {
      int count = (int) Math.min(buffer.length, length - from);
      read(from, count, buffer);
      crc.update(buffer, 0, count);
    }
    return (int) crc.getValue();
  }

  private int read(ByteBuffer target, long from) {
    ByteBuffer whole = loaded;
    if (whole != null && from + target.remaining() <= length) {
      whole.get((int) from, target.array(), target.position(), target.remaining());
      return target.remaining();
    }
    try {
      int read = channel.read(target, from).get();
      if (read < 0) {
        throw new CorruptSegmentException("it was cut short, before " + from);
      }
      return read;
    } catch (ExecutionException e) {
      throw new CorruptSegmentException("it cannot be read at " + from + ": " + e.getCause());
    } catch (InterruptedException e) {
      throw new AssertionError("the read had ended, so there was nothing to wait for", e);
    }
  }

  /** A read that is under way, or comes later, fails as if the file were corrupt. */
  public synchronized void close() {
    if (loaded != null) {
      loaded = null;
      loadedBytes.addAndGet(-length);
    }
    if (channel.isOpen()) {
      openFiles.decrementAndGet();
    }
    try {
      channel.close();
    } catch (IOException e) {
      // Nothing was written, so nothing is lost.
    }
  }

  /** Runs each task at once, on the thread that submits it. */
  private static final class DirectExecutor extends AbstractExecutorService {
    @Override
    public void execute(Runnable task) {
      task.run();
    }

    @Override
    public void shutdown() {}

    @Override
    public List<Runnable> shutdownNow() {
      return List.of();
    }

    @Override
    public boolean isShutdown() {
      return false;
    }

    @Override
    public boolean isTerminated() {
      return false;
    }

    @Override
    public boolean awaitTermination(long timeout, TimeUnit unit) {
      return false;
    }
  }
}
