package coref.distributor.backup;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import coref.common.ThreadPools;
import coref.store.backup.Backup;
import coref.store.backup.BackupTarget;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;

/**
 * A target for the epochs' thread. Each call runs on another thread, and fails once the target has
 * been silent for too long. No interrupt ends a call to a mount that hangs.
 */
final class DeadlineTarget implements BackupTarget {
  /** Less than the time without progress after which a distributor resigns. */
  private static final Duration TIMEOUT = Duration.ofSeconds(45);

  private static final int BUFFER_BYTES = 1 << 18;
  private static final ExecutorService THREADS =
      Executors.newCachedThreadPool(ThreadPools.daemons("backup-reader"));

  private interface Action {
    void run() throws IOException;
  }

  private final BackupTarget target;
  private final Duration timeout;
  private volatile long listedAt = System.nanoTime();

  DeadlineTarget(BackupTarget target, Duration timeout) {
    this.target = target;
    this.timeout = timeout;
  }

  static Backup open(String address) throws IOException {
    return Backup.open(address, new DeadlineTarget(BackupTarget.at(address), TIMEOUT));
  }

  @Override
  public void put(String name, Path file) throws IOException {
    run(() -> target.put(name, file));
  }

  @Override
  public void put(String name, byte[] bytes) throws IOException {
    run(() -> target.put(name, bytes));
  }

  @Override
  public void putFirst(String name, byte[] bytes) throws IOException {
    run(() -> target.putFirst(name, bytes));
  }

  @Override
  public InputStream get(String name) throws IOException {
    return new BufferedInputStream(new Download(call(() -> target.get(name))), BUFFER_BYTES);
  }

  @Override
  public void list(String folder, FileVisitor visitor) throws IOException {
    FileVisitor noting =
        (name, bytes) -> {
          listedAt = System.nanoTime();
          return !Thread.currentThread().isInterrupted() && visitor.visit(name, bytes);
        };
    run(() -> target.list(folder, noting));
  }

  @Override
  public void delete(List<String> names) throws IOException {
    run(() -> target.delete(names));
  }

  private void run(Action action) throws IOException {
    call(
        () -> {
          action.run();
          return null;
        });
  }

  private <T> T call(Callable<T> call) throws IOException {
    long began = System.nanoTime();
    Future<T> result = THREADS.submit(call);
    try {
      while (true) {
        long silent = Math.min(System.nanoTime() - began, System.nanoTime() - listedAt);
        try {
          return result.get(timeout.toNanos() - silent, NANOSECONDS);
        } catch (TimeoutException e) {
          if (silent >= timeout.toNanos()) {
            throw new IOException("The target has not answered for " + timeout.toSeconds() + " s");
          }
        }
      }
    } catch (ExecutionException e) {
      if (e.getCause() instanceof IOException failure) {
        throw failure;
      }
      throw ThreadPools.failureOf(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    } finally {
      result.cancel(true);
    }
  }

  private final class Download extends InputStream {
    private final InputStream in;

    Download(InputStream in) {
      this.in = in;
    }

    @Override
    public int read() throws IOException {
      return call(in::read);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      return call(() -> length == 0 ? 0 : fill(bytes, offset, length));
    }

    /** A stream from S3 gives a few kilobytes at a time, which are not worth a change of thread. */
    private int fill(byte[] bytes, int offset, int length) throws IOException {
      int read = in.readNBytes(bytes, offset, Math.min(length, BUFFER_BYTES));
      return read == 0 ? -1 : read;
    }

    /** It does not wait, since the file has been read, or has just failed to be. */
    @Override
    public void close() {
      var unused =
          THREADS.submit(
              () -> {
                in.close();
                return null;
              });
    }
  }
}
