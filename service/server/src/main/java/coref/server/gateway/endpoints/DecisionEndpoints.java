package coref.server.gateway.endpoints;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.cache.CacheBuilder;
import coref.common.BadInputException;
import coref.dataflow.codec.Hashes;
import coref.inference.stages.decisions.DecisionEvent;
import coref.inference.stages.decisions.DecisionState;
import coref.inference.stages.decisions.DecisionState.Status;
import coref.model.Decision;
import coref.query.DecisionReader;
import coref.query.SnapshotReader;
import coref.query.results.PageCursor;
import coref.query.results.ResolvedMention;
import coref.query.results.ResultPage;
import coref.query.suggestions.SuggestionId;
import coref.server.BoundedThreadPool;
import coref.server.gateway.access.AuditTrail;
import coref.server.gateway.backend.Deployment;
import coref.server.gateway.backend.SnapshotSelector;
import coref.server.gateway.decisions.DecisionAdmission;
import coref.server.gateway.decisions.DecisionRequest;
import coref.server.gateway.decisions.EntityDecisionCheck;
import coref.server.gateway.endpoints.QueryEndpoints.SnapshotQuery;
import coref.server.gateway.http.ApiJson;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import coref.server.gateway.http.ProblemException;
import coref.server.gateway.http.RequestBodyReceiver;
import coref.store.export.DecisionJson;
import coref.store.log.AdmissionLog;
import coref.store.log.LogEntry;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Takes the analysts' decision events, and lists what has become of them. */
public final class DecisionEndpoints implements AutoCloseable {
  private static final int MAX_BYTES = 512 << 10;
  private static final int AUTHOR_LENGTH = 256;
  private static final int NOTE_LENGTH = 2000;
  private static final int TIMEOUT_SECONDS = 10;
  private static final int MAX_NOTES = 100;
  private static final int MAX_AUTHORS = 2000;
  private static final int RECENT_DECISIONS = 4096;

  private static final String TOO_MANY_NOTES =
      ("This decision has %d notes already; send it without a note, and beyond %d authors as one of them."
              + " Nothing was stored.")
          .formatted(MAX_NOTES, MAX_AUTHORS);

  private static final String TOO_MANY_AT_ONCE =
      "Many notes or authors of this decision wait for a snapshot; send this again shortly."
          + " Nothing was stored.";

  private final Deployment deployment;
  private final SnapshotSelector epochs;
  private final RequestBodyReceiver uploads;
  private final IngestEndpoint ingest;
  private final QueryEndpoints queries;
  private final AuditTrail audit;
  private final DecisionAdmission admission;
  private final BoundedThreadPool tickets = new BoundedThreadPool("tickets", 4);

  /** Hashes of each author and note that this gateway took while an epoch was the newest. */
  private final Map<DecisionInEpoch, Set<Long>> recentTexts =
      CacheBuilder.newBuilder()
          .maximumSize(RECENT_DECISIONS)
          .expireAfterAccess(Duration.ofHours(1))
          .<DecisionInEpoch, Set<Long>>build()
          .asMap();

  /**
   * A decision event, and its request's place in the order, which may not be drawn yet.
   *
   * @param answers the suggestion that has to be open, or null
   */
  private record DecisionDraft(
      Decision decision,
      List<String> apart,
      Map<String, Long> seen,
      boolean revokes,
      String author,
      String note,
      SuggestionId answers,
      CompletableFuture<Long> place) {
    /** How many authors and notes a decision may have before this one is refused. */
    int limit() {
      return note.isEmpty() ? MAX_AUTHORS : MAX_NOTES;
    }
  }

  private record DecisionInEpoch(Decision decision, long epoch) {}

  public DecisionEndpoints(
      Deployment deployment,
      SnapshotSelector epochs,
      RequestBodyReceiver uploads,
      IngestEndpoint ingest,
      QueryEndpoints queries,
      AuditTrail audit,
      DecisionAdmission admission) {
    this.deployment = deployment;
    this.epochs = epochs;
    this.uploads = uploads;
    this.ingest = ingest;
    this.queries = queries;
    this.audit = audit;
    this.admission = admission;
  }

  public CompletableFuture<ApiResponse> drawTicket(ApiRequest request) {
    return new Tickets(deployment, tickets).drawForDecision();
  }

