package coref.server.gateway.access;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import coref.server.BoundedThreadPool;
import coref.store.AccessStore;
import coref.store.LeaseClock;
import coref.store.ThreadPools;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BooleanSupplier;

/**
 * A gateway's copy of the table of users, so that a request is authenticated from memory.
 *
 * <p>The copy is a lease on the {@link LeaseClock}: it is used for {@link #MAX_AGE} from the start
 * of the read that confirmed it, and is renewed in the background. A change that takes something
 * away is answered only once that time has passed. So by then no gateway accepts what was revoked,
 * not even one that is cut off or paused: it has either read the new table, or answers 503.
 */
public final class UserCache implements AutoCloseable {
  static final Duration MAX_AGE = Duration.ofSeconds(5);

  /** A tenth more, for clocks that run at different rates. */
  private static final long WAIT_OUT_NANOS = MAX_AGE.toNanos() * 11 / 10;

  private static final Duration RENEW_EVERY = Duration.ofSeconds(2);

  /** A node that no user asks puts no load on ZooKeeper. */
  private static final Duration RENEW_FOR = Duration.ofMinutes(30);

  /** Strangers can cause reads, by sending made-up tokens. */
  private static final Duration MIN_READ_INTERVAL = Duration.ofMillis(100);

  private static final int READ_TIMEOUT_SECONDS = 3;
  private static final int WRITE_TIMEOUT_SECONDS = 10;

  /**
   * A new table, and the record of the audit trail that is stored with it.
   *
   * @param onlyGrants whether a gateway that still has the old table can do no harm
   */
  public record Change(UserTable table, byte[] auditRecord, boolean onlyGrants) {}

  /**
   * The version was the newest at some time after {@code confirmed}, and stored by {@code seen}.
   * The first is on the {@link LeaseClock}, and the second on the monotonic clock.
   */
  private record Copy(UserTable table, int version, long confirmedNanos, long seenNanos) {}

  /** Makes a change to a table. It may block, and it refuses by throwing. */
  public interface Changer {
    Change apply(UserTable table) throws IOException;
  }

  private record Applied(UserTable table, long holdsEverywhereNanos) {}

  private final AccessStore store;
  private final BoundedThreadPool writer = new BoundedThreadPool("user-changes", 1);
  private final ScheduledExecutorService reader =
      Executors.newSingleThreadScheduledExecutor(ThreadPools.background("user-cache"));
  private volatile Copy copy;
  private volatile String fingerprint;
  private volatile long usedNanos = System.nanoTime() - RENEW_FOR.toNanos();
  private long lastReadNanos = System.nanoTime() - MIN_READ_INTERVAL.toNanos();

  /** A read that has not begun yet, or null. */
  private CompletableFuture<UserTable> nextRead;

  public UserCache(AccessStore store) throws IOException {
    this.store = store;
    if (store.isShared()) {
      long every = RENEW_EVERY.toNanos();
      var unused = reader.scheduleWithFixedDelay(this::renew, every, every, NANOSECONDS);
    } else {
      read();
    }
  }

  /**
   * Names the secret that tokens are bound to. Those of an older version are bound to it as soon as
   * the service is upgraded. Until then that version must be able to read the table.
   */
  public void useSecret(String fingerprint, BooleanSupplier isUpgraded) {
    this.fingerprint = fingerprint;
    if (isUpgraded.getAsBoolean()) {
      bindOldTokens();
    } else {
      var unused = reader.schedule(() -> useSecret(fingerprint, isUpgraded), 100, MILLISECONDS);
    }
  }

  private void bindOldTokens() {
    Changer bind =
        table ->
            new Change(
                table.withIssuerOfOldTokens(fingerprint),
                AuditTrail.entryOfService("upgrade_tokens", Map.of()),
                true);
    var unused =
        newest()
            .thenCompose(table -> table.hasOldTokens() ? update(bind) : completedFuture(table))
            .exceptionally(
                failure -> {
                  var unusedRetry = reader.schedule(this::bindOldTokens, 2, SECONDS);
                  return null;
                });
  }

