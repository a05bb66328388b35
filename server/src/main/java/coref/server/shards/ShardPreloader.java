package coref.server.shards;

import static java.util.concurrent.TimeUnit.SECONDS;

import coref.store.snapshot.Manifest;
import java.util.Collection;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import org.apache.curator.utils.ThreadUtils;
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
  private final Supplier<Collection<Integer>> shards;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          ThreadUtils.newGenericThreadFactory("shard-preloader"));
  private volatile boolean caughtUp;

  /** The supplier of shards gives null for as long as they are not known. */
  public ShardPreloader(
      ShardServer server,
      Supplier<Optional<Manifest>> newest,
      Supplier<Collection<Integer>> shards) {
    this.server = server;
    this.newest = newest;
    this.shards = shards;
    var unused = timer.scheduleWithFixedDelay(this::preload, 0, 1, SECONDS);
  }

  private void preload() {
    Collection<Integer> kept = shards.get();
    Optional<Manifest> snapshot = newest.get();
    if (kept != null && snapshot.isPresent()) {
      CompletableFuture<Void> loading = server.load(snapshot.get(), kept);
      var unused = loading.whenComplete((loaded, failure) -> ended(failure));
    }
  }

  private void ended(Throwable failure) {
    if (failure == null) {
      caughtUp = true;
    } else {
      LOG.warn("Could not load this node's shards, and will try again: {}", failure.toString());
    }
  }

  /** Whether the shards have been loaded once. */
  public boolean hasCaughtUp() {
    return caughtUp;
  }

  @Override
  public void close() {
    timer.shutdown();
  }
}
