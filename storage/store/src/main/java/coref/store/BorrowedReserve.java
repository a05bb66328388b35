package coref.store;

import coref.store.snapshot.Manifest;
import coref.store.snapshot.TableFamily;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * The part of the {@link RebuildReserve} that holds files which merges have just replaced. Those
 * are deleted sooner than a rebuild could begin, so a gateway need not refuse the next day for
 * them. Thread-safe.
 */
public final class BorrowedReserve {
  /** Merges may always borrow this share of the whole reserve. */
  public static final double MAX_SHARE = 0.25;

  /** How long the collector leaves what an epoch has replaced. */
  private static final Duration MIN_STAY = Duration.ofSeconds(30);

  /** In one copy, on all disks together. */
  private record Replaced(long seenAt, long bytes) {}

  private final LongSupplier clock;
  private final Deque<Replaced> replaced = new ArrayDeque<>();
  private long epoch = -1;
  private long storedBytes;

  /** The clock is monotonic, in nanoseconds. */
  public BorrowedReserve(LongSupplier clock) {
    this.clock = clock;
  }

  /**
   * Takes note of the newest snapshot. What an epoch that it misses has replaced is not counted.
   */
  public synchronized void note(Manifest newest) {
    if (newest.epoch() > epoch) {
      long bytes = Stream.of(TableFamily.values()).mapToLong(newest.stacks()::bytes).sum();
      long freed = storedBytes + newest.report().bytesWritten() - bytes;
      if (epoch >= 0 && freed > 0) {
        replaced.add(new Replaced(clock.getAsLong(), freed));
      }
      epoch = newest.epoch();
      storedBytes = bytes;
    }
    replaced.removeIf(it -> clock.getAsLong() - it.seenAt >= MIN_STAY.toNanos());
  }

  /** What ingest has to leave free on each of so many disks now. */
  public synchronized long freeOnEachDisk(Manifest newest, Redundancy copies, int disks) {
    note(newest);
    long bytes = replaced.stream().mapToLong(Replaced::bytes).sum();
    long borrowed = copies.copiesOf(TableFamily.DIRECTORY) * bytes / Math.max(1, disks);
    long whole = RebuildReserve.onEachDisk(newest, copies.copiesOf(TableFamily.RECORD), disks);
    long free = RebuildReserve.freeOnEachDisk(newest, copies, disks);
    return Math.max(0, free - Math.min(borrowed, (long) (MAX_SHARE * whole)));
  }
}
