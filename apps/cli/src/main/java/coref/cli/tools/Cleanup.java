package coref.cli.tools;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;

/** Undoes what a command has set up, last first, when it ends or the user interrupts it. */
final class Cleanup implements AutoCloseable {
  interface Action {
    void run() throws IOException, InterruptedException;
  }

  private final Deque<Action> steps = new ArrayDeque<>();

  Cleanup() {
    Runtime.getRuntime().addShutdownHook(new Thread(this::close, "cleanup"));
  }

  synchronized void add(Action step) {
    steps.push(step);
  }

  /** A step that fails does not hold up the others, nor hide how the command went. */
  @Override
  public synchronized void close() {
    while (!steps.isEmpty()) {
      try {
        steps.pop().run();
      } catch (IOException e) {
        System.err.println("Could not clean up: " + e);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
