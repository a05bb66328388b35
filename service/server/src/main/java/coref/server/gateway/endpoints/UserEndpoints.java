package coref.server.gateway.endpoints;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_NULL;
import static coref.server.gateway.access.UserTable.MAX_ROWS;
import static java.time.temporal.ChronoUnit.MILLIS;
import static java.time.temporal.ChronoUnit.SECONDS;
import static java.util.Comparator.comparingLong;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import coref.common.BadInputException;
import coref.server.gateway.access.AuditTrail;
import coref.server.gateway.access.Authenticator;
import coref.server.gateway.access.GrantPause;
import coref.server.gateway.access.UserCache;
import coref.server.gateway.access.UserCache.Change;
import coref.server.gateway.access.UserTable;
import coref.server.gateway.http.ApiJson;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import coref.server.gateway.http.Caller;
import coref.server.gateway.http.ProblemException;
import coref.server.gateway.http.RequestBodyReceiver;
import coref.server.gateway.http.Right;
import coref.server.gateway.http.TokenRole;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * Users, their rights and their tokens. Each change is stored with its entry in the audit trail.
 */
public record UserEndpoints(
    UserCache users,
    RequestBodyReceiver uploads,
    Tickets tickets,
    GrantPause pause,
    Supplier<Instant> lastPublished) {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._@+'-]{0,127}");
  private static final Pattern SOURCE = Pattern.compile("[^:\\p{Cc}]{1,128}");
  private static final int MAX_BODY_BYTES = 4096;
  private static final int CHECK_SECONDS = 5;
  private static final long MAX_LIFETIME_SECONDS = TimeUnit.DAYS.toSeconds(36_500);

  private record TokenJson(
      String id,
      String created,
      boolean readOnly,
      boolean revoked,
      @JsonInclude(NON_NULL) String source,
      @JsonInclude(NON_NULL) String expires) {}

  private record UserJson(String name, Set<Right> rights, List<TokenJson> tokens) {}

  public CompletableFuture<ApiResponse> me(ApiRequest request) {
    Caller caller = request.caller();
    return completedFuture(
        ApiResponse.object(
            json -> {
              json.writeStringField("user", caller.user());
              json.writeObjectField("rights", caller.rights());
              json.writeStringField("token", caller.token());
              json.writeStringField("proxy", caller.proxy());
            }));
  }

  public CompletableFuture<ApiResponse> list(ApiRequest request) {
    return users.withEndedTokensRevoked().thenApply(this::listing);
  }

  private ApiResponse listing(UserTable table) {
    Map<String, List<TokenJson>> tokens = new HashMap<>();
    table
        .tokens()
        .forEach(
            (id, it) ->
                tokens
                    .computeIfAbsent(it.user(), user -> new ArrayList<>())
                    .add(
                        new TokenJson(
                            id,
                            it.created(),
                            it.readOnly(),
                            hasEnded(it),
                            it.source(),
                            it.expires())));
    List<UserJson> listed =
        table.users().keySet().stream()
            .map(it -> new UserJson(it, table.rightsOf(it), tokens.getOrDefault(it, List.of())))
            .toList();
    return ApiResponse.object(
        json -> {
          json.writeObjectField("users", listed);
          writeRestrictions(table, json);
        });
  }

  /**
   * @param prepare runs once the request is known to be well-formed, and before the user is stored
   */
  public CompletableFuture<ApiResponse> setRights(
      ApiRequest request, BiFunction<ApiRequest, String, CompletableFuture<?>> prepare) {
    String name = request.argument();
    if (!NAME.matcher(name).matches()) {
      throw new BadInputException(
          "The user's name is \"%s\"; expected up to 128 letters, digits and ._@+'- such as ana@example.org"
              .formatted(name));
    }
    return body(request)
        .thenApply(UserEndpoints::rightsIn)
        .thenCompose(rights -> prepare.apply(request, name).thenApply(prepared -> rights))
        .thenCompose(rights -> update(request, table -> setRights(request, table, name, rights)))
        .thenApply(table -> rightsOf(name, table));
  }

  private Change setRights(ApiRequest request, UserTable table, String name, Set<Right> rights)
      throws IOException {
    UserTable roomy = table.users().containsKey(name) ? table : withRoomForUser(table);
    Set<Right> before = table.rightsOf(name);
    if (!before.containsAll(rights)
        && table.mayHaveBeenRestricted(name)
        && !Tickets.isIn(request)) {
      // A try from before that, which the network has held up, would be the same bytes.
      throw new ProblemException(
          409,
          ("The rights of %s were restricted before, so a grant needs a ticket: POST /v1/tickets/users, and add"
                  + " ?ticket=. `coref user set` does so. Nothing was changed.")
              .formatted(name));
    }
    Tickets.Places ticket = tickets.of(request);
    UserTable next =
        inOrder(ticket, name, table, roomy.withRights(name, rights))
            .withGrantAt(name, request.caller(), ticket.now());
    // Taking rights away never waits. It cannot be repeated for ever, so it holds no removal off.
    if (rights.equals(before) || !before.containsAll(rights)) {
      next = afterPause(next, name);
    }
    // It may be meant to take back a grant that has not arrived yet.
    boolean restricts =
        Tickets.isIn(request) || (table.users().containsKey(name) && before.containsAll(rights));
    Map<String, Object> details =
        new HashMap<>(Map.of("user", name, "rights", rights, "before", before));
    if (before.contains(Right.READ) && !before.contains(Right.EXPORT)) {
      // In older entries "read" includes exporting. A restore to a time has to tell them apart.
      details.put("could_export", false);
    }
    return new Change(
        restricts ? next.withRestricted(name) : next,
        AuditTrail.entry(request, "set_rights", details),
        rights.containsAll(before));
  }

  /** A full table forgets the name that has been without rights and tokens for longest. */
  private UserTable withRoomForUser(UserTable table) {
    if (table.users().size() < MAX_ROWS) {
      return table;
    }
    Set<String> withTokens =
        table.tokens().values().stream()
            .filter(token -> !hasEnded(token))
            .map(UserTable.Token::user)
            .collect(toSet());
    return table.users().keySet().stream()
        .filter(name -> table.rightsOf(name).isEmpty() && !withTokens.contains(name))
        .min(comparingLong(table::lastChangeOf))
        .map(table::without)
        .orElseThrow(() -> limitReached(table.users().size(), "users"));
  }

  private static Set<Right> rightsIn(JsonNode body) {
    if (!body.path("rights").isArray()) {
      throw new BadInputException("\"rights\" is not a list; expected one such as [\"read\"]");
    }
    Set<Right> rights = EnumSet.noneOf(Right.class);
    body.path("rights").forEach(label -> rights.add(Right.withLabel(label.asText())));
    if (rights.contains(Right.PROXY) && rights.size() > 1) {
      throw new BadInputException(
          "A proxy acts with the rights of those whom it signs in; give it only \"proxy\".");
    }
    return rights;
  }

  /** The name stays in the table, so that the request can be repeated. */
  public CompletableFuture<ApiResponse> remove(ApiRequest request) {
    String name = request.argument();
    AtomicBoolean announced = new AtomicBoolean();
    return update(
            request,
            table -> {
              Change change = remove(request, table, name);
              UserTable next = change.table();
              announced.set(
                  pause.isOn(next, name)
                      && next.hasAnnouncedRemoval(name, request.caller().account()));
              return change;
            })
        .thenApply(table -> rightsOf(name, table))
        // The next try needs a new ticket, also if the announcement is not on three disks.
        .exceptionallyCompose(e -> announced.get() ? completedFuture(null) : failedFuture(e))
        .thenApply(removed -> announced.get() ? grantsPause(name).toReply() : removed);
  }

  private static ProblemException grantsPause(String name) {
    return new ProblemException(
        409,
        "%s is not removed, since they may have been granted something after the request had begun. Grants to them now pause: repeat it at once, with ?ticket= and a new ticket from POST /v1/tickets/users."
            .formatted(name));
  }

  /**
   * A removal with a ticket yields to later grants. Administrators could hold off their own removal
   * with those, so a refused one can pause the grants until its client's next try. One without a
   * ticket yields only to its own sender's grants, which nobody else can make. See
   * journal/late-requests-without-a-ticket.md.
   */
  private Change remove(ApiRequest request, UserTable table, String name) throws IOException {
    requireUser(table, name);
    UserTable removed =
        table.withRights(name, Set.of()).withRestricted(name).withRevoked(table.tokenIdsOf(name));
    Tickets.Places ticket = tickets.of(request);
    boolean mayBeLate =
        Tickets.isIn(request)
            ? ticket.begun() < table.lastGrantTo(name)
            : table.wasRemovedAndGrantedBy(name, request.caller());
    if (mayBeLate && !removed.equals(table)) {
      if (Tickets.isIn(request) && !request.flag("pause_grants")) {
        throw changedMeanwhile();
      }
      return new Change(
          table.withRemovalAnnounced(name, request.caller().account(), ticket.now()),
          AuditTrail.entry(request, "pause_grants", Map.of("user", name)),
          false);
    }
    return new Change(
        removed
            .withChangedAt(name, ticket.now())
            .withRemover(name, request.caller())
            .withoutAnnouncedRemoval(name, request.caller().account()),
        AuditTrail.entry(
            request, "remove_user", Map.of("user", name, "before", table.rightsOf(name))),
        false);
  }

  /** Refuses a grant while the user's removal is about to be tried again. */
  private UserTable afterPause(UserTable table, String name) {
    if (pause.isOn(table, name)) {
      throw ProblemException.unavailable(
          name + " is being removed. Try again in some seconds. Nothing was changed.");
    }
    return table.withoutAnnouncedRemovals(name);
  }

  private static ApiResponse rightsOf(String name, UserTable table) {
    return ApiResponse.object(
        json -> {
          json.writeStringField("name", name);
          json.writeObjectField("rights", table.rightsOf(name));
        });
  }

  /**
   * @param prepare as for {@link #setRights}, since a token is a grant too
   */
  public CompletableFuture<ApiResponse> createToken(
      ApiRequest request, BiFunction<ApiRequest, String, CompletableFuture<?>> prepare) {
    String token = Authenticator.newToken();
    return body(request)
        .thenCompose(
            body -> {
              String user = body.path("user").asText();
              return NAME.matcher(user).matches()
                  ? prepare.apply(request, user).thenApply(prepared -> body)
                  : completedFuture(body);
            })
        .thenCompose(
            body -> {
              String expires = body.hasNonNull("expires_in") ? expiryIn(body) : null;
              return update(request, table -> createToken(request, table, body, token, expires))
                  .thenApply(table -> created(token, expires));
            });
  }

  private static ApiResponse created(String token, String expires) {
    return ApiResponse.object(
        json -> {
          json.writeStringField("id", Authenticator.idOf(token));
          json.writeStringField("token", token);
          if (expires != null) {
            json.writeStringField("expires", expires);
          }
        });
  }

  private static String expiryIn(JsonNode body) {
    JsonNode seconds = body.path("expires_in");
    if (!seconds.canConvertToExactIntegral()
        || seconds.doubleValue() < 1
        || seconds.doubleValue() > MAX_LIFETIME_SECONDS) {
      throw new BadInputException(
          "\"expires_in\" is not a lifetime; expected whole seconds, from 1 up to 100 years");
    }
    return Instant.now().plusSeconds(seconds.longValue()).truncatedTo(MILLIS).toString();
  }

  private Change createToken(
      ApiRequest request, UserTable table, JsonNode body, String token, String expires)
      throws IOException {
    if (!body.path("user").isTextual()) {
      throw new BadInputException("\"user\" is not a string; give the name of the token's owner");
    }
    String user = body.path("user").textValue();
    boolean readOnly = body.has("read_only") && flag(body, "read_only");
    String source = body.hasNonNull("source") ? sourceIn(body) : null;
    requireUser(table, user);
    long valid = table.tokens().values().stream().filter(it -> !hasEnded(it)).count();
    if (valid >= MAX_ROWS) {
      throw limitReached(valid, "tokens");
    }
    String id = Authenticator.idOf(token);
    String now = Instant.now().truncatedTo(SECONDS).toString();
    Map<String, Object> details =
        new HashMap<>(Map.of("user", user, "token", id, "read_only", readOnly));
    if (source != null) {
      details.put("source", source);
    }
    if (expires != null) {
      details.put("expires", expires);
    }
    return new Change(
        afterPause(table, user)
            .withGrantAt(user, request.caller(), tickets.of(request).now())
            .withToken(
                id,
                new UserTable.Token(
                    user,
                    UserTable.sha256(token),
                    now,
                    readOnly,
                    false,
                    users.secret().fingerprint(),
                    source,
                    expires),
                lastPublished.get()),
        AuditTrail.entry(request, "create_token", details),
        true);
  }

  /** A colon would let the token of the source "a" send the ids of the source "a:b". */
  private static String sourceIn(JsonNode body) {
    String source = body.path("source").textValue();
    if (source == null || !SOURCE.matcher(source).matches() || source.isBlank()) {
      throw new BadInputException(
          "\"source\" is not a source's name; expected up to 128 characters without a colon, such as crm");
    }
    return source;
  }

  /** The administrator vouches that the suspended tokens are still to be trusted. */
  public CompletableFuture<ApiResponse> confirmTokens(ApiRequest request) {
    return update(
            request,
            table ->
                new Change(
                    table.withTokensConfirmed(users.secret().fingerprint()),
                    AuditTrail.entry(
                        request,
                        "confirm_tokens",
                        Map.of("tokens", table.suspendedTokenIds().size())),
                    true))
        .thenApply(
            table -> ApiResponse.object(json -> json.writeStringField("status", "confirmed")));
  }

  public CompletableFuture<ApiResponse> revokeToken(ApiRequest request) {
    String id = request.argument();
    return update(
            request,
            table ->
                new Change(
                    withoutToken(table, id),
                    AuditTrail.entry(request, "revoke_token", Map.of("token", id)),
                    false))
        .thenApply(table -> ApiResponse.object(json -> json.writeStringField("status", "revoked")));
  }

  private static UserTable withoutToken(UserTable table, String id) {
    for (TokenRole role : List.of(TokenRole.READ, TokenRole.WRITE)) {
      if (role.label().equals(id)) {
        return table.withRevoked(role);
      }
    }
    if (TokenRole.ADMIN.label().equals(id)) {
      throw new BadInputException(
          "The admin token cannot be revoked; it changes with the service's secret.");
    }
    if (!table.tokens().containsKey(id)) {
      throw new ProblemException(
          404, "No token has this id; `coref user list` shows the ids. Nothing was changed.");
    }
    return table.withRevoked(List.of(id));
  }

  public CompletableFuture<ApiResponse> setAuditSettings(ApiRequest request) {
    return body(request)
        .thenApply(body -> flag(body, "log_searches"))
        .thenCompose(on -> update(request, table -> setLogSearches(request, table, on)))
        .thenApply(
            table ->
                ApiResponse.object(
                    json ->
                        json.writeBooleanField(
                            "log_searches", table.restrictions().logSearches())));
  }

  /** Ending the logging is treated as a grant is: a late try would let reads go unrecorded. */
  private Change setLogSearches(ApiRequest request, UserTable table, boolean on)
      throws IOException {
    if (!on
        && table.restrictions().logSearches()
        && table.everRestricted().contains(UserTable.SETTINGS)
        && !Tickets.isIn(request)) {
      throw new ProblemException(
          409,
          "This was set before, so turning it off needs a ticket: POST /v1/tickets/users, and add"
              + " ?ticket=. `coref audit --log-searches` does so. Nothing was changed.");
    }
    UserTable next =
        inOrder(tickets.of(request), UserTable.SETTINGS, table, table.withLogSearches(on));
    // A try of this request may be on its way, or of an earlier one that this is to take back.
    boolean restricts = !on || table.restrictions().logSearches() || Tickets.isIn(request);
    return new Change(
        restricts ? next.withRestricted(UserTable.SETTINGS) : next,
        AuditTrail.entry(request, "log_searches", Map.of("on", on)),
        false);
  }

  /** What has been taken away from everybody. An export keeps it, and a restore applies it. */
  public CompletableFuture<ApiResponse> restrictions(ApiRequest request) {
    return users
        .newestDurable()
        .thenApply(table -> ApiResponse.object(json -> writeRestrictions(table, json)));
  }

  private static void writeRestrictions(UserTable table, JsonGenerator json) throws IOException {
    json.writeObjectField("revoked_shared_tokens", table.restrictions().revokedSharedTokens());
    json.writeBooleanField("log_searches", table.restrictions().logSearches());
  }

  /**
   * The caller is checked against the very table that is changed, and only after that was read. So
   * whatever is stored after the check makes the change start over.
   */
  private CompletableFuture<UserTable> update(ApiRequest request, UserCache.Changer change) {
    return users.update(
        table -> {
          request.standing().stillWanted().orTimeout(CHECK_SECONDS, TimeUnit.SECONDS).join();
          if (!table.isStillAdmin(request.caller())) {
            throw new ProblemException(
                403, "You have lost the right \"admin\" meanwhile. Nothing was changed.");
          }
          return change.apply(table);
        });
  }

  /** Refuses a request that was begun before the last change of its subject, and would undo it. */
  private static UserTable inOrder(
      Tickets.Places ticket, String subject, UserTable before, UserTable after) {
    boolean isLate = ticket.begun() < before.lastChangeOf(subject);
    if (after.equals(before) && isLate) {
      return before;
    }
    if (isLate) {
      throw changedMeanwhile();
    }
    return after.withChangedAt(subject, ticket.now());
  }

  private static ProblemException changedMeanwhile() {
    return new ProblemException(
        409,
        "This was changed after the request had begun. Look at it, and ask anew if you still want"
            + " to. Nothing was changed.");
  }

  private boolean hasEnded(UserTable.Token token) {
    return token.revoked() || token.hasExpired() || token.isOfAnotherSecret(users.secret());
  }

  private CompletableFuture<JsonNode> body(ApiRequest request) {
    return uploads.receiveSmall(request, MAX_BODY_BYTES).thenApply(ApiJson::parseObject);
  }

  private static boolean flag(JsonNode body, String field) {
    if (!body.path(field).isBoolean()) {
      throw new BadInputException('"' + field + "\" is not true or false; give one of the two");
    }
    return body.path(field).booleanValue();
  }

  private static void requireUser(UserTable table, String name) {
    if (!table.users().containsKey(name)) {
      throw new ProblemException(
          404,
          "There is no user \"%s\"; `coref user set` adds one. Nothing was changed."
              .formatted(name));
    }
  }

  private static ProblemException limitReached(long rows, String what) {
    return new ProblemException(
        409, "There are %d %s, which is the limit. Nothing was changed.".formatted(rows, what));
  }
}
