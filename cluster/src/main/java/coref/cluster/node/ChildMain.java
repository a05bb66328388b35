package coref.cluster.node;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;

/** Runs a {@link Child}'s main class, until the supervisor is gone. */
final class ChildMain {
  private ChildMain() {}

  /** The arguments are the main class and the node's folder. */
  public static void main(String[] args) throws ReflectiveOperationException {
    Thread watchdog = new Thread(ChildMain::haltWithSupervisor, "watchdog");
    watchdog.setDaemon(true);
    watchdog.start();
    Method main = Class.forName(args[0]).getMethod("main", String[].class);
    main.setAccessible(true);
    try {
      main.invoke(null, (Object) new String[] {args[1]});
    } catch (InvocationTargetException e) {
      // Threads that it started would otherwise keep a broken child alive.
      e.getCause().printStackTrace();
      Runtime.getRuntime().halt(1);
    }
  }

  /** Only the supervisor holds the other end of standard input, so it closes however that dies. */
  private static void haltWithSupervisor() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      // As good as closed.
    }
    Runtime.getRuntime().halt(1);
  }
}
