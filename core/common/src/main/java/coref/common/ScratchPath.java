package coref.common;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * A command's temporary file or folder. It may hold mentions, so it is also deleted if the process
 * is told to stop. The newest goes first: an unfinished output before what it is made from.
 */
public final class ScratchPath implements Closeable {
  /** Other threads may still add a file to a folder that is being deleted. */
  private static final int ATTEMPTS = 10;

  private static final Deque<Path> open = new ArrayDeque<>();
  private static boolean stopping;

  static {
    Runtime.getRuntime().addShutdownHook(new Thread(ScratchPath::deleteAll, "scratch"));
  }

  /** Makes the file or the folder. */
  public interface Maker {
    Path make() throws IOException;
  }

  private final Path path;

  private ScratchPath(Path path) {
    this.path = path;
  }

  public static synchronized ScratchPath of(Maker maker) throws IOException {
    if (stopping) {
      throw new InterruptedIOException("Told to stop");
    }
    Path path = maker.make();
    open.push(path);
    return new ScratchPath(path);
  }

  public Path path() {
    return path;
  }

  @Override
  public void close() throws IOException {
    delete(path);
  }

  private static synchronized void delete(Path path) throws IOException {
    DurableFiles.deleteTree(path);
    open.remove(path);
  }

  private static synchronized void deleteAll() {
    stopping = true;
    for (int failures = 0; !open.isEmpty(); ) {
      try {
        delete(open.element());
      } catch (IOException | UncheckedIOException e) {
        if (++failures == ATTEMPTS) {
          System.err.println("Could not delete " + open + ": " + e);
          return;
        }
      }
    }
  }
}
