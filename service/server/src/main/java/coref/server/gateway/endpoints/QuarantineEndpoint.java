package coref.server.gateway.endpoints;

import com.fasterxml.jackson.core.JsonGenerator;
import coref.inference.schema.QuarantineEntry;
import coref.query.SnapshotReader;
import coref.query.results.PageCursor;
import coref.query.results.QuarantinedMention;
import coref.query.results.ResultPage;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Lists the mentions that made epochs fail. */
public final class QuarantineEndpoint {
  private final QueryEndpoints queries;

  public QuarantineEndpoint(QueryEndpoints queries) {
    this.queries = queries;
  }

  public CompletableFuture<ApiResponse> list(ApiRequest request) {
    int limit = request.limit(QueryEndpoints.DEFAULT_PAGE_SIZE, SnapshotReader.MAX_LIMIT);
    PageCursor cursor = QueryEndpoints.cursor(request);
    QueryEndpoints.SnapshotQuery<ResultPage<QuarantinedMention>> query =
        reader -> reader.quarantine(limit, cursor).thenApply(Optional::of);
    return queries.answer(request, cursor, limit, query, QuarantineEndpoint::write);
  }

  private static void write(ResultPage<QuarantinedMention> page, JsonGenerator json)
      throws IOException {
    json.writeArrayFieldStart("mentions");
    for (QuarantinedMention mention : page.items()) {
      json.writeStartObject();
      json.writeStringField("id", mention.id());
      json.writeStringField("entity", mention.entity());
      json.writeBooleanField(
          "failed_alone", mention.reason().failedAt() != QuarantineEntry.SUSPECT);
      json.writeStringField("error", mention.reason().error());
      json.writeEndObject();
    }
    json.writeEndArray();
    QueryEndpoints.writeNext(page, json);
  }
}
