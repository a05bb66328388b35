package coref.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.FileBackedOutputStream;
import coref.model.mentions.WithheldParties;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;

/** The receipts of a client's requests, by which the service finds its mentions' conflicts. */
public final class Receipts implements Closeable {
  /** About 25,000 mentions. */
  private static final int REQUEST_BYTES = 256 << 10;

  private static final int PARALLEL_REQUESTS = 4;

  private final FileBackedOutputStream lines = new FileBackedOutputStream(8 << 20);
  private final FileBackedOutputStream replayedLines = new FileBackedOutputStream(8 << 20);
  private boolean isReplaying;

  /** {@link #start}, and those of the earlier runs that this one continues. */
  private final Set<String> starts = new LinkedHashSet<>();

  /** That of no mention, from before the first try of any request. */
  private String start;

  /**
   * Call it before each request. The receipt of a retry may be from after the first try's
   * conflicts. Returns the receipt from before them all.
   */
  public synchronized String begin(CorefClient client) throws IOException, InterruptedException {
    if (start == null) {
      start = client.get("/v1/barrier", "receipt").path("receipt").asText();
      starts.add(start);
    }
    return start;
  }

  /** Also counts the mentions that were displaced since earlier runs began with these receipts. */
  public synchronized void continueFrom(Collection<String> earlierStarts) {
    starts.addAll(earlierStarts);
  }

  /**
   * Says whether the next receipts are of records whose conflicts an earlier run has reported.
   * Their sender cannot take them back, so any higher revision corrects their conflicts.
   */
  public synchronized void setReplaying(boolean replaying) {
    isReplaying = replaying;
  }

  synchronized void add(String receipt) throws IOException {
    (isReplaying ? replayedLines : lines).write((receipt + "\n").getBytes(US_ASCII));
  }

  /**
   * Tells the user of the mentions' conflicts, if any. Throws if a mention is lost. Call it once a
   * snapshot holds them all.
   */
  public synchronized Optional<String> describeConflicts(CorefClient client)
      throws IOException, InterruptedException {
    String query =
        "conflicts=true" + (replayedLines.asByteSource().isEmpty() ? "" : "&outranked=true");
    List<JsonNode> answers = new ArrayList<>(check(lines, query, client));
    List<JsonNode> replayed = check(replayedLines, query + "&replayed=true", client);
    answers.addAll(replayed);
    // A correction among the records may have overtaken the conflict that it corrects.
    Set<String> corrections = winnersIn(answers, "outranking").collect(toSet());
    long conflicts =
        winnersIn(replayed, "outranked_by").filter(it -> !corrections.contains(it)).count();
    String example = null;
    for (JsonNode answer : answers) {
      conflicts += CorefClient.confirm(answer, "conflicts").asLong();
      example = example == null ? answer.path("example").textValue() : example;
    }
    if (example != null && WithheldParties.isId(example)) {
      return Optional.of(
          ("%d mentions or lines of filings are in conflict, such as \"%s\"; /v1/conflicts lists"
                  + " them. A new party is not stored if its filing has an erased one that the line"
                  + " does not name, or no number left. Give the new party an \"id\".")
              .formatted(conflicts, example));
    }
    if (conflicts > 0) {
      return Optional.of(
          ("%d mentions are left out, since a different one has the same id%s;"
                  + " /v1/conflicts lists them. Send other people with a --source of their own, and"
                  + " corrections with a higher \"revision\", and with --shared-ids if they name somebody else.")
              .formatted(conflicts, example == null ? "" : ", such as \"" + example + "\""));
    }
    return Optional.empty();
  }

  private static Stream<String> winnersIn(List<JsonNode> answers, String field) {
    return answers.stream().flatMap(it -> it.path(field).valueStream()).map(JsonNode::asText);
  }

  private List<JsonNode> check(FileBackedOutputStream receipts, String query, CorefClient client)
      throws IOException, InterruptedException {
    Map<Integer, JsonNode> answers = new ConcurrentSkipListMap<>();
    String head = String.join("\n", starts) + "\n";
    try (BufferedReader in = receipts.asByteSource().asCharSource(US_ASCII).openBufferedStream();
        ParallelTasks requests = new ParallelTasks(PARALLEL_REQUESTS)) {
      for (int i = 0; ; i++) {
        int index = i;
        String body = nextRequest(in);
        if (body.isEmpty()) {
          break;
        }
        requests.start(
            () ->
                answers.put(index, unlessLost(client.post("/v1/receipts?" + query, head + body))));
      }
      requests.awaitAll();
    }
    return List.copyOf(answers.values());
  }

  private static String nextRequest(BufferedReader in) throws IOException {
    StringBuilder body = new StringBuilder();
    for (String line; body.length() < REQUEST_BYTES && (line = in.readLine()) != null; ) {
      body.append(line).append('\n');
    }
    return body.toString();
  }

  /** Throws if the service has been restored or salvaged since it gave this receipt. */
  static void requireNotLost(String receipt, CorefClient client)
      throws IOException, InterruptedException {
    var unused = unlessLost(client.post("/v1/receipts", receipt));
  }

  private static JsonNode unlessLost(JsonNode answer) throws IOException {
    if (CorefClient.confirm(answer, "lost").asBoolean()) {
      throw Barrier.lost();
    }
    return answer;
  }

  @Override
  public void close() throws IOException {
    lines.reset();
    replayedLines.reset();
  }
}
