package coref.server.gateway.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.temporal.ChronoUnit.MILLIS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coref.model.mentions.BadInputException;
import coref.server.BoundedThreadPool;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import coref.server.gateway.http.Caller;
import coref.server.gateway.http.ProblemException;
import coref.store.AccessStore;
import coref.store.ThreadPools;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the audit trail. An entry is a line of JSON, and a stored record has one or more.
 *
 * <p>Nothing can be removed from the trail, while a mention can be erased. So an entry holds ids,
 * and never a mention's text, a decision's note or the words of a search.
 */
public final class AuditTrail implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AuditTrail.class);
  private static final ObjectMapper JSON = new ObjectMapper();

  /** Room for a case number, and too little for a description of a person. */
  private static final Pattern REFERENCE = Pattern.compile("[A-Za-z0-9._/:#-]{1,64}");

  private static final int RECORD_BYTES = 16 << 10;
  private static final int TIMEOUT_SECONDS = 8;
  private static final int FLUSH_SECONDS = 1;
  private static final int MAX_WAITING_READS = 10_000;

  private final AccessStore store;
  private final BoundedThreadPool appenders = new BoundedThreadPool("audit", 4);
  private final Queue<byte[]> waitingReads = new ArrayBlockingQueue<>(MAX_WAITING_READS);
  private final ScheduledExecutorService flusher =
      Executors.newSingleThreadScheduledExecutor(ThreadPools.background("audit-flush"));

  public AuditTrail(AccessStore store) {
    this.store = store;
    var unused = flusher.scheduleWithFixedDelay(this::flush, FLUSH_SECONDS, FLUSH_SECONDS, SECONDS);
  }

  /** The line that says who did this, and when. */
  public static byte[] entry(ApiRequest request, String action, Map<String, ?> details) {
    Caller caller = request.caller();
    ObjectNode entry = JSON.createObjectNode().put("id", UUID.randomUUID().toString());
    entry.put("time", Instant.now().truncatedTo(MILLIS).toString());
    entry.put("user", caller.user()).put("token", caller.token());
    if (caller.proxy() != null) {
      entry.put("proxy", caller.proxy());
    }
    entry.put("action", action).set("details", JSON.valueToTree(new TreeMap<>(details)));
    String reference = request.parameter("reference");
    if (reference != null) {
      if (!REFERENCE.matcher(reference).matches()) {
        throw new BadInputException(
            "\"reference\" is \"%s\"; expected a case number of up to 64 letters, digits and ._/:#-"
                .formatted(reference));
      }
      entry.put("reference", reference);
    }
    return line(entry);
  }

  public static byte[] line(JsonNode entry) {
    return (entry + "\n").getBytes(UTF_8);
  }

  /**
   * Completes once the entry is durable. Call it after checking a request and before acting on it,
   * so that nothing takes effect without an entry.
   */
  public CompletableFuture<Void> record(ApiRequest request, String action, Map<String, ?> details) {
    return append(List.of(entry(request, action, details)));
  }

  public CompletableFuture<Void> append(List<byte[]> entries) {
    return appenders
        .<Void>call(
            () -> {
              for (List<byte[]> some : inRecords(entries)) {
                store.appendAudit(join(some));
              }
              return null;
            })
        .orTimeout(TIMEOUT_SECONDS, SECONDS);
  }

  /**
   * Queues the entry for a read, which must not wait for the storage. If too many wait, the read is
   * refused rather than left out of the trail.
   *
   * @param route as the OpenAPI file has it
   */
  public void recordRead(ApiRequest request, String route, ApiResponse reply) {
    if (reply.status() != 200) {
      return;
    }
    Map<String, Object> details = new TreeMap<>(Map.of("route", route));
    if (request.argument() != null) {
      details.put("id", request.argument());
    }
    boolean isSearch = route.equals("/v1/search") || route.equals("/v1/reconcile");
    if (isSearch) {
      details.put("entities", entitiesFound(reply));
    }
    if (!waitingReads.offer(entry(request, isSearch ? "search" : "read", details))) {
      throw ProblemException.unavailable(
          "Searches are logged, and this node cannot write to the audit trail; ask another node.");
    }
  }

  private static List<String> entitiesFound(ApiResponse reply) {
    try {
      JsonNode answer = JSON.readTree(reply.body());
      List<String> ids = new ArrayList<>();
      answer.path("entities").forEach(hit -> ids.add(hit.path("id").asText()));
      // A reconciliation has a list of results for each of its queries.
      answer.forEach(query -> query.path("result").forEach(it -> ids.add(it.path("id").asText())));
      return ids.stream().filter(id -> !id.isEmpty()).distinct().toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Entries leave the queue only once they are durable, so a failure may store some twice. */
  private synchronized void flush() {
    try {
      for (List<byte[]> some : inRecords(List.copyOf(waitingReads))) {
        store.appendAudit(join(some));
        some.forEach(stored -> waitingReads.remove());
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("{} reads wait for the audit trail: {}", waitingReads.size(), e.toString());
    }
  }

  private static List<List<byte[]>> inRecords(List<byte[]> entries) {
    List<List<byte[]>> records = new ArrayList<>();
    int bytes = 0;
    for (byte[] entry : entries) {
      if (records.isEmpty() || bytes + entry.length > RECORD_BYTES) {
        records.add(new ArrayList<>());
        bytes = 0;
      }
      records.get(records.size() - 1).add(entry);
      bytes += entry.length;
    }
    return records;
  }

  private static byte[] join(Collection<byte[]> entries) {
    ByteArrayOutputStream joined = new ByteArrayOutputStream();
    entries.forEach(joined::writeBytes);
    return joined.toByteArray();
  }

  @Override
  public void close() {
    flusher.shutdown();
    appenders.close();
    flush();
  }
}
