package coref.store.lsm;

import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.MINUTES;

import coref.common.ThreadPools;
import coref.store.segment.Layer.FileRange;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.ObjIntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings parts of files into the page cache while tasks compute, so that later tasks do not wait
 * for the disk. No result depends on it. See journal/resident-tables.md. Thread-safe.
 */
public final class Prefetcher {
  private static final Logger LOG = LoggerFactory.getLogger(Prefetcher.class);

  /** The kernel sends a file there without copying it, so cached pages cost next to nothing. */
  private static final Path SINK = Path.of("/dev/null");

  /**
   * The requests of all shards for one part of an epoch.
   *
   * @param reused whether several stages read its ranges. Linux evicts first the pages that were
   *     read only once, so these are read twice
   */
  public record Wave(long epoch, boolean reused) {}

  private record Request(FileRange range, int readings) {}

  private final Executor thread;
  private volatile Executor yieldingThread;
  private final ObjIntConsumer<FileRange> reader;
  private final long maxBytes;
  private final NavigableMap<Integer, Deque<FileRange>> byRank = new TreeMap<>();
  private Wave wave;
  private long bytesLeft;

  /** A node is sized so that its page cache is at least as large as its worker's heap. */
  Prefetcher() {
    this(
        new ThreadPoolExecutor(
            0, 1, 1, MINUTES, new LinkedBlockingQueue<>(), ThreadPools.background("prefetch")),
        Prefetcher::load,
        Runtime.getRuntime().maxMemory());
  }

  /**
   * @param maxBytes for one wave. More would push out of the cache what is needed first
   */
  Prefetcher(Executor thread, ObjIntConsumer<FileRange> reader, long maxBytes) {
    this.thread = thread;
    this.yieldingThread = thread;
    this.reader = reader;
    this.maxBytes = maxBytes;
  }

  /** Gives it a thread that leaves the core to tasks, for {@link #requestAhead}. */
  public void setYieldingThread(Executor yielding) {
    yieldingThread = yielding;
  }

  /** Lower ranks are read first, whichever shard has asked. Another wave ends the last one's. */
  public void request(Wave of, int rank, Collection<FileRange> ranges) {
    add(of, rank, ranges);
    hurry();
  }

  /** The same, but until {@link #hurry} they are read mostly while the node waits for others. */
  public void requestAhead(Wave of, int rank, Collection<FileRange> ranges) {
    add(of, rank, ranges);
    yieldingThread.execute(this::readAll);
  }

  /** Has all that is left read beside the tasks. */
  public void hurry() {
    thread.execute(this::readAll);
  }

  private synchronized void add(Wave of, int rank, Collection<FileRange> ranges) {
    if (!of.equals(wave)) {
      wave = of;
      bytesLeft = maxBytes;
      byRank.clear();
    }
    byRank.computeIfAbsent(rank, absent -> new ArrayDeque<>()).addAll(ranges);
  }

  private void readAll() {
    for (Request next = next(); next != null; next = next()) {
      reader.accept(next.range, next.readings);
    }
  }

  private synchronized Request next() {
    byRank.values().removeIf(Deque::isEmpty);
    Map.Entry<Integer, Deque<FileRange>> first = byRank.firstEntry();
    if (first == null || first.getValue().element().bytes() > bytesLeft) {
      byRank.clear();
      return null;
    }
    bytesLeft -= first.getValue().element().bytes();
    return new Request(first.getValue().remove(), wave.reused ? 2 : 1);
  }

  private static void load(FileRange range, int readings) {
    try (FileChannel file = FileChannel.open(range.file());
        FileChannel sink = FileChannel.open(SINK, WRITE)) {
      for (int reading = 0; reading < readings; reading++) {
        for (long at = range.from(), sent = 1; at < range.end() && sent > 0; at += sent) {
          sent = file.transferTo(at, range.end() - at, sink);
        }
      }
    } catch (IOException e) {
      // The task that needs these bytes meets the same failure, and gets another copy.
      LOG.debug("{} is not prefetched: {}", range, e.toString());
    }
  }
}
