package coref.cluster.node;

import com.sun.jna.NativeLibrary;
import com.sun.jna.Platform;
import java.io.File;
import org.slf4j.LoggerFactory;

/**
 * Makes a process give way to the node's server, so that queries go first. One that resolves does
 * so only after its first epoch: starting and compiling behind a busy server takes minutes, and
 * without privileges there is no way back.
 */
public enum Niceness {
  /** Every stage waits for it, so it goes before the executor. */
  DISTRIBUTOR(7),

  /** Much more, and a busy server would stretch its pauses past a heartbeat's. */
  EXECUTOR(10);

  private static final int PRIO_PROCESS = 0;

  private final int value;

  Niceness(int value) {
    this.value = value;
  }

  /** Applies to this process's threads, and those that they start. Failure costs only speed. */
  public void assume() {
    // On Linux each thread has its own. Elsewhere 0 names the whole process.
    String[] threads = new File("/proc/self/task").list();
    try {
      var setPriority =
          NativeLibrary.getInstance(Platform.C_LIBRARY_NAME).getFunction("setpriority");
      for (String thread : threads == null ? new String[] {"0"} : threads) {
        setPriority.invokeInt(new Object[] {PRIO_PROCESS, Integer.parseInt(thread), value});
      }
    } catch (LinkageError e) {
      LoggerFactory.getLogger(Niceness.class).warn("Cannot give way to queries: {}", e.toString());
    }
  }
}
