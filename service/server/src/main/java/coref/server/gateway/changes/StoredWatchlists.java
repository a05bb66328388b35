package coref.server.gateway.changes;

import static java.util.concurrent.TimeUnit.SECONDS;

import coref.common.BadInputException;
import coref.server.BoundedThreadPool;
import coref.server.gateway.access.AuditTrail;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ProblemException;
import coref.store.AccessStore;
import coref.store.AccessStore.AuditRecord;
import coref.store.watchlists.OwnedWatchlists;
import coref.store.watchlists.OwnedWatchlists.StoredList;
import coref.store.watchlists.WatchlistTable;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/**
 * Reads and changes the callers' watchlists. Each change is stored with its entry in the audit
 * trail, which has neither the list's name nor its ids, since the trail can never be erased.
 */
public final class StoredWatchlists implements AutoCloseable {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");
  private static final int MAX_LISTS = 100;

  /** So that one user cannot fill the table. */
  private static final int MAX_ENTITIES_OF_A_USER = 2 * WatchlistEdit.MAX_ENTITIES;

  private static final int READ_TIMEOUT_SECONDS = 5;
  private static final int WRITE_TIMEOUT_SECONDS = 10;

  private final AccessStore store;
  private final BoundedThreadPool readers = new BoundedThreadPool("watchlist-reads", 2);
  private final BoundedThreadPool writer = new BoundedThreadPool("watchlist-changes", 1);

  public StoredWatchlists(AccessStore store) {
    this.store = store;
  }

  static String nameIn(ApiRequest request) {
    if (!NAME.matcher(request.argument()).matches()) {
      throw new BadInputException(
          "The list's name is \"%s\"; expected up to 64 letters, digits and ._- such as case-17"
              .formatted(request.argument()));
    }
    return request.argument();
  }

  /** With every change that was confirmed before this call, and none that can still be lost. */
  CompletableFuture<OwnedWatchlists> ofCaller(ApiRequest request) {
    String owner = request.caller().account();
    return readers
        .call(() -> WatchlistTable.ownedBy(owner, store.readDurableWatchlists().bytes()))
        .orTimeout(READ_TIMEOUT_SECONDS, SECONDS);
  }

  static StoredList require(OwnedWatchlists owned, String name) {
    StoredList list = owned.lists().get(name);
    if (list == null) {
      throw new ProblemException(
              404, "You have no watchlist \"%s\"; /v1/watchlists lists yours.".formatted(name))
          .member("version", owned.version());
    }
    return list;
  }

  /**
   * Stores the next version even if the list stays the same, since the request may be meant to take
   * back one that has not arrived yet. But a retry of a change that was made changes nothing.
   *
   * @param edit is given null, and returns null, for no list
   */
  CompletableFuture<OwnedWatchlists> change(ApiRequest request, UnaryOperator<StoredList> edit) {
    String name = nameIn(request);
    String version = request.parameter("version");
    if (version != null && !version.matches("0|[1-9][0-9]{0,17}")) {
      throw new BadInputException(
          "\"version\" is \"%s\"; expected that of an earlier answer".formatted(version));
    }
    long key = request.idempotencyKey();
    UnaryOperator<OwnedWatchlists> change =
        owned -> {
          request.standing().stillWanted().orTimeout(READ_TIMEOUT_SECONDS, SECONDS).join();
          if (owned.keys().contains(key)) {
            return owned; // It is stored again, since the first try may not have been confirmed.
          }
          if (key != 0
              && version != null
              && owned.version() - Long.parseLong(version) > OwnedWatchlists.MAX_KEYS) {
            // Without a version, so that no client makes the change a second time.
            throw new ProblemException(
                409,
                "Your watchlists were changed too often since the request began to tell whether an earlier try of it is among the changes. Look at the list.");
          }
          if (version != null && Long.parseLong(version) != owned.version()) {
            throw new ProblemException(
                    409,
                    "Your watchlists were changed after the request had begun. Ask anew with this version if you still want to. Nothing was changed.")
                .member("version", owned.version());
          }
          return withinLimits(
              owned, owned.with(name, edit.apply(owned.lists().get(name))).madeBy(key));
        };
    return write(() -> store(request, change));
  }

