package coref.server.gateway.analysis;

import com.fasterxml.jackson.core.JsonGenerator;
import coref.model.mentions.RelationJson;
import coref.query.index.EntityPreview;
import coref.query.links.LinkReader;
import coref.query.links.LinkReader.LinkPage;
import coref.query.links.NetworkReader;
import coref.query.links.NetworkReader.Network;
import coref.query.links.PathFinder;
import coref.query.links.StatedRelation;
import coref.query.links.Tie;
import coref.server.gateway.endpoints.QueryEndpoints;
import java.io.IOException;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Writes links, paths and networks.
 *
 * @param memory is charged with the ids and relations, which a reply may repeat many times
 */
record LinkJson(LongConsumer memory) {
  private static final int LISTED_FILINGS = 10;
  private static final int LISTED_RELATIONS = 100;
  private static final int LISTED_SKIPPED = 1000;

  /**
   * The filings of both entities come once in an answer, so they have the room of this many links.
   */
  private static final int LISTED_TOGETHER = 40;

  /** For the ids in one list of filings. One long id, repeated for each link, could fill a heap. */
  private static final int LISTED_CHARACTERS = 4096;

  /** About what a relation takes, beside the ids of its mentions and its filing. */
  private static final int RELATION_BYTES = 200;

  void writeLinks(LinkPage page, JsonGenerator json) throws IOException {
    json.writeStringField("id", page.entity());
    json.writeBooleanField("sampled", page.sampled());
    json.writeNumberField("total", page.total());
    if (page.other() != null) {
      json.writeObjectFieldStart("shared_with");
      json.writeStringField("id", page.other());
      writeTie(page.together(), LISTED_TOGETHER, json);
      json.writeEndObject();
    }
    json.writeArrayFieldStart("links");
    for (LinkReader.Link link : page.links().items()) {
      json.writeStartObject();
      json.writeObjectFieldStart("entity");
      QueryEndpoints.writeEntity(link.entity(), json);
      json.writeEndObject();
      writeTie(link.tie(), 1, json);
      if (page.other() != null) {
        json.writeObjectFieldStart("shared_with");
        writeTie(link.tieWithOther(), 1, json);
        json.writeEndObject();
      }
      json.writeEndObject();
    }
    json.writeEndArray();
    QueryEndpoints.writeNext(page.links(), json);
  }

  void writePaths(PathFinder.Paths found, JsonGenerator json) throws IOException {
    json.writeStringField("from", found.from());
    json.writeStringField("to", found.to());
    writeSkipped(found.skipped(), json);
    json.writeBooleanField("more", found.more());
    json.writeArrayFieldStart("paths");
    for (PathFinder.Path path : found.paths()) {
      json.writeStartObject();
      json.writeObjectField("entities", path.entities());
      json.writeArrayFieldStart("documents");
      for (Tie step : path.steps()) {
        writeFilings(step, 1, json);
      }
      json.writeEndArray();
      json.writeArrayFieldStart("relations");
      for (Tie step : path.steps()) {
        writeRelations(step, json);
      }
      json.writeEndArray();
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeArrayFieldStart("entities");
    for (EntityPreview entity : found.entities()) {
      json.writeStartObject();
      QueryEndpoints.writeEntity(entity, json);
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  void writeNetwork(Network network, boolean ofOwners, JsonGenerator json) throws IOException {
    json.writeStringField("id", network.members().get(0).entity().id());
    writeSkipped(network.skipped(), json);
    json.writeArrayFieldStart("entities");
    for (NetworkReader.Member member : network.members()) {
      json.writeStartObject();
      QueryEndpoints.writeEntity(member.entity(), json);
      json.writeNumberField("hops", member.hops());
      if (ofOwners) {
        json.writeBooleanField("ultimate", member.isEnd() && member.hops() > 0);
        json.writeBooleanField("has_unknown_owner", member.namesMissing());
        json.writeFieldName("unknown_owners");
        writeRelations(member.dangling(), json);
      }
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeArrayFieldStart("links");
    for (NetworkReader.Link link : network.links()) {
      json.writeStartObject();
      json.writeStringField("from", link.from());
      json.writeStringField("to", link.to());
      writeTie(link.tie(), 1, json);
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private static void writeSkipped(List<String> skipped, JsonGenerator json) throws IOException {
    json.writeBooleanField("complete", skipped.isEmpty());
    json.writeObjectField("skipped", skipped.subList(0, Math.min(skipped.size(), LISTED_SKIPPED)));
  }

  private void writeTie(Tie tie, int links, JsonGenerator json) throws IOException {
    json.writeNumberField("count", tie.filings().size());
    json.writeFieldName("documents");
    writeFilings(tie, links, json);
    json.writeNumberField("relation_count", tie.relations().size());
    json.writeFieldName("relations");
    writeRelations(tie, json);
  }

  /** Lists as many filings as so many links may have. */
  private void writeFilings(Tie tie, int links, JsonGenerator json) throws IOException {
    json.writeStartArray();
    int room = links * LISTED_CHARACTERS;
    for (String doc : tie.filings().stream().limit((long) links * LISTED_FILINGS).toList()) {
      if (doc.length() <= room) {
        memory.accept(doc.length());
        json.writeString(doc);
        room -= doc.length();
      }
    }
    json.writeEndArray();
  }

  private void writeRelations(Tie tie, JsonGenerator json) throws IOException {
    json.writeStartArray();
    for (StatedRelation relation : tie.relations().stream().limit(LISTED_RELATIONS).toList()) {
      memory.accept(RELATION_BYTES + relation.from().length() + relation.to().length());
      json.writeStartObject();
      json.writeStringField("kind", relation.kind());
      json.writeStringField("direction", relation.outgoing() ? "out" : "in");
      json.writeStringField("from", relation.from());
      json.writeStringField("to", relation.to());
      RelationJson.writeTerms(relation.terms(), json);
      if (relation.doc() != null && relation.doc().length() <= LISTED_CHARACTERS) {
        memory.accept(relation.doc().length());
        json.writeStringField("document", relation.doc());
      }
      if (relation.date() != null) {
        json.writeStringField("date", relation.date());
      }
      json.writeEndObject();
    }
    json.writeEndArray();
  }
}
