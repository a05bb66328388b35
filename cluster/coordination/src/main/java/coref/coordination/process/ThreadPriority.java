package coref.coordination.process;

import static java.util.Objects.requireNonNullElse;

import com.sun.jna.NativeLibrary;
import com.sun.jna.Platform;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * Lowers the priority of the threads that compute, so that the node's queries go first. Those that
 * only pass messages keep their priority: they need little of the core, and a stage waits for a
 * dozen of them in a row.
 *
 * <p>Niceness decides only a thread's share. A thread that wakes still waits for the running one to
 * use up its time slice, unless its own is shorter (Linux 6.12 and later). So those that compute
 * also ask for long slices.
 *
 * <p>A resident worker follows {@link WorkerPriority}. Any other process does so only after its
 * first epoch: starting and compiling behind a busy server takes minutes, and without privileges a
 * priority cannot be raised again.
 */
public enum ThreadPriority {
  /**
   * Three times an ordinary thread's share. Without the privilege to ask for it, nothing changes.
   */
  SERVER(-5),

  NONE(0),

  /** Every stage waits for it, so it goes before the executor. */
  DISTRIBUTOR(3),

  /** It takes as much of the core as the rest of a young distributor, and speeds up little. */
  DISTRIBUTOR_COMPILER(10),

  /**
   * A third of a server thread's share. At 10, an overload of queries all but stopped the epochs.
   */
  EXECUTOR(5),

  /** A quarter of the core beside a task, and all of it while the node waits at a barrier. */
  WARM_WORKER_COMPILER(10),

  /**
   * A tenth of the core beside a thread that passes mail on. With less, a collection would wait for
   * long until this thread has stopped.
   */
  PRECOMPUTING(10),

  /**
   * A tenth of the core beside a task. It is nearly always in the kernel, and stops no collection.
   */
  PREFETCHING_AHEAD(15),

  /** A twelfth of the core beside a task. */
  BACKGROUND_COMPILER(16),

  /**
   * A quarter of the core beside a task. Not the quick compiler, which would starve behind the very
   * code that it has yet to compile.
   */
  SERVER_COMPILER(10);

  private static final int PRIO_PROCESS = 0;
  private static final Duration LONG_SLICE = Duration.ofMillis(10);
  private static final Duration SHORT_SLICE = Duration.ofNanos(100_000);

  /** The number of {@code sched_setattr}, which few C libraries offer by name. */
  private static final Map<String, Long> SCHED_SETATTR = Map.of("x86-64", 314L, "aarch64", 274L);

  private static final int THIS_THREAD = 0;
  private static final String COMPILER = "C2 Compiler.*";
  private static final String COLLECTOR = "VM Thread";

  /** Where Linux lists them. Only there has each thread a priority of its own. */
  private static final File THREADS = new File("/proc/self/task");

  private static final ThreadLocal<Boolean> APPLIED = ThreadLocal.withInitial(() -> false);

  private final int value;

  ThreadPriority(int value) {
    this.value = value;
  }

  /**
   * Applies to this thread, those that it starts, and the JVM's optimizing compiler and garbage
   * collector. Failure costs only speed.
   */
  public void apply() {
    if (!APPLIED.get()) {
      APPLIED.set(true);
      applyTo(THIS_THREAD, /* computes= */ this != DISTRIBUTOR);
      applyToThreads(COMPILER + "|" + COLLECTOR, /* computes= */ true);
    }
  }

  /**
   * Applies to the JVM's optimizing compiler alone. It gets a short slice, since an idle compiler
   * is woken whenever any method is queued for either compiler. The thread that queues the next one
   * waits until it has run. See journal/what-a-query-waits-for.md.
   */
  public void applyToCompiler() {
    threads(COMPILER).forEach(thread -> applyTo(thread, SHORT_SLICE));
  }

  /** Applies to the threads of the JVM that all others wait for. */
  public void applyToQuickCompilerAndCollector() {
    applyToThreads("C1 Compiler.*|" + COLLECTOR, /* computes= */ false);
  }

  public void applyToThreads(Pattern names) {
    applyToThreads(names.pattern(), /* computes= */ false);
  }

  /** Applies to this thread and those that it starts, with the slice of one that computes. */
  void applyToThisComputingThread() {
    applyTo(THIS_THREAD, /* computes= */ true);
  }

  /** Applies to all of the JVM's threads, and to those that they start. */
  void applyToAllThreads(Duration slice) {
    threads(".*").forEach(thread -> applyTo(thread, slice));
  }

  private void applyToThreads(String names, boolean computes) {
    threads(names).forEach(thread -> applyTo(thread, computes));
  }

  private static IntStream threads(String names) {
    return Stream.of(requireNonNullElse(THREADS.listFiles(), new File[0]))
        .filter(thread -> nameOf(thread.toPath()).matches(names))
        .mapToInt(thread -> Integer.parseInt(thread.getName()));
  }

  private static String nameOf(Path thread) {
    try {
      return Files.readString(thread.resolve("comm")).strip();
    } catch (IOException endedMeanwhile) {
      return "";
    }
  }

  private void applyTo(int thread, boolean computes) {
    applyTo(thread, computes ? LONG_SLICE : Duration.ZERO);
  }

  /** A slice of zero leaves the thread's own as it is. */
  private void applyTo(int thread, Duration slice) {
    try {
      call("setpriority", PRIO_PROCESS, thread, value);
      if (!slice.isZero() && Platform.isLinux() && SCHED_SETATTR.containsKey(Platform.ARCH)) {
        call("syscall", SCHED_SETATTR.get(Platform.ARCH), thread, withSlice(slice), 0);
      }
    } catch (LinkageError e) {
      LoggerFactory.getLogger(ThreadPriority.class)
          .warn("Cannot give way to queries: {}", e.toString());
    }
  }

  /** A {@code struct sched_attr} with the ordinary policy. */
  private byte[] withSlice(Duration slice) {
    ByteBuffer attr = ByteBuffer.allocate(48).order(ByteOrder.nativeOrder());
    return attr.putInt(0, attr.capacity()).putInt(16, value).putLong(24, slice.toNanos()).array();
  }

  private static void call(String function, Object... arguments) {
    NativeLibrary.getInstance(Platform.C_LIBRARY_NAME).getFunction(function).invokeInt(arguments);
  }
}
