package coref.server.gateway.analysis;

import com.fasterxml.jackson.core.JsonGenerator;
import coref.query.SnapshotReader;
import coref.query.results.PageCursor;
import coref.query.results.ResultPage;
import coref.query.sources.SourceCount;
import coref.server.gateway.endpoints.QueryEndpoints;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Lists the sources. */
public record SourceEndpoint(QueryEndpoints queries) {
  public CompletableFuture<ApiResponse> list(ApiRequest request) {
    int limit = request.limit(SnapshotReader.MAX_LIMIT, SnapshotReader.MAX_LIMIT);
    PageCursor cursor = QueryEndpoints.cursor(request);
    return queries.<ResultPage<SourceCount>>answer(
        request,
        cursor,
        QueryEndpoints.EXPENSIVE_QUERY_ITEMS,
        reader -> reader.sources().list(limit, cursor).thenApply(Optional::of),
        SourceEndpoint::write);
  }

  private static void write(ResultPage<SourceCount> page, JsonGenerator json) throws IOException {
    json.writeObjectField("sources", page.items());
    QueryEndpoints.writeNext(page, json);
  }
}
