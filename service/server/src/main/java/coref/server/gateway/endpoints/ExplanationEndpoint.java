package coref.server.gateway.endpoints;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.base.Throwables;
import coref.model.tuning.Odds;
import coref.query.EntityTooLargeException;
import coref.query.MentionScorer.Alternative;
import coref.query.MentionScorer.EntityScore;
import coref.query.MentionScorer.Explanation;
import coref.query.index.EntityPreview;
import coref.query.results.ResolvedMention;
import coref.server.gateway.backend.SnapshotSelector;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import coref.server.gateway.http.ProblemException;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Says why a mention is in its entity, and in no other. */
public record ExplanationEndpoint(
    SnapshotSelector epochs, QueryEndpoints queries, ScoringExecutor scoringExecutor) {
  private record FactorScore(String name, long score) {}

  public CompletableFuture<ApiResponse> explain(ApiRequest request) {
    return epochs.readLatest(
        request,
        snapshot -> {
          QueryEndpoints.SnapshotQuery<Explanation> query =
              reader ->
                  reader.mention(request.argument()).thenCompose(found -> explain(found, snapshot));
          return queries
              .reading(
                  request, QueryEndpoints.EXPENSIVE_QUERY_ITEMS, query, ExplanationEndpoint::write)
              .apply(snapshot)
              .exceptionallyCompose(ExplanationEndpoint::refuseIfTooLarge);
        });
  }

  private static CompletableFuture<ApiResponse> refuseIfTooLarge(Throwable failure) {
    return Throwables.getRootCause(failure) instanceof EntityTooLargeException tooLarge
        ? completedFuture(new ProblemException(422, tooLarge.getMessage()).toReply())
        : CompletableFuture.failedFuture(failure);
  }

  private CompletableFuture<Optional<Explanation>> explain(
      Optional<ResolvedMention> found, Manifest snapshot) {
    return found.isEmpty()
        ? completedFuture(Optional.empty())
        : scoringExecutor
            .with(snapshot, scorer -> scorer.explain(found.get()))
            .thenApply(Optional::of);
  }

  private static void write(Explanation explanation, JsonGenerator json) throws IOException {
    write(explanation.own(), json);
    Double probability = explanation.probability();
    json.writeObjectField("confidence", probability == null ? null : Odds.confidence(probability));
    json.writeObjectField("matched", explanation.matched());
    json.writeArrayFieldStart("alternatives");
    for (Alternative alternative : explanation.alternatives()) {
      EntityPreview entity = alternative.entityScore().entity();
      json.writeStartObject();
      write(alternative.entityScore(), json);
      json.writeStringField("type", entity.type().label());
      json.writeStringField("name", entity.name());
      json.writeNumberField("size", entity.size());
      QueryEndpoints.writeSources(entity, json);
      json.writeObjectField("attrs", entity.attrs());
      json.writeStringField("mention", alternative.mention());
      json.writeBooleanField("estimated", alternative.entityScore().estimated());
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private static void write(EntityScore entityScore, JsonGenerator json) throws IOException {
    json.writeStringField("entity", entityScore.entity().id());
    json.writeNumberField("gain", entityScore.gain());
    writeTerms(entityScore.terms(), json);
  }

  public static void writeTerms(Map<String, Long> terms, JsonGenerator json) throws IOException {
    json.writeObjectField(
        "terms",
        terms.entrySet().stream()
            .map(term -> new FactorScore(term.getKey(), term.getValue()))
            .toList());
  }
}
