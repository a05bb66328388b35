package coref.server.gateway.analysis;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import coref.common.BadInputException;
import coref.model.mentions.MentionJson;
import coref.query.links.HolderReader;
import coref.query.results.ResolvedMention;
import coref.server.gateway.backend.SnapshotSelector;
import coref.server.gateway.endpoints.QueryEndpoints;
import coref.server.gateway.http.ApiJson;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import coref.server.gateway.http.RequestBodyReceiver;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The stored mentions that a file of changes has to read before it can change their relations. */
public record HolderEndpoint(
    SnapshotSelector epochs, RequestBodyReceiver uploads, QueryEndpoints queries) {
  private static final int MAX_BYTES = 512 << 10;

  public CompletableFuture<ApiResponse> post(ApiRequest request) {
    return uploads
        .receiveSmall(request, MAX_BYTES)
        .thenApply(body -> idsIn(ApiJson.parseObject(body)))
        .thenCompose(ids -> answer(request, ids));
  }

  private static List<String> idsIn(JsonNode body) {
    JsonNode ids = body.path("ids");
    if (body.size() != 1
        || !ids.isArray()
        || ids.size() > HolderReader.MAX_IDS
        || !ids.valueStream().allMatch(JsonNode::isTextual)) {
      throw new BadInputException(
          "Expected only \"ids\", as a list of up to %d texts".formatted(HolderReader.MAX_IDS));
    }
    return ids.valueStream().map(id -> MentionJson.checkId(id.textValue())).distinct().toList();
  }

  private CompletableFuture<ApiResponse> answer(ApiRequest request, List<String> ids) {
    return epochs.readLatest(
        request,
        snapshot ->
            queries.answerUncached(
                request,
                snapshot,
                reader -> {
                  HolderReader holders = new HolderReader(reader.shards());
                  return (request.flag("related") ? holders.readRelatedTo(ids) : holders.read(ids))
                      .thenApply(Optional::of);
                },
                HolderEndpoint::write));
  }

  private static void write(HolderReader.Holders holders, JsonGenerator json) throws IOException {
    json.writeArrayFieldStart("mentions");
    for (ResolvedMention holder : holders.mentions()) {
      LinkEndpoints.writeMention(holder.mention(), holder.entity(), json);
    }
    json.writeEndArray();
    json.writeObjectField("erased", holders.erased());
    json.writeObjectField("withdrawn", holders.withdrawn());
  }
}
