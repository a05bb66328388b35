package coref.server.gateway.endpoints;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import coref.inference.stages.decisions.Ruling;
import coref.inference.stages.decisions.Verdict;
import coref.inference.stages.decisions.Verdict.Status;
import coref.model.Decision;
import coref.model.mentions.BadInputException;
import coref.query.SnapshotReader;
import coref.query.results.Cursor;
import coref.query.results.Page;
import coref.query.results.Resolved;
import coref.server.Pool;
import coref.server.gateway.backend.Deployment;
import coref.server.gateway.backend.Epochs;
import coref.server.gateway.endpoints.Queries.Question;
import coref.server.gateway.http.Json;
import coref.server.gateway.http.Problem;
import coref.server.gateway.http.Reply;
import coref.server.gateway.http.Request;
import coref.server.gateway.http.Uploads;
import coref.store.export.DecisionJson;
import coref.store.log.Batch;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Takes the analysts' rulings, and lists what has become of them. */
public final class DecisionEndpoints implements AutoCloseable {
  private static final int MOST_BYTES = 64 << 10;
  private static final int AUTHOR_LENGTH = 256;
  private static final int NOTE_LENGTH = 2000;
  private static final int PATIENCE_SECONDS = 10;

  private final Deployment deployment;
  private final Epochs epochs;
  private final Uploads uploads;
  private final Ingest ingest;
  private final Queries queries;
  private final Pool tickets = new Pool("tickets", 4);

  /** A ruling that has no ticket yet. */
  private record Draft(Decision decision, boolean revokes, String author, String note) {}

  public DecisionEndpoints(
      Deployment deployment, Epochs epochs, Uploads uploads, Ingest ingest, Queries queries) {
    this.deployment = deployment;
    this.epochs = epochs;
    this.uploads = uploads;
    this.ingest = ingest;
    this.queries = queries;
  }

  public CompletableFuture<Reply> make(Request request) {
    return uploads
        .receiveSmall(request.http(), MOST_BYTES)
        .thenApply(DecisionJson::parse)
        .thenCompose(
            json ->
                rule(
                    request,
                    new Draft(
                        DecisionJson.decisionIn(json),
                        false,
                        text(json, "author", AUTHOR_LENGTH),
                        text(json, "note", NOTE_LENGTH))));
  }

  public CompletableFuture<Reply> revoke(Request request) {
    String author = checked(request.parameter("author"), "author", AUTHOR_LENGTH);
    return Decision.withId(request.argument())
        .map(decision -> rule(request, new Draft(decision, true, author, "")))
        .orElseGet(() -> get(request));
  }

  /** Mentions are never deleted, so those that this snapshot has will be in all that follow. */
  private CompletableFuture<Reply> rule(Request request, Draft draft) {
    return epochs
        .readLatest(
            snapshot -> {
              SnapshotReader reader = queries.reader(snapshot);
              return reader
                  .mention(draft.decision.first())
                  .thenCombine(
                      reader.mention(draft.decision.second()),
                      (first, second) -> objection(draft, first, second, snapshot.epoch()))
                  .thenCompose(
                      objection ->
                          objection.isPresent()
                              ? completedFuture(objection.get().toReply())
                              : tickets
                                  .call(() -> sign(draft, snapshot))
                                  .thenCompose(ruling -> store(request, ruling)));
            })
        .orTimeout(PATIENCE_SECONDS, SECONDS);
  }

  private static Optional<Problem> objection(
      Draft draft, Optional<Resolved> first, Optional<Resolved> second, long epoch) {
    Decision decision = draft.decision;
    // An id that is not Unicode would be looked up, and stored, as another.
    for (String id : decision.mentions()) {
      Optional<Resolved> found = id.equals(decision.first()) ? first : second;
      if (found.isEmpty() || !found.get().mention().id().equals(id)) {
        String detail =
            "Epoch %d has no mention \"%s\". If it was just sent, wait until a snapshot holds it."
                + " Nothing was stored.";
        return Optional.of(new Problem(404, detail.formatted(epoch, id)).member("epoch", epoch));
      }
    }
    boolean joins = !draft.revokes && decision.kind() == Decision.Kind.SAME;
    if (joins && first.orElseThrow().mention().type() != second.orElseThrow().mention().type()) {
      String detail =
          "One mention is of a person and the other of a company, so \"same\" contradicts their"
              + " types. If a type is wrong, revise that mention first. Nothing was stored.";
      return Optional.of(new Problem(409, detail).member("epoch", epoch));
    }
    return Optional.empty();
  }

  private Ruling sign(Draft draft, Manifest snapshot) throws IOException {
    long ticket =
        deployment.storage().pointer().nextTicket() + snapshot.provenance().ticketOffset();
    return new Ruling(
        draft.decision,
        draft.revokes,
        new Ruling.Signature(ticket, System.currentTimeMillis(), draft.author, draft.note));
  }

  private CompletableFuture<Reply> store(Request request, Ruling ruling) {
    if (request.finished().isComplete()) {
      // The ticket came after the 503, and could outrank what the client has sent since.
      throw Problem.unavailable("The request was given up.");
    }
    JsonNode json = DecisionJson.of(ruling.decision(), ruling.signature()).put("status", "pending");
    return ingest.ruling(Batch.of(ruling), Reply.object(out -> Json.writeAll(json, out)));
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

  public CompletableFuture<Reply> get(Request request) {
    Question<Verdict> question =
        reader ->
            Decision.withId(request.argument())
                .map(reader.decisions()::verdict)
                .orElseGet(() -> completedFuture(Optional.empty()));
    return queries.answer(
        request, null, 1, question, (found, json) -> Json.writeAll(DecisionJson.of(found), json));
  }

  public CompletableFuture<Reply> list(Request request) {
    int limit = request.limit(Queries.PAGE, SnapshotReader.MAX_LIMIT);
    Cursor cursor = Queries.cursor(request);
    String mention = request.parameter("mention");
    Status status = status(request.parameter("status"));
    Question<Page<Verdict>> question =
        reader -> reader.decisions().page(mention, status, limit, cursor).thenApply(Optional::of);
    return queries.answer(request, cursor, limit, question, DecisionEndpoints::writePage);
  }

  private static Status status(String label) {
    for (Status status : Status.values()) {
      if (status.label().equals(label)) {
        return status;
      }
    }
    if (label != null) {
      throw new BadInputException(
          "\"status\" is \"" + label + "\"; expected \"held\", \"contradicted\" or \"revoked\"");
    }
    return null;
  }

  private static void writePage(Page<Verdict> page, JsonGenerator json) throws IOException {
    json.writeObjectField("decisions", page.items().stream().map(DecisionJson::of).toList());
    Queries.writeNext(page, json);
  }

  @Override
  public void close() {
    tickets.close();
  }
}
