package coref.cli.client;

import static coref.client.CorefClient.encode;
import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coref.client.CorefClient;
import coref.client.ErrorResponseException;
import coref.query.SearchRequest;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The entities that a search found, each with its first mentions, laid out for an analyst. */
public record SearchResultPrinter(
    SearchRequest query, long epoch, String total, List<JsonNode> entities) {
  private static final int WIDTH = 120;

  /** An entity is read from the newest epoch, so a search starts again if one is published. */
  private static final int MAX_TRIES = 10;

  public static SearchResultPrinter of(CorefClient client, SearchRequest query, int mentions)
      throws IOException, InterruptedException {
    for (int tries = 1; ; tries++) {
      JsonNode found;
      // By id, since two of them may have become one since the search.
      Map<String, JsonNode> entities = new LinkedHashMap<>();
      try {
        found = search(client, query);
        for (JsonNode hit : found.path("entities")) {
          ObjectNode entity = listing(client, hit.path("id").asText(), mentions);
          entity.set("matched", hit.get("matched"));
          entities.putIfAbsent(entity.path("id").asText(), entity);
        }
      } catch (ErrorResponseException e) {
        if ((e.status() == 300 || e.status() == 404 || e.status() == 410) && tries < MAX_TRIES) {
          continue;
        }
        throw e;
      }
      long epoch = found.path("epoch").asLong();
      var printer =
          new SearchResultPrinter(query, epoch, total(found), List.copyOf(entities.values()));
      if (printer.lastEpoch() == epoch || tries == MAX_TRIES) {
        return printer;
      }
    }
  }

  /** A narrowed page may be short, so this reads on until it has enough or the pages end. */
  private static JsonNode search(CorefClient client, SearchRequest query)
      throws IOException, InterruptedException {
    return pages(client, path(query) + "&limit=", "entities", query.limit());
  }

  /** Null if all were fetched. */
  private static String total(JsonNode found) {
    long total = Math.max(found.path("total").asLong(), found.path("entities").size());
    return found.hasNonNull("next")
        ? (found.path("total_is_exact").asBoolean() ? "" : "at least ") + total
        : null;
  }

  private long lastEpoch() {
    return entities.stream().mapToLong(it -> it.path("epoch").asLong()).max().orElse(epoch);
  }

  private static String path(SearchRequest query) {
    StringBuilder path = new StringBuilder("/v1/search?similar=" + query.similar());
    if (query.hasName()) {
      path.append("&name=").append(encode(query.name()));
    }
    if (query.type() != null) {
      path.append("&type=").append(query.type().label());
    }
    if (!query.sources().isEmpty()) {
      path.append("&source=").append(encode(String.join(",", query.sources())));
    }
    query
        .attrs()
        .forEach((key, value) -> path.append("&attr." + encode(key) + "=" + encode(value)));
    return path.toString();
  }

  private static ObjectNode listing(CorefClient client, String id, int most)
      throws IOException, InterruptedException {
    return pages(client, "/v1/entities/" + id + "?limit=", "mentions", most);
  }

  /** The first page, with up to so many items of all pages. The path ends in "limit=". */
  private static ObjectNode pages(CorefClient client, String path, String field, int most)
      throws IOException, InterruptedException {
    ObjectNode first = (ObjectNode) client.get(path + most, field);
    while (first.hasNonNull("next") && first.get(field).size() < most) {
      int left = most - first.get(field).size();
      JsonNode page = client.get(path + left + "&cursor=" + first.get("next").asText(), field);
      page.get(field).forEach(first.withArrayProperty(field)::add);
      first.set("next", page.get("next"));
    }
    return first;
  }

  public void print(PrintWriter out) {
    String more = total == null ? "" : " (the best of " + total + ")";
    if (lastEpoch() != epoch) {
      more += ", each as it has become by epoch " + lastEpoch() + " at the latest";
    }
    out.printf(
        "%s %s in epoch %d%s%n",
        count(entities.size(), "entity", "entities"),
        query.hasName()
            ? "named like \"" + query.name() + '"'
            : "with "
                + query.attrs().entrySet().stream().map(Object::toString).collect(joining(" and ")),
        epoch,
        more);
    entities.forEach(entity -> print(entity, out));
    out.flush();
  }

  private static void print(JsonNode entity, PrintWriter out) {
    long size = entity.path("size").asLong();
    out.println();
    out.println(
        escapeControls(
            "%s (%s %s): %s"
                .formatted(
                    entity.path("name").asText(),
                    entity.path("type").asText(),
                    entity.path("id").asText(),
                    count(size, "mention", "mentions"))));
    if (!entity.path("sources").isEmpty()) {
      out.println(
          escapeControls(
              entity
                  .path("sources")
                  .propertyStream()
                  .map(source -> source.getKey() + " " + source.getValue())
                  .collect(joining(", ", "  sources: ", ""))));
    }
    for (JsonNode reason : entity.path("matched")) {
      if (reason.hasNonNull("value") && !reason.get("value").equals(entity.get("name"))) {
        out.println(
            escapeControls(
                "  matched by "
                    + reason.path("key").asText()
                    + ": "
                    + reason.get("value").asText()));
      }
    }
    JsonNode mentions = entity.path("mentions");
    int filings = widest(mentions.valueStream().map(SearchResultPrinter::filing).toList());
    int names = widest(mentions.valueStream().map(m -> m.path("name").asText()).toList());
    String layout = "  %-" + filings + "s  %-" + names + "s  %s";
    mentions
        .valueStream()
        .sorted(comparing(SearchResultPrinter::filing))
        .forEach(mention -> out.println(line(layout, mention)));
    if (size > mentions.size()) {
      out.printf("  and %d more; --filings %d shows all%n", size - mentions.size(), size);
    }
  }

  private static String line(String layout, JsonNode mention) {
    String attrs = mention.path("attrs").valueStream().map(JsonNode::asText).collect(joining(", "));
    String start = String.format(layout, filing(mention), mention.path("name").asText(), "");
    int room = Math.max(WIDTH - start.length(), WIDTH / 4);
    if (attrs.codePointCount(0, attrs.length()) > room) {
      attrs = attrs.substring(0, attrs.offsetByCodePoints(0, room - 3)) + "...";
    }
    return escapeControls((start + attrs).stripTrailing());
  }

  /** A mention that names no filing is shown by its own id. */
  private static String filing(JsonNode mention) {
    return mention.path(mention.has("doc") ? "doc" : "id").asText();
  }

  private static int widest(List<String> texts) {
    return Math.min(Math.max(texts.stream().mapToInt(String::length).max().orElse(1), 1), 40);
  }

  private static String count(long number, String one, String many) {
    return number + " " + (number == 1 ? one : many);
  }

  /** Anyone can file a record, and must not get to steer the analyst's terminal. */
  public static String escapeControls(String text) {
    return text.replaceAll("[\\p{Cc}\\p{Zl}\\p{Zp}\\x{202A}-\\x{202E}\\x{2066}-\\x{2069}]", " ");
  }
}