  public CompletableFuture<ApiResponse> create(ApiRequest request) {
    // Before the body is read, since a slow one must not outrank the requests that begin meanwhile.
    CompletableFuture<Long> place = drawPlace(request);
    return uploads
        .receiveSmall(request, MAX_BYTES)
        .thenApply(DecisionJson::parse)
        .thenCompose(
            json -> {
              DecisionRequest asked = DecisionRequest.parse(json);
              return submit(
                  request,
                  new DecisionDraft(
                      asked.decision(),
                      asked.apart(),
                      asked.seen(),
                      false,
                      author(request, text(json, "author", AUTHOR_LENGTH)),
                      text(json, "note", NOTE_LENGTH),
                      json.hasNonNull("suggestion")
                          ? SuggestionId.parse(json.get("suggestion").asText())
                          : null,
                      place));
            });
  }

  public CompletableFuture<ApiResponse> revoke(ApiRequest request) {
    String author = author(request, checked(request.parameter("author"), "author", AUTHOR_LENGTH));
    return Decision.withId(request.argument())
        .map(
            decision ->
                submit(
                    request,
                    new DecisionDraft(
                        decision, List.of(), Map.of(), true, author, "", null, drawPlace(request))))
        .orElseGet(() -> get(request));
  }

  private CompletableFuture<Long> drawPlace(ApiRequest request) {
    return tickets.call(() -> new Tickets(deployment, tickets).placeOfDecision(request));
  }

  /** A shared token belongs to nobody, so its holder may say who they are. */
  private static String author(ApiRequest request, String claimed) {
    String user = request.caller().user();
    if (user != null && !claimed.isEmpty() && !claimed.equals(user)) {
      throw new ProblemException(
          403,
          "\"author\" is \"%s\", but you are signed in as %s; leave it out. Nothing was stored."
              .formatted(claimed, user));
    }
    return user == null ? claimed : user;
  }

  /** If a mention that this snapshot has is erased meanwhile, the epoch drops the decision. */
  private CompletableFuture<ApiResponse> submit(ApiRequest request, DecisionDraft draft) {
    return epochs
        .readLatest(
            snapshot -> {
              SnapshotReader reader = queries.reader(snapshot, request);
              return objection(draft, snapshot, reader)
                  .thenCompose(
                      objection ->
                          objection.isPresent() || draft.revokes
                              ? completedFuture(objection)
                              : objectionToNotes(draft, reader.decisions(), snapshot.epoch()))
                  .thenCompose(
                      objection ->
                          objection.isPresent()
                              ? completedFuture(objection.get().toReply())
                              : accept(request, draft, snapshot));
            })
        .orTimeout(TIMEOUT_SECONDS, SECONDS);
  }

  private static CompletableFuture<Optional<ProblemException>> objection(
      DecisionDraft draft, Manifest snapshot, SnapshotReader reader) {
    Decision decision = draft.decision;
    if (!decision.isOnEntities()) {
      return reader
          .mention(decision.first())
          .thenCombine(
              reader.mention(decision.second()),
              (first, second) -> rejectionReason(draft, first, second, snapshot.epoch()))
          .thenCompose(
              reason ->
                  reason.isEmpty() || !draft.revokes
                      ? completedFuture(reason)
                      // A decision that waits for a withdrawn mention can be revoked too.
                      : reader
                          .isStoredOrWithdrawn(decision.first())
                          .thenCombine(
                              reader.isStoredOrWithdrawn(decision.second()), Boolean::logicalAnd)
                          .thenApply(areKnown -> reason.filter(it -> !areKnown)));
    }
    if (draft.revokes && decision.epoch() <= snapshot.epoch()) {
      return completedFuture(Optional.empty());
    }
    // A repeat finds the entities merged or split by the decision itself.
    return reader
        .decisions()
        .state(decision)
        .thenCompose(
            state ->
                state.filter(DecisionState::isActive).isPresent()
                    ? completedFuture(objectionToRepeat(decision, snapshot))
                    : new EntityDecisionCheck(decision, draft.apart, draft.seen, snapshot, reader)
                        .objection());
  }

