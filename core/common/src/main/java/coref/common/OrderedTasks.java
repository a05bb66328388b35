package coref.common;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;

/**
 * Runs many short tasks on all cores, and gives their results in the order in which they were
 * added. One thread adds and takes, and it computes too while it would wait. A few tasks start no
 * other thread.
 *
 * <p>A task may run before an earlier one has been taken, or be dropped. So it should have no
 * effect, and should return a failure that its taker is to see in order.
 */
public final class OrderedTasks<T> {
  /** So few go to a core at a time that their results seldom outlive a collection. */
  private static final int CHUNK_BYTES = 64 << 10;

  /** What a task holds apart from its input. */
  private static final int TASK_BYTES = 64;

  private static final long MAX_BYTES =
      2L * CHUNK_BYTES * Math.min(Runtime.getRuntime().availableProcessors(), 8);

  private record Chunk<T>(FutureTask<List<T>> results, long bytes) {}

  private final Deque<Chunk<T>> chunks = new ArrayDeque<>();
  private List<Supplier<T>> filling = new ArrayList<>();
  private long fillingBytes;
  private long heldBytes;
  private Iterator<T> finished = Collections.emptyIterator();

  /**
   * @param bytes about how large its input is
   */
  public void add(long bytes, Supplier<T> task) {
    filling.add(task);
    fillingBytes += TASK_BYTES + bytes;
    if (fillingBytes >= CHUNK_BYTES) {
      ForkJoinPool.commonPool().execute(endChunk());
    }
  }

  private FutureTask<List<T>> endChunk() {
    List<Supplier<T>> tasks = filling;
    FutureTask<List<T>> results =
        new FutureTask<>(() -> tasks.stream().map(Supplier::get).toList());
    chunks.add(new Chunk<>(results, fillingBytes));
    heldBytes += fillingBytes;
    filling = new ArrayList<>();
    fillingBytes = 0;
    return results;
  }

  /** Whether a result has to be taken before a further task is added. That bounds the memory. */
  public boolean isFull() {
    return finished.hasNext() || heldBytes >= MAX_BYTES;
  }

  public boolean isEmpty() {
    return !finished.hasNext() && chunks.isEmpty() && filling.isEmpty();
  }

  /** The oldest task's result. There has to be one. */
  public T take() {
    if (!finished.hasNext()) {
      if (chunks.isEmpty()) {
        var unusedRunBelow = endChunk();
      }
      Chunk<T> oldest = chunks.remove();
      heldBytes -= oldest.bytes;
      finished = await(oldest.results).iterator();
    }
    return finished.next();
  }

  /** Running a chunk does nothing if another thread has begun it. */
  private List<T> await(FutureTask<List<T>> oldest) {
    oldest.run();
    for (var later = chunks.descendingIterator(); !oldest.isDone() && later.hasNext(); ) {
      later.next().results.run();
    }
    try {
      return oldest.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw ThreadPools.failureOf(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted");
    }
  }
}
