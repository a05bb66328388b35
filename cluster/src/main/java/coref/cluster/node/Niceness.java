package coref.cluster.node;

import com.sun.jna.NativeLibrary;
import com.sun.jna.Platform;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/**
 * Makes the threads that compute give way to the node's server, so that queries go first. Those
 * that only pass messages keep their priority: they need little of the core, and a stage waits for
 * a dozen of them in a row.
 *
 * <p>A process does so only after its first epoch: starting and compiling behind a busy server
 * takes minutes, and without privileges there is no way back.
 */
public enum Niceness {
  /** Every stage waits for it, so it goes before the executor. */
  DISTRIBUTOR(7),

  /** Much more, and a busy server would stretch its pauses past a heartbeat's. */
  EXECUTOR(10);

  private static final int PRIO_PROCESS = 0;
  private static final int THIS_THREAD = 0;

  /** Where Linux lists them. Only there has each thread a priority of its own. */
  private static final Path THREADS = Path.of("/proc/self/task");

  private static final ThreadLocal<Boolean> ASSUMED = ThreadLocal.withInitial(() -> false);

  private final int value;

  Niceness(int value) {
    this.value = value;
  }

  /**
   * Applies to this thread, those that it starts, and the JVM's optimizing compiler and garbage
   * collector. Failure costs only speed.
   */
  public void assume() {
    if (ASSUMED.get()) {
      return;
    }
    ASSUMED.set(true);
    try {
      applyTo(THIS_THREAD);
      if (Files.isDirectory(THREADS)) {
        applyToJvm();
      }
    } catch (IOException | LinkageError e) {
      LoggerFactory.getLogger(Niceness.class).warn("Cannot give way to queries: {}", e.toString());
    }
  }

  private void applyToJvm() throws IOException {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(THREADS)) {
      for (Path thread : threads) {
        if (nameOf(thread).matches("C2 Compiler.*|VM Thread")) {
          applyTo(Integer.parseInt(thread.getFileName().toString()));
        }
      }
    }
  }

  private static String nameOf(Path thread) {
    try {
      return Files.readString(thread.resolve("comm")).strip();
    } catch (IOException endedMeanwhile) {
      return "";
    }
  }

  private void applyTo(int thread) {
    NativeLibrary.getInstance(Platform.C_LIBRARY_NAME)
        .getFunction("setpriority")
        .invokeInt(new Object[] {PRIO_PROCESS, thread, value});
  }
}
