package coref.coordination.process;

import coref.common.DeadlockCheck;
import coref.rpc.ProcessRole;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;

/** Runs a {@link ChildSpec}'s main class, until the supervisor is gone or hangs. */
public final class ChildMain {
  private ChildMain() {}

  /** The arguments are the main class and the node's folder. */
  public static void main(String[] args) {
    ProcessRole.CHILD.assume();
    Thread watchdog = new Thread(ChildMain::haltWithSupervisor, "watchdog");
    watchdog.setDaemon(true);
    watchdog.start();
    DeadlockCheck.start(Watchdog::halt);
    try {
      Method main = Class.forName(args[0]).getMethod("main", String[].class);
      main.setAccessible(true);
      main.invoke(null, (Object) new String[] {args[1]});
    } catch (ReflectiveOperationException e) {
      // Threads that it started would otherwise keep a broken child alive.
      (e instanceof InvocationTargetException ? e.getCause() : e).printStackTrace();
      Runtime.getRuntime().halt(1);
    }
  }

  /**
   * Only the supervisor holds the other end of standard input, so it closes however that dies. Once
   * it has sent a {@linkplain ChildProcess#sendHeartbeat heartbeat}, they have to keep coming.
   */
  private static void haltWithSupervisor() {
    try {
      if (System.in.read() >= 0) {
        Watchdog watchdog =
            Watchdog.start(
                "heartbeat-watchdog",
                () -> Watchdog.halt("The supervisor or this node's disk hangs; exiting"));
        while (System.in.read() >= 0) {
          watchdog.reset();
        }
      }
    } catch (IOException e) {
      // As good as closed.
    }
    Runtime.getRuntime().halt(1);
  }
}
