package coref.cli.client;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import coref.batch.output.SpreadsheetCells;
import coref.client.MatchClient;
import coref.model.mentions.Mention;
import java.io.IOException;
import java.io.Writer;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** Writes the matches of a screening: the API's lines, or a table that is safe in a spreadsheet. */
final class MatchWriter implements MatchClient.AnswerConsumer {
  private static final List<String> COLUMNS =
      List.of(
          "id",
          "name",
          "rank",
          "entity",
          "entity_name",
          "size",
          "confidence",
          "name_score",
          "sources",
          "matched",
          "incomplete");

  private final Writer out;

  /** Null for NDJSON. */
  private final String separator;

  private long rows;
  private long matched;
  private long incomplete;

  /** The end of the file's name says which format it has. */
  MatchWriter(Writer out, String fileName) throws IOException {
    String name = fileName.toLowerCase(Locale.ROOT);
    this.out = out;
    this.separator = name.endsWith(".csv") ? "," : name.endsWith(".tsv") ? "\t" : null;
    if (separator != null) {
      out.write(String.join(separator, COLUMNS) + "\n");
    }
  }

  @Override
  public void accept(Mention row, JsonNode answer) throws IOException {
    JsonNode matches = answer.path("matches");
    rows++;
    matched += matches.isEmpty() ? 0 : 1;
    incomplete += answer.has("incomplete") ? 1 : 0;
    if (separator == null) {
      out.write(answer + "\n");
      return;
    }
    // A row without a match gets a line too, which shows that it was screened.
    for (int i = 0; i < Math.max(1, matches.size()); i++) {
      JsonNode match = matches.path(i);
      Stream<String> cells =
          Stream.concat(
              Stream.of(row.id(), row.name(), matches.isEmpty() ? "" : Integer.toString(i + 1)),
              Stream.of("/entity/id", "/entity/name", "/entity/size", "/confidence", "/name_score")
                  .map(field -> match.at(field).asText()));
      String sources =
          match.at("/entity/sources").propertyStream().map(Map.Entry::getKey).collect(joining(";"));
      String reasons =
          match
              .path("matched")
              .valueStream()
              .map(reason -> reason.path("key").asText() + "=" + reason.path("value").asText(""))
              .collect(joining(";"));
      out.write(
          Stream.concat(cells, Stream.of(sources, reasons, answer.path("incomplete").asText()))
              .map(SpreadsheetCells::inert)
              .collect(joining(separator, "", "\n")));
    }
  }

  String summary() {
    String summary = "Screened %d rows; %d have a candidate.".formatted(rows, matched);
    return incomplete == 0
        ? summary
        : summary
            + " %d may lack one, and are not cleared: \"incomplete\" says why."
                .formatted(incomplete);
  }
}