  /**
   * A revocation may wait for a snapshot. The repeat then binds the mentions anew, by what the
   * entities had in the decision's epoch.
   */
  private static Optional<ProblemException> objectionToRepeat(
      Decision decision, Manifest snapshot) {
    if (snapshot.canBindMentionsOf(decision.epoch())) {
      return Optional.empty();
    }
    String detail =
        "This decision stands in the newest snapshot, but cannot be made again: what its entities had"
            + " in epoch %d is no longer known. If it was revoked since, look at them again and"
            + " decide anew. Nothing was stored.";
    return Optional.of(
        new ProblemException(409, detail.formatted(decision.epoch()))
            .member("epoch", snapshot.epoch()));
  }

  /** A snapshot lacks the latest notes, so they have a limit of their own. */
  private CompletableFuture<ApiResponse> accept(
      ApiRequest request, DecisionDraft draft, Manifest snapshot) {
    Set<Long> texts =
        draft.revokes // Old revocations are not kept, so they need no room.
            ? new HashSet<>()
            : recentTexts.computeIfAbsent(
                new DecisionInEpoch(draft.decision, snapshot.epoch()), key -> new HashSet<>());
    long text = Hashes.of(Hashes.of(draft.author), Hashes.of(draft.note));
    boolean isNew;
    synchronized (texts) {
      if (texts.size() >= draft.limit() && !texts.contains(text)) {
        throw ProblemException.overloaded(TOO_MANY_AT_ONCE);
      }
      isNew = texts.add(text);
    }
    CompletableFuture<Void> ended = new CompletableFuture<>();
    return draft
        .place
        .thenCompose(place -> admitAndStore(request, draft, place, snapshot, ended))
        .whenComplete(
            (reply, failure) -> {
              ended.complete(null);
              if (isNew && (failure != null || reply.status() != 200)) {
                synchronized (texts) {
                  texts.remove(text); // No further snapshot may come to make room.
                }
              }
            });
  }

  private CompletableFuture<ApiResponse> admitAndStore(
      ApiRequest request,
      DecisionDraft draft,
      long place,
      Manifest snapshot,
      CompletableFuture<?> ended) {
    DecisionEvent event = attribute(draft, place, snapshot);
    OptionalLong drawn = Tickets.isIn(request) ? OptionalLong.empty() : OptionalLong.of(place);
    return admission
        .admit(AdmissionLog.Entry.of(event), draft.answers, drawn, ended)
        .thenCompose(
            objection ->
                objection.isPresent()
                    ? completedFuture(objection.get().toReply())
                    : record(request, draft).thenCompose(done -> storeIfWanted(request, event)));
  }

  private static Optional<ProblemException> rejectionReason(
      DecisionDraft draft,
      Optional<ResolvedMention> first,
      Optional<ResolvedMention> second,
      long epoch) {
    Decision decision = draft.decision;
    // An id that is not Unicode would be looked up, and stored, as another.
    for (String id : decision.mentions()) {
      Optional<ResolvedMention> found = id.equals(decision.first()) ? first : second;
      if (found.isEmpty() || !found.get().mention().id().equals(id)) {
        String detail =
            "Epoch %d has no mention \"%s\". If it was just sent, wait until a snapshot holds it."
                + " Nothing was stored.";
        return Optional.of(
            new ProblemException(404, detail.formatted(epoch, id)).member("epoch", epoch));
      }
    }
    boolean joins = !draft.revokes && decision.kind() == Decision.Kind.SAME;
    if (joins && first.orElseThrow().mention().type() != second.orElseThrow().mention().type()) {
      String detail =
          "One mention is of a person and the other of a company, so \"same\" contradicts their"
              + " types. If a type is wrong, revise that mention first. Nothing was stored.";
      return Optional.of(new ProblemException(409, detail).member("epoch", epoch));
    }
    return Optional.empty();
  }

  /** Limits are judged here, since nothing that was acknowledged may be dropped. */
  private static CompletableFuture<Optional<ProblemException>> objectionToNotes(
      DecisionDraft draft, DecisionReader decisions, long epoch) {
    return decisions
        .state(draft.decision)
        .thenApply(
            state ->
                state
                    .filter(one -> hasNoRoomFor(draft, one))
                    .map(one -> new ProblemException(409, TOO_MANY_NOTES).member("epoch", epoch)));
  }