  /**
   * For the request that has removed the user. It writes even if they have no list, so that a
   * change of theirs that is under way starts over, and has its token checked again.
   */
  CompletableFuture<?> deleteAllOf(String user, ApiRequest request) {
    return write(() -> delete(user, request, hasLists -> true));
  }

  /** The same if there are any, and the name is still nobody's once the table has been read. */
  CompletableFuture<Boolean> deleteOrphansOf(
      String name, ApiRequest request, BooleanSupplier isNobodys) {
    return readers
        .call(() -> WatchlistTable.ownedBy(name, store.readWatchlists().bytes()).lists().isEmpty())
        .orTimeout(READ_TIMEOUT_SECONDS, SECONDS)
        .thenCompose(
            hasNone ->
                hasNone
                    ? CompletableFuture.completedFuture(false)
                    : write(() -> delete(name, request, has -> has && isNobodys.getAsBoolean())));
  }

  /** {@code writes} is told whether the owner has lists. */
  private boolean delete(String owner, ApiRequest request, Predicate<Boolean> writes)
      throws IOException {
    while (true) {
      AccessStore.Versioned base = store.readWatchlists();
      OwnedWatchlists owned = WatchlistTable.ownedBy(owner, base.bytes());
      if (!writes.test(!owned.lists().isEmpty())) {
        return false;
      }
      WatchlistTable table = new WatchlistTable(base.bytes());
      byte[] entry = AuditRecord.withoutEntries();
      if (!owned.lists().isEmpty()) {
        OwnedWatchlists none = new OwnedWatchlists(owned.version() + 1, Map.of());
        table.put(owner, none);
        entry = entry(request, "delete_watchlists", owner, none);
      }
      if (store.replaceWatchlists(base, table.toBytes(), entry)) {
        return true;
      }
    }
  }

  private static OwnedWatchlists withinLimits(OwnedWatchlists before, OwnedWatchlists after) {
    if (after.lists().size() > Math.max(MAX_LISTS, before.lists().size())
        || after.entities() > Math.max(MAX_ENTITIES_OF_A_USER, before.entities())) {
      throw new ProblemException(
          409,
          "A user can have %d watchlists, with %d entities in all. Nothing was changed."
              .formatted(MAX_LISTS, MAX_ENTITIES_OF_A_USER));
    }
    return after;
  }

  private <T> CompletableFuture<T> write(Callable<T> change) {
    return writer.call(change).orTimeout(WRITE_TIMEOUT_SECONDS, SECONDS);
  }

  private static byte[] entry(
      ApiRequest request, String action, String owner, OwnedWatchlists after) {
    return AuditTrail.entry(
        request,
        action,
        Map.of("user", owner, "lists", after.lists().size(), "followed", after.entities()));
  }

  private OwnedWatchlists store(ApiRequest request, UnaryOperator<OwnedWatchlists> change)
      throws IOException {
    String owner = request.caller().account();
    while (true) {
      AccessStore.Versioned base = store.readWatchlists();
      WatchlistTable table = new WatchlistTable(base.bytes());
      OwnedWatchlists before = table.get(owner);
      OwnedWatchlists after = change.apply(before);
      table.put(owner, after);
      byte[] bytes = table.toBytes();
      boolean grows =
          after.entities() > before.entities() || after.lists().size() > before.lists().size();
      if (grows && bytes.length > WatchlistTable.MAX_BYTES) {
        throw new ProblemException(
            409,
            "The watchlists of all users have reached their limit; some have to be deleted first. Nothing was changed.");
      }
      if (store.replaceWatchlists(base, bytes, entry(request, "change_watchlist", owner, after))) {
        return after;
      }
    }
  }

  @Override
  public void close() {
    readers.close();
    writer.close();
  }
}
