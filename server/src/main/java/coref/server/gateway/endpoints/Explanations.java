package coref.server.gateway.endpoints;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.base.Throwables;
import coref.query.EntityTooLargeException;
import coref.query.Scorer.Alternative;
import coref.query.Scorer.Explanation;
import coref.query.Scorer.Fit;
import coref.query.index.Entity;
import coref.query.results.Resolved;
import coref.server.gateway.backend.Epochs;
import coref.server.gateway.http.Problem;
import coref.server.gateway.http.Reply;
import coref.server.gateway.http.Request;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Says why a mention is in its entity, and in no other. */
public record Explanations(Epochs epochs, Queries queries, Scorers scorers) {
  private record Term(String name, long score) {}

  public CompletableFuture<Reply> explain(Request request) {
    return epochs.readLatest(
        snapshot -> {
          Queries.Question<Explanation> question =
              reader ->
                  reader.mention(request.argument()).thenCompose(found -> explain(found, snapshot));
          return queries
              .reading(request, Queries.MANY, question, Explanations::write)
              .apply(snapshot)
              .exceptionallyCompose(Explanations::refuseIfTooLarge);
        });
  }

  private static CompletableFuture<Reply> refuseIfTooLarge(Throwable failure) {
    return Throwables.getRootCause(failure) instanceof EntityTooLargeException tooLarge
        ? completedFuture(new Problem(422, tooLarge.getMessage()).toReply())
        : CompletableFuture.failedFuture(failure);
  }

  private CompletableFuture<Optional<Explanation>> explain(
      Optional<Resolved> found, Manifest snapshot) {
    return found.isEmpty()
        ? completedFuture(Optional.empty())
        : scorers.with(snapshot, scorer -> scorer.explain(found.get())).thenApply(Optional::of);
  }

  private static void write(Explanation explanation, JsonGenerator json) throws IOException {
    write(explanation.own(), json);
    json.writeArrayFieldStart("alternatives");
    for (Alternative alternative : explanation.alternatives()) {
      Entity entity = alternative.fit().entity();
      json.writeStartObject();
      write(alternative.fit(), json);
      json.writeStringField("type", entity.type().label());
      json.writeStringField("name", entity.name());
      json.writeNumberField("size", entity.size());
      json.writeObjectField("attrs", entity.attrs());
      json.writeStringField("mention", alternative.mention());
      json.writeBooleanField("estimated", alternative.fit().estimated());
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private static void write(Fit fit, JsonGenerator json) throws IOException {
    json.writeStringField("entity", fit.entity().id());
    json.writeNumberField("gain", fit.gain());
    json.writeObjectField(
        "terms",
        fit.terms().entrySet().stream()
            .map(term -> new Term(term.getKey(), term.getValue()))
            .toList());
  }
}
