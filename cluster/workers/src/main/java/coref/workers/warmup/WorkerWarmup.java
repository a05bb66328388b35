package coref.workers.warmup;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import coref.common.DurableFiles;
import coref.coordination.process.WorkerPriority;
import coref.rpc.RpcClient.PeerAddress;
import coref.rpc.RpcMethod;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.Manifest;
import coref.workers.protocol.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A new worker resolves made-up mentions and connects to its peers. Its heartbeats say so, and its
 * shards' other holders run them meanwhile. But it never refuses work: the first real task ends the
 * warm-up, so a cluster that has no warm worker waits for none. See journal/warm-workers.md.
 */
public final class WorkerWarmup {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerWarmup.class);

  /** A smaller corpus is a trial, or is about to be loaded, which warms all workers alike. */
  private static final long MIN_MENTIONS = 100_000;

  /**
   * A cluster of so many shards is no trial, and its nodes idle while the others start. See
   * journal/warm-workers.md.
   */
  private static final int LARGE_CLUSTER_SHARDS = 32;

  private static final List<Integer> BATCHES = List.of(20_000, 6_000, 6_000, 6_000, 6_000, 6_000);

  /** On a core so busy that it takes longer, the node's partners have covered for it enough. */
  private static final long TIMEOUT_NANOS = MINUTES.toNanos(3);

  /**
   * In a larger cluster a worker talks only to its row and its column, which it cannot know yet.
   */
  private static final int MAX_PEERS = 64;

  private final long began = System.nanoTime();
  private volatile boolean ended;
  private volatile boolean precedesLoad;

  /**
   * Runs in the background.
   *
   * @param folder one that does not exist yet. It is deleted afterwards
   */
  public void start(
      EpochPointer pointer, Path folder, Transport transport, Supplier<List<PeerAddress>> peers) {
    new Thread(() -> run(pointer, folder, transport, peers), "warm-up").start();
  }

  /** Says that a real task has come. */
  public void stop() {
    ended = true;
  }

  /** Whether others should run its shards. Before a first load, no worker is much warmer. */
  public boolean isCold() {
    return !precedesLoad && !isOver();
  }

  private boolean isOver() {
    return ended || System.nanoTime() - began > TIMEOUT_NANOS;
  }

  private void run(
      EpochPointer pointer, Path folder, Transport transport, Supplier<List<PeerAddress>> peers) {
    try {
      Manifest newest = pointer.latest();
      precedesLoad = newest.resolution().mentions() < MIN_MENTIONS;
      if ((!precedesLoad || newest.sharding().shards() >= LARGE_CLUSTER_SHARDS) && !isOver()) {
        LOG.info("Warming up. The epochs that follow are of made-up mentions");
        WorkerPriority.applyToTaskThread();
        try {
          MadeUpEpochs.resolve(folder, BATCHES, this::isOver);
        } finally {
          DurableFiles.deleteTree(folder);
        }
        connect(transport, peers.get());
        long seconds = NANOSECONDS.toSeconds(System.nanoTime() - began);
        LOG.info("The warm-up {} after {} s", isOver() ? "was cut short" : "has ended", seconds);
      }
    } catch (IOException | RuntimeException e) {
      LOG.info("The warm-up ends early, which costs only speed: {}", e.toString());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      stop();
    }
  }

  /** One at a time, since many handshakes at once would keep the event loop from its pings. */
  private void connect(Transport transport, List<PeerAddress> peers) {
    List<PeerAddress> shuffled = new ArrayList<>(peers);
    Collections.shuffle(shuffled);
    for (int i = 0; i < Math.min(MAX_PEERS, shuffled.size()) && !isOver(); i++) {
      transport
          .call(shuffled.get(i), RpcMethod.PING, new byte[0])
          .exceptionally(down -> null)
          .join();
    }
  }
}
