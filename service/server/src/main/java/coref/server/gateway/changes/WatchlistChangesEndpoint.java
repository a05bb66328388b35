package coref.server.gateway.changes;

import coref.inference.schema.EntityIds;
import coref.query.changes.ChangeLogReader;
import coref.query.changes.Watchlist;
import coref.query.changes.WatchlistPager;
import coref.query.results.PageCursor;
import coref.server.gateway.backend.SnapshotSelector;
import coref.server.gateway.endpoints.QueryEndpoints;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import coref.store.snapshot.Manifest;
import coref.store.watchlists.OwnedWatchlists.StoredList;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * What the entities of a stored list have gained, lost and had revised, in pages. A cursor's
 * listing is the first epoch and a hash of the list's name, and its position is an entity's id.
 */
public record WatchlistChangesEndpoint(
    StoredWatchlists lists, SnapshotSelector epochs, QueryEndpoints queries) {

  public CompletableFuture<ApiResponse> list(ApiRequest request) {
    String name = StoredWatchlists.nameIn(request);
    int limit = request.limit(QueryEndpoints.DEFAULT_PAGE_SIZE, Watchlist.MAX_ENTITIES);
    PageCursor cursor = QueryEndpoints.cursor(request);
    if (cursor != null && (cursor.listing() < 0 || (int) cursor.listing() != name.hashCode())) {
      throw PageCursor.refused();
    }
    String from = request.parameter("from");
    EpochOrTime given = from == null ? null : EpochOrTime.parse("from", from);
    return lists
        .ofCaller(request)
        .thenCompose(
            owned -> {
              SnapshotSelector.SnapshotHandler reading =
                  EpochRange.answeringRefusals(
                      snapshot -> {
                        StoredList list = StoredWatchlists.require(owned, name);
                        return range(request, start(cursor, given, list), snapshot)
                            .thenCompose(it -> page(request, snapshot, it, list, cursor, limit));
                      });
              return cursor == null
                  ? epochs.readLatest(request, reading)
                  : epochs.readWholeAt(request, cursor.epoch(), reading);
            });
  }

  private static EpochOrTime start(PageCursor cursor, EpochOrTime given, StoredList list) {
    if (cursor != null) {
      return new EpochOrTime(cursor.listing() >>> Integer.SIZE, null);
    }
    return given == null ? new EpochOrTime(list.seen(), null) : given;
  }

  private CompletableFuture<EpochRange> range(
      ApiRequest request, EpochOrTime from, Manifest snapshot) {
    return EpochRange.of(
        from,
        new EpochOrTime(snapshot.epoch(), null),
        request.parameter("history"),
        new ChangeLogReader(snapshot, queries.reader(snapshot).shards()),
        epochs);
  }

  private CompletableFuture<ApiResponse> page(
      ApiRequest request,
      Manifest snapshot,
      EpochRange range,
      StoredList list,
      PageCursor cursor,
      int limit) {
    range.requireLoggedIn(snapshot);
    long first = cursor == null ? 0 : cursor.position();
    long listing =
        range.from() << Integer.SIZE | Integer.toUnsignedLong(request.argument().hashCode());
    return queries.answerUncached(
        request,
        snapshot,
        reader ->
            WatchlistPager.read(new Watchlist(reader, range.from()), list.entities(), first, limit)
                .thenApply(Optional::of),
        (page, json) -> {
          WatchEndpoint.write(snapshot, range, page.result(), json);
          json.writeStringField(
              "next",
              page.next() == EntityIds.NONE
                  ? null
                  : new PageCursor(snapshot.epoch(), listing, page.next()).format());
        });
  }
}
