package coref.server.gateway.changes;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import coref.inference.schema.EntityIds;
import coref.query.changes.Watchlist;
import coref.server.gateway.access.UserCache;
import coref.server.gateway.access.UserTable;
import coref.server.gateway.backend.SnapshotSelector;
import coref.server.gateway.endpoints.QueryEndpoints;
import coref.server.gateway.http.ApiJson;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import coref.server.gateway.http.Caller;
import coref.server.gateway.http.ProblemException;
import coref.server.gateway.http.RequestBodyReceiver;
import coref.server.gateway.http.Route;
import coref.server.gateway.http.TokenRole;
import coref.store.watchlists.OwnedWatchlists;
import coref.store.watchlists.OwnedWatchlists.StoredList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Each reader's own lists of entities. No request reads those of another. */
public record WatchlistEndpoints(
    StoredWatchlists lists,
    UserCache users,
    SnapshotSelector epochs,
    QueryEndpoints queries,
    RequestBodyReceiver uploads) {
  /** Room for the most ids, each on an indented line of its own. */
  private static final int MAX_BODY_BYTES = 4 << 20;

  /** What the retry of a change is told of a list that has been deleted since. */
  private static final StoredList DELETED = new StoredList(LongList.of(), 0, /* restored= */ false);

  private static final Set<String> SHARED_TOKENS =
      Set.of(TokenRole.READ.label(), TokenRole.WRITE.label());

  public CompletableFuture<ApiResponse> list(ApiRequest request) {
    return lists
        .ofCaller(request)
        .thenApply(owned -> ApiResponse.object(json -> writeAll(owned, json)));
  }

  private static void writeAll(OwnedWatchlists owned, JsonGenerator json) throws IOException {
    json.writeNumberField("version", owned.version());
    json.writeArrayFieldStart("watchlists");
    for (Map.Entry<String, StoredList> list : owned.lists().entrySet()) {
      json.writeStartObject();
      writeSummary(list.getKey(), list.getValue(), json);
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeNullField("next");
  }

  private static void writeSummary(String name, StoredList list, JsonGenerator json)
      throws IOException {
    json.writeStringField("name", name);
    json.writeNumberField("size", list.entities().size());
    json.writeNumberField("seen", list.seen());
  }

  public CompletableFuture<ApiResponse> get(ApiRequest request) {
    String name = StoredWatchlists.nameIn(request);
    String given = request.parameter("entity");
    long entity =
        given == null ? EntityIds.NONE : WatchEndpoint.entity("entity", TextNode.valueOf(given));
    return lists
        .ofCaller(request)
        .thenCompose(
            owned -> {
              List<Long> ids = StoredWatchlists.require(owned, name).entities();
              if (entity == EntityIds.NONE) {
                return CompletableFuture.completedFuture(
                    ApiResponse.object(json -> writeList(name, owned, ids, json)));
              }
              return epochs.readLatest(
                  request,
                  snapshot ->
                      queries.answerUncached(
                          request,
                          snapshot,
                          reader ->
                              Watchlist.leadingTo(entity, ids, reader).thenApply(Optional::of),
                          (leading, json) -> writeList(name, owned, leading, json)));
            });
  }

  private static void writeList(
      String name, OwnedWatchlists owned, List<Long> ids, JsonGenerator json) throws IOException {
    json.writeNumberField("version", owned.version());
    writeSummary(name, owned.lists().get(name), json);
    json.writeObjectField("entities", ids.stream().map(EntityIds::format).toList());
  }

  public CompletableFuture<ApiResponse> put(ApiRequest request) {
    return edit(request, WatchlistEdit::ofPut);
  }

  public CompletableFuture<ApiResponse> patch(ApiRequest request) {
    return edit(request, WatchlistEdit::ofPatch);
  }

  /** The body is parsed by the writer, since the longest would hold up the event loop. */
  private CompletableFuture<ApiResponse> edit(
      ApiRequest request, Function<ObjectNode, WatchlistEdit> parser) {
    String name = StoredWatchlists.nameIn(request);
    requireMayChange(request);
    return uploads
        .receiveSmall(request, MAX_BODY_BYTES)
        .thenCompose(
            body ->
                epochs
                    .latest()
                    .thenCompose(
                        newest ->
                            lists.change(
                                request,
                                old ->
                                    parser
                                        .apply(ApiJson.parseObject(body))
                                        .applyTo(old, newest.epoch()))))
        .thenApply(
            owned ->
                ApiResponse.object(
                    json -> {
                      json.writeNumberField("version", owned.version());
                      writeSummary(name, owned.lists().getOrDefault(name, DELETED), json);
                    }));
  }

  /** It is no error if there is none, so that the request can be repeated. */
  public CompletableFuture<ApiResponse> delete(ApiRequest request) {
    requireMayChange(request);
    return lists
        .change(request, old -> null)
        .thenApply(
            owned ->
                ApiResponse.object(
                    json -> {
                      json.writeNumberField("version", owned.version());
                      json.writeStringField("status", "deleted");
                    }));
  }

  /** The removal of a user, followed by the deletion of their lists. */
  public Route.Endpoint deletingAfter(Route.Endpoint removal) {
    return deletingAfter(removal, ApiRequest::argument);
  }

  /** The same for the revocation of a token, if it is a shared one. */
  public Route.Endpoint deletingSharedAfter(Route.Endpoint revocation) {
    Route.Endpoint ofShared =
        deletingAfter(revocation, request -> Caller.accountOfShared(request.argument()));
    return request ->
        (SHARED_TOKENS.contains(request.argument()) ? ofShared : revocation).answer(request);
  }

  private Route.Endpoint deletingAfter(Route.Endpoint end, Function<ApiRequest, String> owner) {
    return request ->
        end.answer(request)
            .thenCompose(
                reply ->
                    reply.status() == 200
                        ? lists.deleteAllOf(owner.apply(request), request).thenApply(done -> reply)
                        : CompletableFuture.completedFuture(reply));
  }

  /** A new user must not get lists that a removal has left, because it was cut short. */
  public CompletableFuture<?> deleteOrphans(ApiRequest request, String name) {
    return exists(name)
        .thenCompose(
            exists ->
                exists
                    ? CompletableFuture.completedFuture(false)
                    : lists.deleteOrphansOf(name, request, () -> !exists(name).join()));
  }

  private CompletableFuture<Boolean> exists(String user) {
    return users.newest().thenApply(table -> !table.isVacant(user));
  }

  /** The right to read is enough, so the checks of routes that need more are made here. */
  private void requireMayChange(ApiRequest request) {
    Caller caller = request.caller();
    if (users.lastSeen().map(table -> isReadOnly(caller, table)).orElse(false)) {
      throw new ProblemException(403, "A read-only token cannot change a watchlist.");
    }
    if (caller.proxy() != null && !request.http().headers().contains("X-Requested-With")) {
      throw new ProblemException(
          403, "Through a proxy, a change needs the header X-Requested-With.");
    }
  }

  private static boolean isReadOnly(Caller caller, UserTable table) {
    UserTable.Token token = table.tokens().get(caller.token());
    return token != null && token.readOnly();
  }
}
