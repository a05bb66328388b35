package coref.cli.links;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import coref.cli.client.SearchResultPrinter;
import coref.model.mentions.Relation;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Lays out one answer about links for an analyst. */
final class LinkPrinter {
  private static final int SHOWN_SKIPPED = 10;

  private final PrintWriter out;
  private final JsonNode answer;
  private final Map<String, JsonNode> entities = new HashMap<>();

  LinkPrinter(PrintWriter out, JsonNode answer) {
    this.out = out;
    this.answer = answer;
    answer.path("entities").forEach(entity -> entities.put(entity.path("id").asText(), entity));
  }

  void printLinks() {
    heading("Links of " + answer.path("id").asText());
    for (JsonNode link : answer.path("links")) {
      line(0, describe(link.path("entity")));
      printTie(1, link, answer.path("id"), link.path("entity"));
    }
    if (answer.path("links").isEmpty()) {
      line(0, "None.");
    }
    if (answer.path("sampled").asBoolean()) {
      line(0, "The entity is so large that it was read in parts. A link may come once for each.");
    }
    if (answer.hasNonNull("next")) {
      line(0, "There may be more; leave out --limit to see all.");
    }
  }

  void printPaths() {
    heading("Paths from " + describe(answer.path("from")) + " to " + describe(answer.path("to")));
    for (JsonNode path : answer.path("paths")) {
      JsonNode ids = path.path("entities");
      int hops = ids.size() - 1;
      line(0, "");
      line(0, hops + (hops == 1 ? " hop" : " hops"));
      for (int i = 0; i <= hops; i++) {
        line(1, describe(ids.path(i)));
        printFilings(2, path.path("documents").path(i), 0);
        for (JsonNode relation : path.path("relations").path(i)) {
          line(2, sentence(relation, ids.path(i), ids.path(i + 1)));
        }
      }
    }
    if (answer.path("paths").isEmpty()) {
      line(0, "None was found.");
    }
    if (answer.path("more").asBoolean()) {
      line(0, "");
      line(0, "There are more, none of them shorter; --limit shows them.");
    }
    printSkipped();
  }

  void printNetwork() {
    heading("Network of " + describe(answer.path("id")));
    for (JsonNode entity : answer.path("entities")) {
      line(1, entity.path("hops") + "  " + describe(entity));
    }
    line(0, "");
    line(0, "Links: " + answer.path("links").size());
    for (JsonNode link : answer.path("links")) {
      line(1, describe(link.path("from")) + " - " + describe(link.path("to")));
      printTie(2, link, link.path("from"), link.path("to"));
    }
    printSkipped();
  }

  void printOwners() {
    Map<String, List<JsonNode>> linksTo = new HashMap<>();
    for (JsonNode link : answer.path("links")) {
      linksTo.computeIfAbsent(link.path("to").asText(), absent -> new ArrayList<>()).add(link);
    }
    String id = answer.path("id").asText();
    heading("Owners of " + describe(answer.path("id")));
    printOwners(id, linksTo, new HashSet<>(Set.of(id)), new HashSet<>(Set.of(id)));
    if (linksTo.isEmpty()
        && !entities.get(id).path("has_unknown_owner").asBoolean()
        && answer.path("complete").asBoolean()) {
      line(1, "No filing states an owner.");
    }
    printSkipped();
  }

  /**
   * An entity's owners are listed once, at the place where it is nearest to the top of the page.
   */
  private void printOwners(
      String owned, Map<String, List<JsonNode>> linksTo, Set<String> chain, Set<String> listed) {
    int depth = chain.size();
    JsonNode unknown = entities.get(owned).path("unknown_owners");
    if (unknown.isEmpty() && entities.get(owned).path("has_unknown_owner").asBoolean()) {
      line(2 * depth - 1, "Unknown: it has or had an owner that cannot be shown");
    }
    for (JsonNode relation : unknown) {
      line(
          2 * depth - 1,
          "Unknown: the mention " + relation.path("from").asText() + " is not stored");
      line(2 * depth, Relation.OWNS + terms(relation));
    }
    for (JsonNode link : linksTo.getOrDefault(owned, List.of())) {
      String id = link.path("from").asText();
      JsonNode owner = entities.get(id);
      boolean listsOwners = owner.path("hops").asInt() == depth && listed.add(id);
      String remark =
          chain.contains(id)
              ? "closes a cycle"
              : owner.path("ultimate").asBoolean()
                  ? "no owner is stated"
                  : listsOwners ? "" : "its owners are listed elsewhere";
      line(2 * depth - 1, describe(owner) + (remark.isEmpty() ? "" : "  [" + remark + "]"));
      printRelations(2 * depth, link, relation -> Relation.OWNS + terms(relation));
      if (listsOwners) {
        chain.add(id);
        printOwners(id, linksTo, chain, listed);
        chain.remove(id);
      }
    }
  }

