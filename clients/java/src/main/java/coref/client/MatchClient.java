package coref.client;

import com.fasterxml.jackson.databind.JsonNode;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;

/** Screens a list of any length, a request at a time, and passes on the answers in its order. */
public final class MatchClient {
  /** Few enough that a busy gateway answers before the client takes it for silent. */
  private static final int ROWS_PER_REQUEST = 250;

  /** Takes a row, and the API's line for it. */
  public interface AnswerConsumer {
    void accept(Mention row, JsonNode answer) throws IOException;
  }

  private final CorefClient client;
  private final String path;
  private final AnswerConsumer answers;
  private final List<Mention> rows = new ArrayList<>();
  private final ByteArrayOutputStream body = new ByteArrayOutputStream();

  /**
   * Unless {@code sources} is empty, the matches have a mention of one of them.
   *
   * @param limit null for the service's default
   */
  public MatchClient(
      CorefClient client, Integer limit, Set<String> sources, AnswerConsumer answers) {
    StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
    if (limit != null) {
      query.add("limit=" + limit);
    }
    if (!sources.isEmpty()) {
      query.add("source=" + CorefClient.encode(String.join(",", sources)));
    }
    this.client = client;
    this.path = "/v1/matches" + query;
    this.answers = answers;
  }

  public void add(Mention row) throws IOException, InterruptedException {
    byte[] line = MentionJson.toBytes(row);
    if (rows.size() == ROWS_PER_REQUEST
        || body.size() + line.length >= ApiConstants.MAX_MATCH_BYTES) {
      flush();
    }
    rows.add(row);
    body.writeBytes(line);
    body.write('\n');
  }

  /** Screens the rows that wait. */
  public void flush() throws IOException, InterruptedException {
    List<JsonNode> lines = client.postLines(path, body.toByteArray());
    if (lines.size() != rows.size()) {
      throw new IOException(
          "%d rows got %d answers; check the URL.".formatted(rows.size(), lines.size()));
    }
    for (int i = 0; i < lines.size(); i++) {
      answers.accept(rows.get(i), lines.get(i));
    }
    rows.clear();
    body.reset();
  }
}
