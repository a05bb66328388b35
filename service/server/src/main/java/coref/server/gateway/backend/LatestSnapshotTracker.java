package coref.server.gateway.backend;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Throwables;
import coref.common.ThreadPools;
import coref.server.gateway.http.ProblemException;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.FormatVersions;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the promise that epochs go forward only. A request gets the result of a read of the pointer
 * that began after the request did, never of one that was already under way. Requests that arrive
 * together share a read.
 */
final class LatestSnapshotTracker implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LatestSnapshotTracker.class);
  private static final long TIMEOUT_MILLIS = 2000;

  /** While an epoch is both awaited and expected, the pointer is read this many times as often. */
  private static final int EAGER_FACTOR = 10;

  /** It is expected for so many of the usual pauses. */
  private static final int EXPECTED_PAUSES = 6;

  private final EpochPointer pointer;

  /** Without requests the pointer is still read this often, to notice epochs and splits. */
  private final long idleMillis;

  private final LongConsumer waitedNanos;
  private final Thread reader = new Thread(this::readLoop, "newest-snapshot");

  /** Goes on with the requests whose read has ended. */
  private final ExecutorService finisher =
      Executors.newSingleThreadExecutor(ThreadPools.background("newest-snapshot"));

  private final AtomicReference<Manifest> lastSeen = new AtomicReference<>();
  private final Set<CompletableFuture<?>> inFlight = ConcurrentHashMap.newKeySet();

  /** Each with the epoch after which it wants one. */
  private final Map<CompletableFuture<Void>, Long> waiters = new ConcurrentHashMap<>();

  private volatile long expectedUntil = System.nanoTime();
  private CompletableFuture<Manifest> nextRead;
  private volatile boolean lastReadFailed;
  private volatile long readAt;

  /** Does not wait for the pointer, so a node that starts while cut off can say so. */
  LatestSnapshotTracker(EpochPointer pointer, LongConsumer waitedNanos) {
    this.waitedNanos = waitedNanos;
    this.pointer = pointer;
    this.idleMillis = pointer.pollInterval().toMillis();
    reader.setDaemon(true);
    reader.start();
  }

  /** A snapshot at least as new as any published before this call. Fails soon if in doubt. */
  CompletableFuture<Manifest> get() {
    return pointer
        .latestIfKnown()
        .map(known -> completedFuture(recordSnapshot(known)))
        .orElseGet(this::joinNextRead);
  }

  /** The same for a request during which the users were read. That read may serve for both. */
  CompletableFuture<Manifest> getAfterUsers() {
    return pointer
        .latestAsOfUsers()
        .map(
            known -> {
              // That read has done the work of a poll.
              readAt = System.nanoTime();
              lastReadFailed = false;
              return completedFuture(recordSnapshot(known));
            })
        .orElseGet(this::get);
  }

  /**
   * Completes once a later epoch than this has been seen, or the time is up. It only spares its
   * caller from polling, so no answer may rest on it.
   */
  @SuppressWarnings("CollectionUndefinedEquality") // Identity is what is meant.
  CompletableFuture<Void> laterThan(long epoch, Duration timeout) {
    CompletableFuture<Void> waiter =
        new CompletableFuture<Void>().completeOnTimeout(null, timeout.toMillis(), MILLISECONDS);
    waiters.put(waiter, epoch);
    var unused = waiter.whenComplete((seen, failure) -> waiters.remove(waiter));
    if (lastSeen().filter(seen -> seen.epoch() > epoch).isPresent()) {
      waiter.complete(null);
    }
    wakeReader();
    return waiter;
  }

  /** Says that an epoch is about to be published. */
  void expectEpoch() {
    expectedUntil = System.nanoTime() + MILLISECONDS.toNanos(EXPECTED_PAUSES * idleMillis);
    wakeReader();
  }

  private synchronized void wakeReader() {
    notifyAll();
  }

  private synchronized CompletableFuture<Manifest> joinNextRead() {
    if (nextRead == null || nextRead.isDone()) {
      nextRead = new CompletableFuture<Manifest>().orTimeout(TIMEOUT_MILLIS, MILLISECONDS);
      notifyAll();
    }
    long began = System.nanoTime();
    return nextRead
        .whenComplete((read, failure) -> waitedNanos.accept(System.nanoTime() - began))
        .exceptionallyCompose(failure -> failedFuture(explain(failure)));
  }

  private static ProblemException explain(Throwable failure) {
    return Throwables.getRootCause(failure) instanceof FormatVersions.FormatTooNewException newer
        ? ProblemException.unavailable("This node cannot answer: " + newer.getMessage() + ".")
        : unavailable();
  }

  private static ProblemException unavailable() {
    return ProblemException.unavailable(
        "This node cannot be sure which epoch is the newest; try again, or ask another node.");
  }

  /**
   * The work's outcome, unless a read of the pointer fails first. A node that has just been cut off
   * learns of it that way well before its calls to shards and bookies time out.
   */
  @SuppressWarnings("CollectionUndefinedEquality") // Identity is what is meant.
  <T> CompletableFuture<T> failIfPartitioned(CompletableFuture<T> work) {
    CompletableFuture<T> outcome = work.copy();
    inFlight.add(outcome);
    var unused = outcome.whenComplete((result, failure) -> inFlight.remove(outcome));
    return outcome;
  }

  /** The newest snapshot known here, if any. It may be stale: no answer may rest on it. */
  Optional<Manifest> lastSeen() {
    return Optional.ofNullable(lastSeen.get());
  }

  /** The same, unless this node is out of touch. */
  Optional<Manifest> likelyNewest() {
    return lastReadFailed ? Optional.empty() : lastSeen();
  }

  private Manifest recordSnapshot(Manifest snapshot) {
    Manifest before =
        lastSeen.getAndAccumulate(
            snapshot, (old, seen) -> old == null || seen.epoch() > old.epoch() ? seen : old);
    if (before == null || snapshot.epoch() > before.epoch()) {
      waiters.forEach(
          (waiter, after) -> {
            if (snapshot.epoch() > after) {
              expectedUntil = System.nanoTime();
              waiter.complete(null);
            }
          });
    }
    return snapshot;
  }

  private void readLoop() {
    try {
      read(new CompletableFuture<>());
      while (!Thread.currentThread().isInterrupted()) {
        read(awaitRequests());
      }
    } catch (InterruptedException e) {
      LOG.debug("Closed");
    }
  }

  private synchronized CompletableFuture<Manifest> awaitRequests() throws InterruptedException {
    readAt = System.nanoTime();
    for (long left = pauseMillis();
        nextRead == null && left > 0;
        left = pauseMillis() - NANOSECONDS.toMillis(System.nanoTime() - readAt)) {
      wait(left);
    }
    CompletableFuture<Manifest> waiting = nextRead == null ? new CompletableFuture<>() : nextRead;
    nextRead = null;
    return waiting;
  }

  /** A pointer that knows the newest epoch costs nothing to read. */
  private long pauseMillis() {
    boolean eager =
        !waiters.isEmpty()
            && (expectedUntil - System.nanoTime() > 0 || pointer.latestIfKnown().isPresent());
    return eager ? Math.max(1, idleMillis / EAGER_FACTOR) : idleMillis;
  }

  private void read(CompletableFuture<Manifest> waiting) {
    try {
      var unused =
          pointer
              .latestAsync()
              .whenCompleteAsync((snapshot, failure) -> end(waiting, snapshot, failure), finisher);
    } catch (IOException | RuntimeException e) {
      end(waiting, null, e);
    }
  }

  private void end(CompletableFuture<Manifest> waiting, Manifest snapshot, Throwable failure) {
    lastReadFailed = failure != null;
    if (failure == null) {
      waiting.complete(recordSnapshot(snapshot));
    } else {
      LOG.debug("Could not read the epoch pointer", failure);
      inFlight.forEach(outcome -> outcome.completeExceptionally(unavailable()));
      waiting.completeExceptionally(failure);
    }
  }

  @Override
  public void close() {
    reader.interrupt();
    finisher.shutdown();
  }
}
