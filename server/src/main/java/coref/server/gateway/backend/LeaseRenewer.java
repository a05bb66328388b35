package coref.server.gateway.backend;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import coref.store.ThreadPools;
import coref.store.snapshot.EpochLeases;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Renews the lease of each epoch that is being exported through this gateway: at once for the first
 * request, and then once in each interval, however many requests there are.
 */
public final class LeaseRenewer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LeaseRenewer.class);

  private final EpochLeases leases;
  private final Multiset<Long> openRequests = ConcurrentHashMultiset.create();

  /** The epochs that had a request open at some time since the last round. */
  private final Set<Long> recent = ConcurrentHashMap.newKeySet();

  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(ThreadPools.background("leases"));

  public LeaseRenewer(EpochLeases leases) {
    this.leases = leases;
    long millis = EpochLeases.RENEWAL_INTERVAL.toMillis();
    var unused = thread.scheduleWithFixedDelay(this::renewAll, millis, millis, MILLISECONDS);
  }

  /** Holds the epoch until {@link #release} is called as often. It never blocks. */
  public void hold(long epoch) {
    openRequests.add(epoch);
    if (recent.add(epoch)) {
      thread.execute(() -> renew(epoch));
    }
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
