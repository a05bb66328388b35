package coref.server.gateway.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import coref.client.ApiConstants;
import coref.common.BadInputException;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import coref.server.BoundedThreadPool;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import coref.server.gateway.http.Caller;
import coref.server.gateway.http.ProblemException;
import coref.store.AccessStore;
import coref.store.AuditEntries;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the audit trail. An entry is a line of JSON, and a stored record has one or more.
 *
 * <p>Nothing can be removed from the trail, while a mention can be erased. So an entry holds ids,
 * and never a mention's text, a decision's note or the words of a search.
 */
public final class AuditTrail implements AutoCloseable {
  /** The case number. Any request with a token may have one, since reads can be logged too. */
  public static final String REFERENCE_PARAMETER = "reference";

  private static final Logger LOG = LoggerFactory.getLogger(AuditTrail.class);
  private static final ObjectMapper JSON = new ObjectMapper(MentionJson.factoryForAnswers());

  /** Room for a case number, and too little for a description of a person. */
  private static final Pattern REFERENCE = Pattern.compile("[A-Za-z0-9._/:#-]{1,64}");

  private static final int RECORD_BYTES = 16 << 10;
  private static final int RECORDS_PER_WRITE = 16;
  private static final int TIMEOUT_SECONDS = 8;
  private static final int MAX_WAITING_READS = 10_000;

  /**
   * Between two writes in a cluster while reads compete, since each costs ZooKeeper two
   * transactions. A lone client never waits. See journal/one-commit-for-all-streams.md.
   */
  private static final Duration READS_INTERVAL = Duration.ofMillis(50);

  /**
   * A filing's id is erased with its mentions, and the trail is kept, so it has only the entities.
   */
  private static final String DOCUMENT = "/v1/documents/{id}";

  /** A list may be named after the person whom it is about. */
  private static final String WATCHLISTS = "/v1/watchlists/";

  private static final String SUGGESTIONS = "/v1/suggestions";

  private static final Pattern DOWNLOADS =
      Pattern.compile("/v1/changes/mentions|/v1/snapshots/\\{epoch}/(?!model$).+");

  private static final Set<String> SEARCHES = Set.of("/v1/search", "/v1/reconcile", "/v1/matches");

  /** An answer with more entities, as that of a screening, takes several entries. */
  private static final int ENTITIES_PER_ENTRY = 1000;

  private static final int MENTIONS_PER_ENTRY = 100;

  private record WaitingRead(byte[] entry, CompletableFuture<Void> stored) {}

  private final AccessStore store;
  private final AuditForwarder forwarder;
  private final BoundedThreadPool appenders = new BoundedThreadPool("audit", 4);
  private final BlockingQueue<WaitingRead> waitingReads =
      new ArrayBlockingQueue<>(MAX_WAITING_READS);
  private final AtomicBoolean flushDue = new AtomicBoolean();
  private final BoundedThreadPool flusher = new BoundedThreadPool("audit-flush", 1);

  public AuditTrail(AccessStore store, AuditForwarder.Writer writer) {
    this.forwarder = new AuditForwarder(writer, System::nanoTime);
    this.store = store;
  }