  private void heading(String text) {
    line(0, text + " in epoch " + answer.path("epoch"));
  }

  private void printSkipped() {
    if (!answer.path("complete").asBoolean()) {
      JsonNode skipped = answer.path("skipped");
      line(0, "");
      line(0, "Not complete. Not all links of these were followed, for their size or the limit:");
      skipped.valueStream().limit(SHOWN_SKIPPED).forEach(id -> line(1, describe(id)));
      if (skipped.size() > SHOWN_SKIPPED) {
        line(1, "and more; --json lists them");
      }
    }
  }

  private void printTie(int depth, JsonNode tie, JsonNode near, JsonNode far) {
    printFilings(depth, tie.path("documents"), tie.path("count").asInt());
    printRelations(depth, tie, relation -> sentence(relation, near, far));
  }

  private void printFilings(int depth, JsonNode documents, int count) {
    if (!documents.isEmpty()) {
      int more = count - documents.size();
      line(
          depth,
          documents.valueStream().map(JsonNode::asText).collect(joining(", ", "filings: ", ""))
              + (more > 0 ? " and " + more + " more" : ""));
    }
  }

  private void printRelations(int depth, JsonNode tie, Function<JsonNode, String> text) {
    tie.path("relations").forEach(relation -> line(depth, text.apply(relation)));
    int more = tie.path("relation_count").asInt() - tie.path("relations").size();
    if (more > 0) {
      line(depth, "and " + more + " more relations");
    }
  }

  /** As "Ann Quill owns Nib Ltd 60%". Its direction is as {@code near} sees it. */
  private String sentence(JsonNode relation, JsonNode near, JsonNode far) {
    boolean goesOut = relation.path("direction").asText().equals("out");
    return String.join(
            " ",
            nameOf(goesOut ? near : far),
            relation.path("kind").asText(),
            nameOf(goesOut ? far : near))
        + terms(relation);
  }

  private String nameOf(JsonNode given) {
    return (given.isObject() ? given : entities.getOrDefault(given.asText(), given))
        .path("name")
        .asText(given.asText());
  }

  /** As " 60%, from 2019, in filing F-1, filed 2020-03-01". */
  private static String terms(JsonNode relation) {
    return share(relation)
        + part(", ", relation.path("role"))
        + part(", from ", relation.path("start"))
        + part(", until ", relation.path("end"))
        + (relation.has("document")
            ? part(", in filing ", relation.path("document"))
            : part(", between mentions ", relation.path("from"))
                + part(" and ", relation.path("to")))
        + part(", filed ", relation.path("date"));
  }

  private static String share(JsonNode relation) {
    if (relation.has("share")) {
      return " " + relation.path("share") + "%";
    }
    return relation.has("share_min") || relation.has("share_max")
        ? " %s to %s%%"
            .formatted(
                relation.path("share_min").asText("0"), relation.path("share_max").asText("100"))
        : "";
  }

  private static String part(String caption, JsonNode value) {
    return value.isMissingNode() ? "" : caption + value.asText();
  }

  /** It takes an entity, or an id. */
  private String describe(JsonNode given) {
    JsonNode entity = given.isObject() ? given : entities.get(given.asText());
    return entity == null
        ? given.asText()
        : "%s (%s %s)"
            .formatted(
                entity.path("name").asText(),
                entity.path("type").asText(),
                entity.path("id").asText());
  }

  private void line(int depth, String text) {
    out.println("  ".repeat(depth) + SearchResultPrinter.escapeControls(text));
  }
}
