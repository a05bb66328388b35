package coref.batch.registers;

import static coref.batch.registers.FollowTheMoney.values;

import com.fasterxml.jackson.databind.JsonNode;
import coref.common.BadInputException;
import coref.model.mentions.Relation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** A file of FollowTheMoney. A relation is an entity of its own, or lies nested in its ends. */
public final class FollowTheMoneyRegister implements RegisterFile {
  /** The kind of a schema's relations, and the properties that hold their ends. */
  private record EdgeSchema(String kind, String from, String to) {}

  private static final Map<String, EdgeSchema> EDGES =
      Map.of(
          "Ownership", new EdgeSchema(Relation.OWNS, "owner", "asset"),
          "Directorship", new EdgeSchema(Relation.DIRECTS, "director", "organization"),
          "Membership", new EdgeSchema("member_of", "member", "organization"),
          "Employment", new EdgeSchema("works_for", "employee", "employer"),
          "Representation", new EdgeSchema("represents", "agent", "client"),
          "Family", new EdgeSchema("family", "person", "relative"),
          "Associate", new EdgeSchema("associate", "person", "associate"),
          "Succession", new EdgeSchema("succeeded_by", "predecessor", "successor"),
          "UnknownLink", new EdgeSchema("linked", "subject", "object"));

  private final RegisterRelations relations = new RegisterRelations();
  private final Map<String, List<Edge>> changedRelations = new HashMap<>();

  /** Null before the first record. */
  private Boolean isDelta;

  @Override
  public boolean beginsDelta(JsonNode line) {
    return FollowTheMoney.isDelta(line);
  }

  @Override
  public void survey(JsonNode line) {
    JsonNode entity = entityOf(line);
    if (isDelta == null) {
      isDelta = beginsDelta(line);
    }
    if (isDeletion(line)) {
      changedRelations.remove(idOf(entity));
    } else {
      relations.addRecord(idOf(entity), FollowTheMoney.typeOf(entity));
      findEdges(entity);
    }
  }

  private static String idOf(JsonNode entity) {
    return entity.path("id").asText("").strip();
  }

  private static JsonNode entityOf(JsonNode line) {
    return FollowTheMoney.isDelta(line) ? line.get("entity") : line;
  }

  private static boolean isDeletion(JsonNode line) {
    return FollowTheMoney.isDelta(line) && line.get("op").asText().equalsIgnoreCase("DEL");
  }

  private void findEdges(JsonNode entity) {
    JsonNode properties = entity.path("properties");
    EdgeSchema schema = EDGES.get(entity.path("schema").asText());
    String id = idOf(entity);
    if (schema != null) {
      addEdges(id.isEmpty() ? null : id, schema, properties);
    }
    ids(properties, "parent").stream()
        .filter(it -> !it.isEmpty())
        .forEach(parent -> addParent(id, parent));
    ids(properties, "subsidiaries").stream()
        .filter(it -> !it.isEmpty())
        .forEach(child -> addParent(child, id));
    properties
        .valueStream()
        .flatMap(JsonNode::valueStream)
        .filter(JsonNode::isObject)
        .forEach(this::findEdges);
  }

  private void addEdges(String id, EdgeSchema schema, JsonNode properties) {
    Relation.Terms terms = termsOf(properties);
    List<Edge> edges = new ArrayList<>();
    for (String from : ids(properties, schema.from)) {
      for (String to : ids(properties, schema.to)) {
        edges.add(new Edge(from, new Relation(to, /* outgoing= */ true, schema.kind, terms, id)));
      }
    }
    edges.forEach(edge -> relations.add(edge.holder(), edge.relation()));
    if (isDelta && id != null) {
      changedRelations.put(id, edges.stream().filter(Edge::hasBothEnds).toList());
    }
  }

  private void addParent(String subsidiary, String parent) {
    Relation.Terms terms = new StatedTerms().role("parent").build();
    relations.add(subsidiary, new Relation(parent, /* outgoing= */ false, Relation.OWNS, terms));
  }

  private static Relation.Terms termsOf(JsonNode properties) {
    StatedTerms terms = new StatedTerms();
    Stream.of("role", "relationship", "ownershipType")
        .flatMap(name -> values(properties, name).sorted())
        .forEach(terms::role);
    values(properties, "percentage").sorted().forEach(terms::share);
    values(properties, "startDate").sorted().forEach(terms::start);
    values(properties, "endDate").sorted().forEach(terms::end);
    return terms.build();
  }

  /** A property has an entity's id, or the entity itself. A missing one gives one empty id. */
  private static List<String> ids(JsonNode properties, String name) {
    JsonNode ends = properties.path(name);
    return (ends.isArray() && !ends.isEmpty() ? ends.valueStream() : Stream.of(ends))
        .map(end -> (end.isObject() ? end.path("id") : end).asText("").strip())
        .toList();
  }

  @Override
  public List<String> endSurvey() {
    List<String> notes = relations.assign();
    // The ends that a delta lacks may be stored.
    return changedRelations.isEmpty() ? notes : List.of();
  }

  @Override
  public Map<String, List<Edge>> changedRelations() {
    return changedRelations;
  }

  @Override
  public Optional<Party> read(JsonNode line) {
    if (FollowTheMoney.isDelta(line) && !isDelta) {
      throw new BadInputException(
          "this is a line of a delta, and the file's first is not; send the delta as a file of its own");
    }
    Party party = FollowTheMoney.read(line);
    return EDGES.containsKey(party.first("type"))
        ? Optional.empty()
        : Optional.of(relations.addTo(party));
  }
}
