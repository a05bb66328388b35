package coref.cluster.spark;

import coref.store.ThreadPools;
import java.util.HashSet;
import java.util.Set;

/** Whether an executor's tasks are getting anywhere. One that computes may take any time. */
final class TaskActivity {
  private final Set<Thread> running = new HashSet<>();
  private boolean changed;
  private long cpuNanos;

  /** Called on the task's thread. */
  synchronized void onTaskStart() {
    changed |= running.add(Thread.currentThread());
  }

  /** Called on the task's thread. */
  synchronized void onTaskEnd() {
    changed |= running.remove(Thread.currentThread());
  }

  /** Whether a task has begun, computed or ended since the last call. */
  synchronized boolean hasWorked() {
    long before = cpuNanos;
    cpuNanos = running.stream().mapToLong(ThreadPools::cpuNanosWith).sum();
    boolean worked = changed || cpuNanos != before;
    changed = false;
    return worked;
  }

  /** Whether it has no task, and has had none since {@link #hasWorked} was last called. */
  synchronized boolean isIdle() {
    return running.isEmpty() && !changed;
  }
}
