package coref.server.gateway.backend;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import coref.common.Periodic;
import coref.common.ThreadPools;
import coref.store.snapshot.EpochLeases;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Renews the lease of each epoch that is being exported through this gateway: when a request
 * begins, and then once in each interval. Requests that begin together share a renewal.
 */
public final class LeaseRenewer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LeaseRenewer.class);

  private final EpochLeases leases;
  private final Multiset<Long> openRequests = ConcurrentHashMultiset.create();

  /** The epochs that had a request open at some time since the last round. */
  private final Set<Long> recent = ConcurrentHashMap.newKeySet();

  /** By epoch, the renewal that has not begun yet. */
  private final Map<Long, CompletableFuture<Boolean>> queued = new ConcurrentHashMap<>();

  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(ThreadPools.background("leases"));

  public LeaseRenewer(EpochLeases leases) {
    this.leases = leases;
    Duration pause = EpochLeases.RENEWAL_INTERVAL;
    var unused = Periodic.schedule(thread, pause, pause, this::renewAll);
  }

  /**
   * Holds the epoch until {@link #release} is called as often.
   *
   * @return whether it is still retained, once the lease is stored
   */
  public CompletableFuture<Boolean> hold(long epoch) {
    openRequests.add(epoch);
    recent.add(epoch);
    return queued.computeIfAbsent(epoch, this::queue).copy();
  }

  private CompletableFuture<Boolean> queue(long epoch) {
    return CompletableFuture.supplyAsync(
        () -> {
          var unused = queued.remove(epoch);
          try {
            return leases.renew(epoch);
          } catch (IOException e) {
            throw new CompletionException(e);
          }
        },
        thread);
  }

  public void release(long epoch) {
    openRequests.remove(epoch);
  }

  private void renewAll() {
    for (long epoch : Set.copyOf(recent)) {
      recent.remove(epoch);
      if (openRequests.contains(epoch)) {
        recent.add(epoch);
      }
      renew(epoch);
    }
  }

  private void renew(long epoch) {
    try {
      leases.renew(epoch);
    } catch (IOException | RuntimeException e) {
      LOG.info("The lease of epoch {} was not renewed this time: {}", epoch, e.toString());
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
