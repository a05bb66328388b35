package coref.server.gateway;

import com.fasterxml.jackson.core.JsonGenerator;
import coref.inference.rows.Quarantined;
import coref.store.answers.Cursor;
import coref.store.answers.Page;
import coref.store.answers.QuarantinedMention;
import coref.store.answers.SnapshotReader;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Lists the mentions that made epochs fail. */
final class QuarantineListing {
  private final Queries queries;

  QuarantineListing(Queries queries) {
    this.queries = queries;
  }

  CompletableFuture<Reply> list(Request request) {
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
