package coref.server.gateway.endpoints;

import com.fasterxml.jackson.core.JsonGenerator;
import coref.inference.schema.Quarantined;
import coref.query.SnapshotReader;
import coref.query.results.Cursor;
import coref.query.results.Page;
import coref.query.results.QuarantinedMention;
import coref.server.gateway.http.Reply;
import coref.server.gateway.http.Request;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Lists the mentions that made epochs fail. */
public final class QuarantineListing {
  private final Queries queries;

  public QuarantineListing(Queries queries) {
    this.queries = queries;
  }

  public CompletableFuture<Reply> list(Request request) {
    int limit = request.limit(Queries.PAGE, SnapshotReader.MAX_LIMIT);
    Cursor cursor = Queries.cursor(request);
    Queries.Question<Page<QuarantinedMention>> question =
        reader -> reader.quarantine(limit, cursor).thenApply(Optional::of);
    return queries.answer(request, cursor, limit, question, QuarantineListing::write);
  }

  private static void write(Page<QuarantinedMention> page, JsonGenerator json) throws IOException {
    json.writeArrayFieldStart("mentions");
    for (QuarantinedMention mention : page.items()) {
      json.writeStartObject();
      json.writeStringField("id", mention.id());
      json.writeStringField("entity", mention.entity());
      json.writeBooleanField("failed_alone", mention.reason().failedAt() != Quarantined.SUSPECT);
      json.writeStringField("error", mention.reason().error());
      json.writeEndObject();
    }
    json.writeEndArray();
    Queries.writeNext(page, json);
  }
}
