package coref.dataflow;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * A cache that a node fills while it waits at a barrier, with what later stages of the attempt will
 * compute from single rows. An early stage {@linkplain #offer offers} the rows. The later stage
 * {@linkplain #take takes} each result, or computes it on a miss.
 *
 * <p>What it holds depends on timing, so a stage has to write, send, count and charge the same on a
 * hit as on a miss. Thread-safe. See journal/the-idle-core.md.
 */
public final class Precomputations implements AutoCloseable {
  /** That of a runtime which never waits. It holds nothing. */
  private static final Precomputations NONE = closed();

  private static final ThreadLocal<Precomputations> CURRENT = ThreadLocal.withInitial(() -> NONE);

  /** A longer row could keep the core long after the next order has come. */
  private static final int MAX_INPUT_BYTES = 8 << 10;

  /** An array's header, and its place in a map. */
  private static final int ENTRY_BYTES = 56;

  /** Names a pure function of a row. An attempt has at most one of each class. */
  public interface Computation extends Serializable {
    /** Called in a task. */
    RowFunction open();
  }

  /** It is called on any thread, and may throw. */
  public interface RowFunction {
    byte[] apply(long key, byte[] row);
  }

  /** One computation's inputs, oldest first, and its results, which end with their input's hash. */
  private static final class Work {
    final Computation computation;
    final RowFunction function;
    final Long2ObjectLinkedOpenHashMap<byte[]> inputs = new Long2ObjectLinkedOpenHashMap<>();
    final Long2ObjectMap<byte[]> results = new Long2ObjectOpenHashMap<>();
    long hits;
    long misses;

    Work(Computation computation) {
      this.computation = computation;
      this.function = computation.open();
    }
  }

  private record Item(Work work, long key, byte[] input) {}

  /** It is almost universal, so no sender can choose two bodies that collide. */
  private static final Hasher64 HASHER = Hashing.polymurHash2_0(0, new SecureRandom().nextLong());

  private final AtomicLong freeBytes;
  private final long minFreeBytes;
  private final Map<Class<?>, Work> scheduled = new LinkedHashMap<>();
  private long heldBytes;
  private volatile boolean closed;
  private volatile boolean active;

  /**
   * @param freeBytes a budget of heap that it shares with others
   * @param minFreeBytes how much of that it leaves to them
   */
  public Precomputations(AtomicLong freeBytes, long minFreeBytes) {
    this.freeBytes = freeBytes;
    this.minFreeBytes = minFreeBytes;
  }

  private static Precomputations closed() {
    Precomputations none = new Precomputations(new AtomicLong(), 0);
    none.close();
    return none;
  }

  /** The cache of the task that this thread is running. */
  public static Precomputations current() {
    return CURRENT.get();
  }

  /** Runs a task with this as its {@link #current} cache. */
  public <T> T host(Supplier<T> task) {
    Precomputations outer = CURRENT.get();
    CURRENT.set(this);
    try {
      return task.get();
    } finally {
      CURRENT.set(outer);
    }
  }

  /** Applies it to the rows that are offered from now on, after those scheduled earlier. */
  public void schedule(Computation computation) {
    if (!closed) {
      Work work = new Work(computation);
      synchronized (this) {
        if (!closed) {
          scheduled.putIfAbsent(computation.getClass(), work);
          active = true;
        }
      }
    }
  }

  public synchronized <C extends Computation> Optional<C> scheduled(Class<C> kind) {
    return Optional.ofNullable(scheduled.get(kind)).map(work -> kind.cast(work.computation));
  }

  /** The first row of a key counts. The array must not be changed afterwards. */
  public void offer(long key, byte[] row) {
    if (!active || row.length > MAX_INPUT_BYTES) {
      return;
    }
    synchronized (this) {
      for (Work work : scheduled.values()) {
        if (!work.inputs.containsKey(key) && !work.results.containsKey(key) && reserve(row)) {
          work.inputs.put(key, row);
        }
      }
    }
  }

  /** False if nothing is scheduled, so that a task need not look up rows for it. */
  public boolean isActive() {
    return active;
  }

  public synchronized boolean hasWork() {
    return scheduled.values().stream().anyMatch(work -> !work.inputs.isEmpty());
  }

  /** Computes one result. Returns false if there was none left to compute. */
  public boolean computeNext() {
    Item item = next();
    if (item == null) {
      return false;
    }
    byte[] result;
    try {
      result = item.work.function.apply(item.key, item.input);
    } catch (RuntimeException | StackOverflowError e) {
      return true; // The stage meets the same failure, and reports it.
    }
    byte[] entry =
        ByteBuffer.allocate(result.length + Long.BYTES)
            .put(result)
            .putLong(HASHER.hashBytesToLong(item.input))
            .array();
    synchronized (this) {
      if (!closed && reserve(entry)) {
        release(item.work.results.put(item.key, entry));
      }
    }
    return true;
  }

  private synchronized Item next() {
    for (Work work : scheduled.values()) {
      if (!work.inputs.isEmpty()) {
        return new Item(work, work.inputs.firstLongKey(), release(work.inputs.removeFirst()));
      }
    }
    return null;
  }

  /**
   * Removes a key's entry. Returns an array that begins with the result for this very row, or null.
   */
  public byte[] take(Class<? extends Computation> kind, long key, byte[] row) {
    if (!active) {
      return null;
    }
    long hash = HASHER.hashBytesToLong(row);
    synchronized (this) {
      Work work = scheduled.get(kind);
      if (work == null) {
        return null;
      }
      release(work.inputs.remove(key));
      byte[] entry = release(work.results.remove(key));
      if (entry == null || ByteBuffer.wrap(entry).getLong(entry.length - Long.BYTES) != hash) {
        work.misses++;
        return null;
      }
      work.hits++;
      return entry;
    }
  }

  private boolean reserve(byte[] entry) {
    long bytes = ENTRY_BYTES + entry.length;
    if (freeBytes.get() - bytes < minFreeBytes) {
      return false;
    }
    freeBytes.addAndGet(-bytes);
    heldBytes += bytes;
    return true;
  }

  private byte[] release(byte[] entry) {
    if (entry != null) {
      freeBytes.addAndGet(ENTRY_BYTES + entry.length);
      heldBytes -= ENTRY_BYTES + entry.length;
    }
    return entry;
  }

  /** How many results of this kind the stages have found. */
  public synchronized long hits(Class<? extends Computation> kind) {
    return scheduled.containsKey(kind) ? scheduled.get(kind).hits : 0;
  }

  /** The hits of each computation, for a log. Empty if none was scheduled. */
  public synchronized String describeHits() {
    return scheduled.values().stream()
        .map(
            work ->
                "%s %d of %d"
                    .formatted(
                        work.computation.getClass().getSimpleName(),
                        work.hits,
                        work.hits + work.misses))
        .collect(Collectors.joining(", "));
  }

  /** Drops all that it holds, and takes nothing more. */
  @Override
  public synchronized void close() {
    closed = true;
    active = false;
    scheduled.clear();
    freeBytes.addAndGet(heldBytes);
    heldBytes = 0;
  }
}