  private static boolean hasNoRoomFor(DecisionDraft draft, DecisionState state) {
    List<DecisionEvent.Attribution> kept = new ArrayList<>(state.alsoMade());
    kept.add(state.made());
    return kept.size() >= draft.limit()
        && kept.stream()
            .noneMatch(one -> one.author().equals(draft.author) && one.note().equals(draft.note));
  }

  private CompletableFuture<Void> record(ApiRequest request, DecisionDraft draft) {
    Decision decision = draft.decision;
    Map<String, Object> details = new LinkedHashMap<>();
    details.put("decision", decision.id());
    details.put("kind", decision.kind().label());
    if (decision.isOnEntities()) {
      details.put("entities", decision.entities());
    }
    List<String> mentions = decision.isOnEntities() ? draft.apart : decision.mentions();
    return audit.recordAbout(
        request, draft.revokes ? "revoke_decision" : "decide", details, mentions);
  }

  private static DecisionEvent attribute(DecisionDraft draft, long place, Manifest snapshot) {
    long ticket = place + snapshot.provenance().ticketOffset();
    return new DecisionEvent(
        draft.decision,
        draft.revokes,
        new DecisionEvent.Attribution(ticket, System.currentTimeMillis(), draft.author, draft.note),
        draft.apart);
  }

  /** Asked once the ticket is drawn, so whatever follows the client's giving up has a later one. */
  private CompletableFuture<ApiResponse> storeIfWanted(ApiRequest request, DecisionEvent event) {
    return request.standing().stillWanted().thenCompose(wanted -> store(request, event));
  }

  private CompletableFuture<ApiResponse> store(ApiRequest request, DecisionEvent event) {
    if (request.finished().isComplete()) {
      // The ticket came after the 503, and could outrank what the client has sent since.
      throw ProblemException.unavailable("The request was given up.");
    }
    JsonNode json = DecisionJson.of(event.decision(), event.attribution()).put("status", "pending");
    return ingest.storeDecision(
        LogEntry.of(event), ApiResponse.object(out -> ApiJson.writeAll(json, out)));
  }

  private static String text(JsonNode json, String field, int most) {
    JsonNode value = json.path(field);
    if (!value.isTextual() && !value.isNull() && !value.isMissingNode()) {
      throw new BadInputException('"' + field + "\" is not a string; put its value in quotes");
    }
    return checked(value.textValue(), field, most);
  }

  private static String checked(String text, String field, int most) {
    if (text == null) {
      return "";
    }
    if (text.codePointCount(0, text.length()) > most || !UTF_8.newEncoder().canEncode(text)) {
      throw new BadInputException(
          "\"%s\" is not Unicode of up to %d characters; shorten it".formatted(field, most));
    }
    return text;
  }

  public CompletableFuture<ApiResponse> get(ApiRequest request) {
    SnapshotQuery<DecisionState> query =
        reader ->
            Decision.withId(request.argument())
                .map(reader.decisions()::state)
                .orElseGet(() -> completedFuture(Optional.empty()));
    return queries.answer(
        request, null, 1, query, (found, json) -> ApiJson.writeAll(DecisionJson.of(found), json));
  }

  public CompletableFuture<ApiResponse> list(ApiRequest request) {
    int limit = request.limit(QueryEndpoints.DEFAULT_PAGE_SIZE, SnapshotReader.MAX_LIMIT);
    PageCursor cursor = QueryEndpoints.cursor(request);
    String mention = request.parameter("mention");
    Status status = status(request.parameter("status"));
    SnapshotQuery<ResultPage<DecisionState>> query =
        reader -> reader.decisions().page(mention, status, limit, cursor).thenApply(Optional::of);
    return queries.answer(request, cursor, limit, query, DecisionEndpoints::writePage);
  }

  private static Status status(String label) {
    for (Status status : Status.values()) {
      if (status.label().equals(label)) {
        return status;
      }
    }
    if (label != null) {
      throw new BadInputException(
          "\"status\" is \""
              + label
              + "\"; expected \"held\", \"waiting\", \"contradicted\" or \"revoked\"");
    }
    return null;
  }

  private static void writePage(ResultPage<DecisionState> page, JsonGenerator json)
      throws IOException {
    json.writeObjectField("decisions", page.items().stream().map(DecisionJson::of).toList());
    QueryEndpoints.writeNext(page, json);
  }

  @Override
  public void close() {
    tickets.close();
    admission.close();
  }
}
