package coref.store.local;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Keeps a second service out of a folder. The system releases it when the process dies. */
final class FolderLock implements AutoCloseable {
  /** Closing any channel of a file drops the process's lock, so this JVM must not open a second. */
  private static final Map<Path, FolderLock> HELD = new HashMap<>();

  private final Path folder;
  private final FileChannel channel;

  FolderLock(Path folder) throws IOException {
    this.folder = folder.toRealPath();
    synchronized (HELD) {
      if (HELD.containsKey(this.folder)) {
        throw inUse(folder);
      }
      channel = FileChannel.open(folder.resolve("lock"), CREATE, WRITE);
      if (channel.tryLock() == null) {
        channel.close();
        throw inUse(folder);
      }
      HELD.put(this.folder, this);
    }
  }

  private static IOException inUse(Path folder) {
    return new IOException(
        folder + " is in use by another service. Stop that one, or choose another folder");
  }

  @Override
  public void close() {
    synchronized (HELD) {
      HELD.remove(folder, this);
      try {
        channel.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
