package coref.server.gateway.analysis;

import com.fasterxml.jackson.core.JsonGenerator;
import coref.model.mentions.MentionJson;
import coref.query.SnapshotReader;
import coref.query.links.DocumentReader;
import coref.query.links.DocumentReader.DocumentPage;
import coref.query.links.LinkReader;
import coref.query.links.LinkReader.LinkPage;
import coref.query.links.LinkReader.LinkRequest;
import coref.query.results.PageCursor;
import coref.server.gateway.endpoints.QueryEndpoints;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Whom a filing names, and who is named together with an entity. */
public record LinkEndpoints(QueryEndpoints queries, Executor executor) {
  private static final int LISTED_FILINGS = 10;

  /**
   * The filings of both entities come once in an answer, so they have the room of this many links.
   */
  private static final int LISTED_TOGETHER = 40;

  /** For the ids in one list of filings. One long id, repeated for each link, could fill a heap. */
  private static final int LISTED_CHARACTERS = 4096;

  public CompletableFuture<ApiResponse> document(ApiRequest request) {
    int limit = request.limit(QueryEndpoints.DEFAULT_PAGE_SIZE, SnapshotReader.MAX_LIMIT);
    PageCursor cursor = QueryEndpoints.cursor(request);
    return queries.<DocumentPage>answer(
        request,
        cursor,
        limit,
        reader -> new DocumentReader(reader).read(request.argument(), limit, cursor),
        (page, json) -> writeDocument(request.argument(), page, json));
  }

  public CompletableFuture<ApiResponse> links(ApiRequest request) {
    String type = request.parameter("type");
    LinkRequest wanted =
        new LinkRequest(
            request.argument(),
            type == null ? null : MentionJson.type(type),
            request.parameter("shared_with"),
            request.limit(QueryEndpoints.DEFAULT_PAGE_SIZE, SnapshotReader.MAX_LIMIT),
            QueryEndpoints.cursor(request));
    return queries.answer(
        request,
        wanted.cursor(),
        QueryEndpoints.EXPENSIVE_QUERY_ITEMS,
        reader -> new LinkReader(reader, executor).read(wanted),
        LinkEndpoints::writeLinks);
  }

  private static void writeDocument(String id, DocumentPage page, JsonGenerator json)
      throws IOException {
    json.writeStringField("id", id);
    json.writeNumberField("size", page.size());
    json.writeBooleanField("sampled", !page.complete());
    json.writeArrayFieldStart("mentions");
    for (DocumentReader.NamedMention named : page.mentions().items()) {
      json.writeStartObject();
      json.writeFieldName("mention");
      MentionJson.write(named.mention(), json);
      json.writeStringField("entity", named.entity());
      json.writeEndObject();
    }
    json.writeEndArray();
    QueryEndpoints.writeNext(page.mentions(), json);
  }

  private static void writeLinks(LinkPage page, JsonGenerator json) throws IOException {
    json.writeStringField("id", page.entity());
    json.writeBooleanField("sampled", page.sampled());
    json.writeNumberField("total", page.total());
    if (page.other() != null) {
      json.writeObjectFieldStart("shared_with");
      json.writeStringField("id", page.other());
      writeFilings(page.together(), LISTED_TOGETHER, json);
      json.writeEndObject();
    }
    json.writeArrayFieldStart("links");
    for (LinkReader.Link link : page.links().items()) {
      json.writeStartObject();
      json.writeObjectFieldStart("entity");
      QueryEndpoints.writeEntity(link.entity(), json);
      json.writeEndObject();
      writeFilings(link.filings(), 1, json);
      if (page.other() != null) {
        json.writeObjectFieldStart("shared_with");
        writeFilings(link.filingsWithOther(), 1, json);
        json.writeEndObject();
      }
      json.writeEndObject();
    }
    json.writeEndArray();
    QueryEndpoints.writeNext(page.links(), json);
  }

  /** Lists as many filings as so many links may have. */
  private static void writeFilings(Set<String> filings, int links, JsonGenerator json)
      throws IOException {
    json.writeNumberField("count", filings.size());
    json.writeArrayFieldStart("documents");
    int room = links * LISTED_CHARACTERS;
    for (String doc : filings.stream().limit((long) links * LISTED_FILINGS).toList()) {
      if (doc.length() <= room) {
        json.writeString(doc);
        room -= doc.length();
      }
    }
    json.writeEndArray();
  }
}
