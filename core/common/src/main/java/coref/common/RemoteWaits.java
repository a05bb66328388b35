package coref.common;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The threads that read from a store outside the cluster. Its client waits half a minute for an
 * answer before it asks again, so a watchdog has to give such a thread longer.
 */
public final class RemoteWaits implements AutoCloseable {
  private static final Set<Thread> THREADS = ConcurrentHashMap.newKeySet();

  private final Thread thread = Thread.currentThread();

  private RemoteWaits() {}

  /** For the calling thread, until the result is closed. */
  public static RemoteWaits expect() {
    THREADS.add(Thread.currentThread());
    return new RemoteWaits();
  }

  public static boolean areExpectedOf(Thread thread) {
    return THREADS.contains(thread);
  }

  @Override
  public void close() {
    THREADS.remove(thread);
  }
}
