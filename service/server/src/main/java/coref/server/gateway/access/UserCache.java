package coref.server.gateway.access;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import coref.common.Periodic;
import coref.common.ThreadPools;
import coref.server.BoundedThreadPool;
import coref.server.gateway.http.AccessTokens;
import coref.store.AccessStore;
import coref.store.AuditEntries;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A gateway's copy of the table of users. If other gateways can change the table, each request has
 * the copy confirmed by a read that begins after it. So no gateway accepts what was revoked, not
 * even one that was paused without its clocks showing it: it reads the new table, or answers 503.
 */
public final class UserCache implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(UserCache.class);

  /** Strangers can cause reads, by sending made-up tokens. */
  private static final Duration STRANGERS_DELAY = Duration.ofMillis(100);

  private static final int READ_TIMEOUT_SECONDS = 3;
  private static final int WRITE_TIMEOUT_SECONDS = 10;

  /**
   * A new table, and the record of the audit trail that is stored with it.
   *
   * @param onlyGrants whether it takes nothing away
   */
  public record Change(UserTable table, byte[] auditRecord, boolean onlyGrants) {}

  private record Copy(UserTable table, AccessStore.Versioned stored) {}

  /** Makes a change to a table. It may block, and it refuses by throwing. */
  public interface Changer {
    Change apply(UserTable table) throws IOException;
  }

  private final AccessStore store;
  private final BoundedThreadPool writer = new BoundedThreadPool("user-changes", 1);
  private final BoundedThreadPool lister = new BoundedThreadPool("user-lists", 4);
  private final ScheduledExecutorService reader =
      Executors.newSingleThreadScheduledExecutor(ThreadPools.background("user-cache"));
  private final ScheduledExecutorService finisher =
      Executors.newSingleThreadScheduledExecutor(ThreadPools.background("user-durability"));
  private volatile Copy copy;
  private volatile AccessTokens secret;

  /** A read that has not begun yet, or null. */
  private CompletableFuture<UserTable> nextRead;

  /** The same for strangers, who wait. */
  private CompletableFuture<UserTable> nextDelayedRead;

  public UserCache(AccessStore store) throws IOException {
    this.store = store;
    if (store.isShared()) {
      Duration pause = Duration.ofSeconds(1);
      var unused = Periodic.schedule(finisher, pause, pause, this::makeDurable);
    } else {
      read();
    }
  }

  /** A change's writer may have given up or died, and a third disk may be there only briefly. */
  private void makeDurable() {
    try {
      store.makeUsersDurable();
    } catch (IOException | RuntimeException e) {
      LOG.debug("The newest table of users is not durable yet: {}", e.toString());
    }
  }

  /** Names the secret that tokens are bound to. */
  public void useSecret(AccessTokens secret) {
    this.secret = secret;
  }

  /**
   * The newest table, in which the tokens of another secret are revoked, so that they stay so if
   * that secret returns. This waits for an administrator: a mistyped start must not end them all.
   */
  public CompletableFuture<UserTable> withEndedTokensRevoked() {
    Changer revoke =
        table ->
            new Change(
                table.withRevoked(table.unrevokedOfAnother(secret)),
                AuditEntries.ofService("end_tokens", Map.of()),
                false);
    return newestDurable()
        .thenCompose(
            table ->
                table.unrevokedOfAnother(secret).isEmpty()
                    ? completedFuture(table)
                    : update(revoke));
  }

  public AccessTokens secret() {
    return secret;
  }

  /** The table as it was last read, if it ever was. No request may be accepted by it alone. */
  public Optional<UserTable> lastSeen() {
    return Optional.ofNullable(copy).map(Copy::table);
  }

  /** A table with every change that was stored before this call. Concurrent calls share a read. */
  public CompletableFuture<UserTable> newest() {
    if (store.isShared()) {
      return scheduleRead().copy().orTimeout(READ_TIMEOUT_SECONDS, SECONDS);
    }
    // The distributor of this process changes it too, for a restore.
    try {
      return completedFuture(read().table);
    } catch (IOException | RuntimeException e) {
      return failedFuture(e);
    }
  }

  /** As {@link #newest}, to be shown: whoever sees a change takes it for saved. */
  public CompletableFuture<UserTable> newestDurable() {
    return store.isShared()
        ? lister
            .call(() -> copyOf(store.readDurableUsers()).table)
            .orTimeout(READ_TIMEOUT_SECONDS, SECONDS)
        : newest();
  }

  /** As {@link #newest}, for a request that is likely to be refused. These share few reads. */
  CompletableFuture<UserTable> newestAfterDelay() {
    return store.isShared()
        ? scheduleDelayedRead().copy().orTimeout(READ_TIMEOUT_SECONDS, SECONDS)
        : newest();
  }

  private synchronized CompletableFuture<UserTable> scheduleDelayedRead() {
    if (nextDelayedRead == null) {
      var unused = reader.schedule(this::runDelayedRead, STRANGERS_DELAY.toNanos(), NANOSECONDS);
      nextDelayedRead = new CompletableFuture<>();
    }
    return nextDelayedRead;
  }

  private void runDelayedRead() {
    CompletableFuture<UserTable> result;
    synchronized (this) {
      result = nextDelayedRead;
      nextDelayedRead = null;
    }
    readInto(result);
  }

  private synchronized CompletableFuture<UserTable> scheduleRead() {
    if (nextRead == null) {
      reader.execute(this::runScheduledRead);
      nextRead = new CompletableFuture<>();
    }
    return nextRead;
  }

  private void runScheduledRead() {
    CompletableFuture<UserTable> result;
    synchronized (this) {
      result = nextRead;
      nextRead = null;
    }
    readInto(result);
  }

  /** The next read does not wait for this one. */
  private void readInto(CompletableFuture<UserTable> result) {
    try {
      var unused =
          store
              .readUsersAsync()
              .whenCompleteAsync((stored, failure) -> end(result, stored, failure), reader);
    } catch (IOException | RuntimeException e) {
      result.completeExceptionally(e);
    }
  }

  private void end(
      CompletableFuture<UserTable> result, AccessStore.Versioned stored, Throwable failure) {
    try {
      if (failure == null) {
        result.complete(keep(stored).table);
      } else {
        result.completeExceptionally(failure);
      }
    } catch (IOException | RuntimeException e) {
      result.completeExceptionally(e);
    }
  }

  private Copy read() throws IOException {
    return keep(store.readUsers());
  }

  private Copy keep(AccessStore.Versioned stored) throws IOException {
    Copy now = copyOf(stored);
    copy = now;
    return now;
  }

  private Copy copyOf(AccessStore.Versioned stored) throws IOException {
    Copy known = copy;
    boolean same = known != null && known.stored.isSameAs(stored);
    return new Copy(same ? known.table : UserTable.fromBytes(stored.bytes()), stored);
  }

  /**
   * Stores a change to the newest table. It then holds at every gateway.
   *
   * @param change is called again if another change comes first
   */
  public CompletableFuture<UserTable> update(Changer change) {
    return writer.call(() -> apply(change)).orTimeout(WRITE_TIMEOUT_SECONDS, SECONDS);
  }

  private UserTable apply(Changer change) throws IOException {
    while (true) {
      Copy base = read();
      Change next = change.apply(base.table);
      if (next.table.equals(base.table) || next.onlyGrants) {
        // What takes something away is stored even if that cannot be confirmed.
        store.awaitDurable();
      }
      if (next.table.equals(base.table)) {
        if (!read().stored.isSameAs(base.stored)) {
          continue; // It may have been lost before it became durable.
        }
        return base.table;
      }
      byte[] bytes = next.table.toBytes();
      if (store.replaceUsers(base.stored, bytes, next.auditRecord)) {
        copy = new Copy(next.table, new AccessStore.Versioned(base.stored.version() + 1, bytes));
        return next.table;
      }
    }
  }

  @Override
  public void close() {
    writer.close();
    lister.close();
    reader.shutdownNow();
    finisher.shutdownNow();
  }
}