  /** The line that says who did this, and when. */
  public static byte[] entry(ApiRequest request, String action, Map<String, ?> details) {
    Caller caller = request.caller();
    String reference = request.parameter(REFERENCE_PARAMETER);
    ObjectNode entry = AuditEntries.begin(caller.user(), caller.token());
    if (caller.proxy() != null) {
      entry.put("proxy", caller.proxy());
    }
    entry.put("action", action).set("details", JSON.valueToTree(new TreeMap<>(details)));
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
   * so that nothing takes effect without an entry. It fails if the request is no longer wanted.
   */
  public CompletableFuture<Void> record(ApiRequest request, String action, Map<String, ?> details) {
    byte[] entry = entry(request, action, details);
    return request.standing().stillWanted().thenCompose(wanted -> append(List.of(entry)));
  }

  /** The same with a list of mentions, which takes several entries if it is long. */
  public CompletableFuture<Void> recordAbout(
      ApiRequest request, String action, Map<String, ?> details, List<String> mentions) {
    Map<String, Object> part = new TreeMap<>(details);
    List<byte[]> entries = new ArrayList<>();
    for (List<String> some :
        mentions.isEmpty() ? List.of(mentions) : Lists.partition(mentions, MENTIONS_PER_ENTRY)) {
      part.put("mentions", some);
      entries.add(entry(request, action, part));
    }
    return request.standing().stillWanted().thenCompose(wanted -> append(entries));
  }

  /**
   * The same for ids that may be millions in all. One entry has their count and their sources, and
   * the ids themselves if they are few.
   */
  public CompletableFuture<Void> recordInBulk(ApiRequest request, String action, List<String> ids) {
    Map<String, Object> details = new TreeMap<>(Map.of("count", ids.size()));
    details.put(
        "sources",
        ids.stream()
            .map(Mention::feedOf)
            .filter(source -> !source.isEmpty())
            .distinct()
            .limit(MENTIONS_PER_ENTRY)
            .toList());
    if (ids.size() <= MENTIONS_PER_ENTRY) {
      details.put("ids", ids);
    }
    return record(request, action, details);
  }

  public CompletableFuture<Void> append(List<byte[]> entries) {
    return appenders
        .<Void>call(
            () -> {
              store(entries);
              return null;
            })
        .orTimeout(TIMEOUT_SECONDS, SECONDS);
  }

  /**
   * Completes once the entry for a read is durable. Reads that wait together share a write.
   *
   * @param route as the OpenAPI file has it
   */
  public CompletableFuture<Void> recordRead(ApiRequest request, String route, ApiResponse reply) {
    if (reply.status() != 200 && reply.status() != 300) {
      return completedFuture(null);
    }
    Map<String, Object> details = new TreeMap<>(Map.of("route", route));
    String id = route.equals(SUGGESTIONS) ? request.parameter("entity") : request.argument();
    if (id != null && !route.equals(DOCUMENT) && !route.startsWith(WATCHLISTS)) {
      details.put("id", id);
    }
    if (isDownload(route)) {
      details.put("epoch", reply.headers().get(ApiConstants.EPOCH_HEADER));
      Stream.of("from", "to", "part", "parts", "source")
          .filter(name -> request.parameter(name) != null)
          .forEach(name -> details.put(name, request.parameter(name)));
    }
    String action = SEARCHES.contains(route) ? "search" : "read";
    if (!AnsweredEntities.areShownBy(route)) {
      return enqueue(entry(request, action, details));
    }
    List<String> entities = AnsweredEntities.in(route, reply.body());
    List<CompletableFuture<Void>> stored = new ArrayList<>();
    for (int from = 0; from == 0 || from < entities.size(); from += ENTITIES_PER_ENTRY) {
      details.put(
          "entities", entities.subList(from, Math.min(entities.size(), from + ENTITIES_PER_ENTRY)));
      stored.add(enqueue(entry(request, action, details)));
    }
    return CompletableFuture.allOf(stored.toArray(CompletableFuture[]::new));
  }

  /** Whether the route streams data of all entities, which are too many for an entry to list. */
  public static boolean isDownload(String route) {
    return DOWNLOADS.matcher(route).matches();
  }

  private CompletableFuture<Void> enqueue(byte[] entry) {
    return forwarder.forward(entry, this::storeRead);
  }

  /** Stores the entry for a read at this gateway or another. */
  public CompletableFuture<Void> storeRead(byte[] entry) {
    WaitingRead read = new WaitingRead(entry, new CompletableFuture<>());
    if (!waitingReads.offer(read)) {
      throw cannotLog();
    }
    if (flushDue.compareAndSet(false, true)) {
      flusher.execute(this::flush);
    }
    return read.stored
        .orTimeout(TIMEOUT_SECONDS, SECONDS)
        .exceptionallyCompose(failure -> failedFuture(cannotLog()));
  }

  private static ProblemException cannotLog() {
    return ProblemException.unavailable(
        "Searches are logged, and this node cannot write to the audit trail; ask another node.");
  }

  private void flush() {
    long began = System.nanoTime();
    flushDue.set(false);
    List<WaitingRead> reads = new ArrayList<>();
    waitingReads.drainTo(reads);
    reads.removeIf(timedOut -> timedOut.stored.isDone());
    try {
      store(reads.stream().map(WaitingRead::entry).toList());
      boolean competing = reads.size() + waitingReads.size() > 1;
      reads.forEach(read -> read.stored.complete(null));
      if (competing && store.isShared()) {
        Uninterruptibles.sleepUninterruptibly(READS_INTERVAL.minusNanos(System.nanoTime() - began));
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("{} reads are refused for want of the audit trail: {}", reads.size(), e.toString());
      reads.forEach(read -> read.stored.completeExceptionally(e));
    }
  }

  private void store(List<byte[]> entries) throws IOException {
    for (List<List<byte[]>> records : Lists.partition(inRecords(entries), RECORDS_PER_WRITE)) {
      store.appendAllToAudit(records.stream().map(AuditTrail::join).toList());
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
    flusher.close();
    appenders.close();
  }
}
