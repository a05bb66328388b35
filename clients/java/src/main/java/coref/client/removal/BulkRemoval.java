package coref.client.removal;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.common.collect.Iterators;
import coref.client.Barrier;
import coref.client.CorefClient;
import coref.client.ParallelTasks;
import coref.client.TableLoad;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Sends any number of withdrawals or erasures, a few requests at a time. */
public final class BulkRemoval {
  /** So many of the longest ids fit a request, even if each byte needs an escape. */
  private static final int LINES_PER_REQUEST = 5000;

  private static final int PARALLEL_REQUESTS = 4;

  private final CorefClient client;

  public BulkRemoval(CorefClient client) {
    this.client = client;
  }

  /**
   * Returns, once all are acknowledged, how many of the ids name no mention.
   *
   * @param load the command's, whose ticket goes along so that a late try cannot undo what a later
   *     command has sent
   */
  public long withdraw(Collection<String> ids, TableLoad load)
      throws IOException, InterruptedException {
    return withdrawLines(linesOf(ids), load);
  }

  long withdrawLines(Iterator<String> lines, TableLoad load)
      throws IOException, InterruptedException {
    AtomicLong unknown = new AtomicLong();
    post(
        "/v1/withdrawals?" + load.queryOfWithdrawals(),
        lines,
        answer -> unknown.addAndGet(answer.path("unknown").asLong()));
    return unknown.get();
  }

  /**
   * Returns, once the others are acknowledged, the ids that name no mention, in order.
   *
   * @param reference a case number for the audit trail, or null
   */
  public List<String> erase(Collection<String> ids, String reference)
      throws IOException, InterruptedException {
    List<String> unknown = Collections.synchronizedList(new ArrayList<>());
    post(
        "/v1/erasures" + (reference == null ? "" : "?reference=" + CorefClient.encode(reference)),
        linesOf(ids),
        answer -> answer.path("unknown").forEach(id -> unknown.add(id.asText())));
    return unknown.stream().sorted().toList();
  }

  private static Iterator<String> linesOf(Collection<String> ids) {
    return Iterators.transform(
        ids.iterator(), id -> JsonNodeFactory.instance.objectNode().put("id", id).toString());
  }

  /** Fails if a restore or a salvage has come between the requests. */
  private void post(String path, Iterator<String> lines, Consumer<JsonNode> answers)
      throws IOException, InterruptedException {
    if (!lines.hasNext()) {
      return;
    }
    String barrier = Barrier.takeStamped(client).path("barrier").asText();
    try (ParallelTasks requests = new ParallelTasks(PARALLEL_REQUESTS)) {
      for (var left = Iterators.partition(lines, LINES_PER_REQUEST); left.hasNext(); ) {
        byte[] body = String.join("\n", left.next()).getBytes(UTF_8);
        requests.start(
            () -> {
              JsonNode answer = client.post(path, body);
              CorefClient.confirm(answer, "acknowledged");
              answers.accept(answer);
            });
      }
      requests.awaitAll();
    }
    Barrier.requireNotLost(barrier, client);
  }
}