  public String fingerprint() {
    return fingerprint;
  }

  /** The table, unless the copy is too old. This never waits. */
  public Optional<UserTable> ifFresh() {
    usedNanos = System.nanoTime();
    long now = LeaseClock.nanoTime();
    return Optional.ofNullable(copy)
        .filter(it -> !store.isShared() || now - it.confirmedNanos <= MAX_AGE.toNanos())
        .map(Copy::table);
  }

  /** A table with every change that was stored before this call. Concurrent calls share a read. */
  public CompletableFuture<UserTable> newest() {
    return store.isShared()
        ? scheduleRead().copy().orTimeout(READ_TIMEOUT_SECONDS, SECONDS)
        : completedFuture(copy.table);
  }

  private void renew() {
    if (System.nanoTime() - usedNanos < RENEW_FOR.toNanos()) {
      var unused = scheduleRead();
    }
  }

  private synchronized CompletableFuture<UserTable> scheduleRead() {
    if (nextRead == null) {
      long delay = lastReadNanos + MIN_READ_INTERVAL.toNanos() - System.nanoTime();
      var unused = reader.schedule(this::runScheduledRead, delay, NANOSECONDS);
      nextRead = new CompletableFuture<>();
    }
    return nextRead;
  }

  private void runScheduledRead() {
    CompletableFuture<UserTable> result;
    synchronized (this) {
      result = nextRead;
      nextRead = null;
      lastReadNanos = System.nanoTime();
    }
    try {
      result.complete(read().table);
    } catch (IOException | RuntimeException e) {
      result.completeExceptionally(e);
    }
  }

  private Copy read() throws IOException {
    long begun = LeaseClock.nanoTime();
    AccessStore.Versioned stored = store.readUsers();
    Copy known = copy;
    Copy read =
        known != null && known.version == stored.version()
            ? new Copy(known.table, known.version, begun, known.seenNanos)
            : new Copy(
                UserTable.fromBytes(stored.bytes()), stored.version(), begun, System.nanoTime());
    keep(read);
    return read;
  }

  /** A slow read must not put an old table back. */
  private synchronized void keep(Copy read) {
    if (copy == null || read.confirmedNanos - copy.confirmedNanos >= 0) {
      copy = read;
    }
  }

  /**
   * Stores a change to the newest table, and completes once it holds at every gateway. One that
   * changes nothing waits too, since it may be the retry of one whose answer was lost.
   *
   * @param change is called again if another change comes first
   */
  public CompletableFuture<UserTable> update(Changer change) {
    return writer
        .call(() -> apply(change))
        .orTimeout(WRITE_TIMEOUT_SECONDS, SECONDS)
        .thenCompose(
            applied -> {
              long wait = store.isShared() ? applied.holdsEverywhereNanos - System.nanoTime() : 0;
              return new CompletableFuture<UserTable>()
                  .completeOnTimeout(applied.table, wait, NANOSECONDS);
            });
  }

  private Applied apply(Changer change) throws IOException {
    while (true) {
      Copy base = read();
      Change next = change.apply(base.table);
      if (next.table.equals(base.table) || next.onlyGrants) {
        // What takes something away is stored even if that cannot be confirmed.
        store.awaitDurable();
      }
      if (next.table.equals(base.table)) {
        return new Applied(base.table, base.seenNanos + WAIT_OUT_NANOS);
      }
      long begun = LeaseClock.nanoTime();
      if (store.replaceUsers(base.version, next.table.toBytes(), next.auditRecord)) {
        long now = System.nanoTime();
        keep(new Copy(next.table, base.version + 1, begun, now));
        return new Applied(next.table, next.onlyGrants ? now : now + WAIT_OUT_NANOS);
      }
    }
  }

  @Override
  public void close() {
    writer.close();
    reader.shutdownNow();
  }
}
