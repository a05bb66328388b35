package coref.server.gateway.analysis;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.core.JsonGenerator;
import coref.inference.confidence.Doubt;
import coref.model.Decision;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import coref.model.tuning.Odds;
import coref.query.index.EntityPreview;
import coref.query.results.PageCursor;
import coref.query.results.ResultPage;
import coref.query.suggestions.DoubtFinder;
import coref.query.suggestions.QuestionReader;
import coref.query.suggestions.QuestionReader.DrawnQuestion;
import coref.query.suggestions.ReviewQueue;
import coref.query.suggestions.Suggestion;
import coref.query.suggestions.SuggestionId;
import coref.server.gateway.backend.SnapshotSelector;
import coref.server.gateway.endpoints.ExplanationEndpoint;
import coref.server.gateway.endpoints.QueryEndpoints;
import coref.server.gateway.endpoints.ScoringExecutor;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;

/**
 * The merges and cuts that are worth a look: those of one entity, the review queue, or a random
 * draw.
 */
public record SuggestionEndpoint(
    SnapshotSelector epochs, QueryEndpoints queries, ScoringExecutor scoring) {
  public CompletableFuture<ApiResponse> list(ApiRequest request) {
    String entity = request.parameter("entity");
    int limit = request.limit(ReviewQueue.MAX_LIMIT, ReviewQueue.MAX_LIMIT);
    PageCursor cursor = QueryEndpoints.cursor(request);
    SnapshotSelector.SnapshotHandler reading =
        snapshot ->
            queries
                .reading(
                    request,
                    QueryEndpoints.EXPENSIVE_QUERY_ITEMS,
                    reader -> page(snapshot, entity, limit, cursor),
                    SuggestionEndpoint::writePage)
                .apply(snapshot);
    return cursor == null
        ? epochs.readLatest(request, reading)
        : epochs.readWholeAt(request, cursor.epoch(), reading);
  }

  private CompletableFuture<Optional<ResultPage<Suggestion>>> page(
      Manifest snapshot, String entity, int limit, PageCursor cursor) {
    if (snapshot.resolution().mentions() == 0) {
      return completedFuture(
          entity == null ? Optional.of(new ResultPage<>(List.of(), null)) : Optional.empty());
    }
    return withFinder(
        snapshot,
        finder ->
            entity == null
                ? new ReviewQueue(finder).all(limit, cursor).thenApply(Optional::of)
                : new ReviewQueue(finder).of(entity, limit, cursor));
  }

  /** Whether the snapshot makes the suggestion. */
  public CompletableFuture<Boolean> isMadeBy(Manifest snapshot, SuggestionId id) {
    return page(snapshot, id.entity(), ReviewQueue.MAX_LIMIT, null)
        .thenApply(
            page ->
                page.stream()
                    .flatMap(it -> it.items().stream())
                    .map(Suggestion::id)
                    .anyMatch(id::equals));
  }

  /** Each request draws anew, so its answer is not cached. */
  public CompletableFuture<ApiResponse> questions(ApiRequest request) {
    int limit = request.limit(QuestionReader.MAX_LIMIT, QuestionReader.MAX_LIMIT);
    return epochs.readLatest(
        request,
        snapshot ->
            draw(snapshot, limit)
                .thenApply(
                    drawn -> ApiResponse.object(json -> writeQuestions(snapshot, drawn, json))));
  }

  private CompletableFuture<List<DrawnQuestion>> draw(Manifest snapshot, int limit) {
    long seed = ThreadLocalRandom.current().nextLong();
    return snapshot.resolution().mentions() == 0
        ? completedFuture(List.of())
        : withFinder(snapshot, finder -> new QuestionReader(finder).draw(limit, seed));
  }

  private <T> CompletableFuture<T> withFinder(
      Manifest snapshot, Function<DoubtFinder, CompletableFuture<T>> work) {
    return scoring.with(
        snapshot,
        scorer ->
            work.apply(new DoubtFinder(queries.reader(snapshot), scorer, scoring.executor())));
  }

  private static void writeQuestions(
      Manifest snapshot, List<DrawnQuestion> questions, JsonGenerator json) throws IOException {
    json.writeNumberField("epoch", snapshot.epoch());
    json.writeArrayFieldStart("questions");
    for (DrawnQuestion drawn : questions) {
      json.writeStartObject();
      json.writeStringField("id", drawn.question().id());
      json.writeObjectField("entities", drawn.entities());
      writeMentions("first", drawn.question().first(), json);
      writeMentions("second", drawn.question().second(), json);
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private static void writeMentions(String field, List<Mention> mentions, JsonGenerator json)
      throws IOException {
    json.writeArrayFieldStart(field);
    for (Mention mention : mentions) {
      MentionJson.write(mention, json);
    }
    json.writeEndArray();
  }

  private static void writePage(ResultPage<Suggestion> page, JsonGenerator json)
      throws IOException {
    json.writeArrayFieldStart("suggestions");
    for (Suggestion suggestion : page.items()) {
      json.writeStartObject();
      write(suggestion, json);
      json.writeEndObject();
    }
    json.writeEndArray();
    QueryEndpoints.writeNext(page, json);
  }

  private static void write(Suggestion suggestion, JsonGenerator json) throws IOException {
    Doubt doubt = suggestion.doubt();
    json.writeStringField("id", suggestion.id().text());
    json.writeStringField("kind", doubt.kind().label());
    json.writeArrayFieldStart("entities");
    for (EntityPreview entity : suggestion.entities()) {
      json.writeStartObject();
      QueryEndpoints.writeEntity(entity, json);
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeNumberField("confidence", Odds.confidence(doubt.confidence()));
    json.writeStringField("reason", doubt.reason().label());
    json.writeObjectField("mentions", suggestion.mentions());
    if (doubt.kind() == Decision.Kind.DIFFERENT) {
      json.writeObjectField("apart", suggestion.apart());
      json.writeNumberField("apart_size", suggestion.apartSize());
    }
    ExplanationEndpoint.writeTerms(doubt.terms(), json);
  }
}
