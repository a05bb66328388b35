package coref.server.shards;

import coref.common.Periodic;
import coref.common.ThreadPools;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's shards of the newest snapshot loaded, asked for or not. So a node that comes back
 * with an old, empty or damaged disk catches up by itself, and an idle one keeps its files.
 */
public final class ShardPreloader implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ShardPreloader.class);

  private final ShardServer server;
  private final Supplier<Optional<Manifest>> newest;
  private final IntFunction<Collection<Integer>> shards;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(ThreadPools.background("shard-preloader"));
  private volatile boolean caughtUp;
  private volatile boolean hasFailed;

  /** The last argument says which of so many shards to keep, or null while that is not known. */
  public ShardPreloader(
      ShardServer server,
      Supplier<Optional<Manifest>> newest,
      IntFunction<Collection<Integer>> shards) {
    this.server = server;
    this.newest = newest;
    this.shards = shards;
    var unused = Periodic.schedule(timer, Duration.ZERO, Duration.ofSeconds(1), this::preload);
  }

  private void preload() {
    Optional<Manifest> snapshot = newest.get();
    Collection<Integer> kept =
        snapshot.map(it -> shards.apply(it.sharding().shards())).orElse(null);
    if (kept != null) {
      CompletableFuture<Void> loading = server.load(snapshot.get(), kept);
      var unused = loading.whenComplete((loaded, failure) -> ended(failure));
      if (hasFailed && !caughtUp) {
        catchUpWithoutLostFiles(snapshot.get(), kept);
      }
    }
  }

  /** No other node can serve such a shard either, and the rest has to stay within reach. */
  private void catchUpWithoutLostFiles(Manifest snapshot, Collection<Integer> kept) {
    try {
      var unused =
          server
              .load(snapshot, server.withoutLostFiles(snapshot, kept))
              .thenRun(() -> caughtUp = true);
    } catch (IOException | RuntimeException e) {
      LOG.debug("Could not read the list of lost files: {}", e.toString());
    }
  }

  private void ended(Throwable failure) {
    if (failure == null) {
      caughtUp = true;
    } else {
      hasFailed = true;
      LOG.warn("Could not load this node's shards, and will try again: {}", failure.toString());
    }
  }

  /** Whether the shards have been loaded once, but for those with a lost file. */
  public boolean hasCaughtUp() {
    return caughtUp;
  }

  @Override
  public void close() {
    timer.shutdown();
  }
}
