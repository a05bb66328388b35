package coref.server.gateway.endpoints;

import static coref.client.ApiConstants.EPOCH_HEADER;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import coref.server.BoundedThreadPool;
import coref.server.gateway.access.AuditTrail;
import coref.server.gateway.backend.Deployment;
import coref.server.gateway.backend.GatewayMetrics;
import coref.server.gateway.backend.SnapshotSelector;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import coref.server.gateway.http.GatewayLimits;
import coref.server.gateway.http.ProblemException;
import coref.server.gateway.http.RequestBodyReceiver;
import coref.server.gateway.http.Route;
import coref.server.gateway.ingest.BarrierEndpoint;
import coref.server.gateway.ingest.NotesEndpoint;
import coref.server.gateway.ingest.ReceiptEndpoint;
import coref.server.gateway.ingest.ReplacementFence;
import coref.server.gateway.ingest.ReplacementFence.Claim;
import coref.store.DiskReserve;
import coref.store.Orders;
import coref.store.log.IngestLog;
import coref.store.log.LogEntry;
import coref.store.log.Precondition;
import coref.store.restore.RestoreStaging;
import coref.store.snapshot.EpochNumbers;
import coref.store.snapshot.Manifest;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes mentions in. A request is checked and admitted as a whole before any of it is stored. */
public final class IngestEndpoint implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(IngestEndpoint.class);
  private static final int APPEND_SECONDS = 8;

  /** A body that waits longer for its parser would be stored after its client has given up. */
  private static final Duration PARSER_TIMEOUT = Duration.ofSeconds(4);

  /** A parser's working copies of one line are charged to no request, so the heap limits them. */
  private static final long HEAP_BYTES_PER_PARSER = 80 << 20;

  private static final int DECISION_HEADROOM = 10_000;
  private static final String GATEWAY = "Coref-Gateway";

  /**
   * Identifies this run of the gateway, so that a client knows whether a backlog of zero covers the
   * mentions that it sent.
   */
  private final String gateway = UUID.randomUUID().toString();

  private record Append(ValidatedMentions body, Precondition precondition) {}

  private final Deployment deployment;
  private final SnapshotSelector epochs;
  private final RequestBodyReceiver uploads;
  private final QueryEndpoints queries;
  private final LoadEndpoint loads;
  private final BarrierEndpoint barriers;
  private final ReceiptEndpoint receipts;
  private final NotesEndpoint notes;
  private final ReplacementFence replacements;
  private final WithdrawalRequests withdrawals;
  private final GatewayLimits limits;
  private final GatewayMetrics metrics;
  private final IngestLog.Appender appender;
  private final IngestBacklog backlog;
  private final RestoreStaging staging;
  private final BoundedThreadPool orders = new BoundedThreadPool("orders", 4);
  private final BoundedThreadPool parsers = BoundedThreadPool.lowPriority("parser", parserCount());

  public IngestEndpoint(
      Deployment deployment,
      SnapshotSelector epochs,
      RequestBodyReceiver uploads,
      GatewayLimits limits,
      GatewayMetrics metrics,
      AuditTrail audit,
      QueryEndpoints queries)
      throws IOException {
    this.deployment = deployment;
    this.epochs = epochs;
    this.uploads = uploads;
    this.queries = queries;
    this.loads =
        new LoadEndpoint(
            deployment,
            epochs,
            uploads,
            audit,
            () -> requireNoRestore(null, "Nothing was stored."));
    this.barriers = new BarrierEndpoint(deployment, epochs);
    this.receipts = new ReceiptEndpoint(deployment, epochs, uploads);
    this.notes = new NotesEndpoint(deployment, epochs);
    this.replacements = new ReplacementFence(deployment);
    this.withdrawals = new WithdrawalRequests(deployment, epochs, uploads, loads, audit);
    this.limits = limits;
    this.metrics = metrics;
    this.appender = deployment.appender();
    this.backlog = new IngestBacklog(appender);
    this.staging = new RestoreStaging(deployment.storage().blobs());
  }

  private static int parserCount() {
    long fitting = Math.max(1, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_PARSER);
    return (int) Math.min(fitting, Math.min(BoundedThreadPool.CORES, 8));
  }

  public CompletableFuture<ApiResponse> beginLoad(ApiRequest request) {
    return loads.begin(request);
  }

  public CompletableFuture<ApiResponse> barrier(ApiRequest request) {
    return barriers.state(request);
  }

  public CompletableFuture<ApiResponse> checkReceipts(ApiRequest request) {
    return receipts.check(request);
  }

  public CompletableFuture<ApiResponse> keepNote(ApiRequest request) {
    return notes.keep(request);
  }

  /** Whether this is a request of mentions that waits for their entities, and so also reads. */
  public static boolean showsEntities(Route route, Map<String, String> parameters) {
    return route.path().equals("/v1/mentions") && "true".equals(parameters.get("wait"));
  }

  public CompletableFuture<ApiResponse> mentions(ApiRequest request) {
    IngestRequest asked = new IngestRequest(request);
    return uploads
        .receive(request)
        .toCompletionStage()
        .toCompletableFuture()
        .thenCompose(upload -> answer(upload, asked, request));
  }

  private CompletableFuture<ApiResponse> answer(
      RequestBodyReceiver.Upload upload, IngestRequest asked, ApiRequest request) {
    Context loop = Vertx.currentContext();
    CompletableFuture<Manifest> inTouch = epochs.latest();
    // Storing does not wait for that, so that an election and a silent bookie are waited out at
    // once.
    // The log holds the bytes until it is done with them, even if the client is answered sooner.
    CompletableFuture<Long> stored =
        epochs
            .known()
            .map(CompletableFuture::completedFuture)
            .orElse(inTouch)
            .thenCompose(known -> loads.requireGiven(asked.number()))
            .thenCompose(given -> store(upload, asked))
            .whenComplete((reply, e) -> loop.runOnContext(v -> upload.release()));
    CompletableFuture<ApiResponse> acknowledged =
        stored.thenApply(mentions -> acknowledgement(mentions, asked.receipt()));
    return inTouch
        .thenCompose(newest -> epochs.failIfPartitioned(acknowledged))
        .completeOnTimeout(unknownOutcome().toReply(), APPEND_SECONDS, SECONDS)
        .thenCompose(
            reply ->
                reply.status() == 200 && asked.awaited().isPresent()
                    ? awaitEntities(asked, request, inTouch.join(), stored.join(), reply)
                    : completedFuture(reply));
  }

  private CompletableFuture<ApiResponse> awaitEntities(
      IngestRequest asked, ApiRequest request, Manifest first, long mentions, ApiResponse plain) {
    return new AwaitedEntities(
            epochs,
            snapshot -> queries.reader(snapshot, request),
            snapshot -> waiting(snapshot) == 0,
            asked.awaited().orElseThrow())
        .from(first.epoch())
        .thenApply(
            found ->
                found
                    .map(
                        entities ->
                            reply(mentions, asked.receipt(), entities)
                                .withHeader(EPOCH_HEADER, Long.toString(entities.epoch())))
                    .orElse(plain));
  }

  /** Gives how many it stored. */
  private CompletableFuture<Long> store(RequestBodyReceiver.Upload upload, IngestRequest asked) {
    requireEpochsLeft(EpochNumbers.LAST_FOR_MENTIONS);
    long due = System.nanoTime() + PARSER_TIMEOUT.toNanos();
    // Asking first spares an overloaded node the parsing.
    return allowance(0)
        .thenCompose(
            allowed -> {
              if (weight() > 0 && weight() >= allowed) {
                throw backlogIsFull();
              }
              return parsers.call(() -> checked(parse(upload, due, asked), asked.replacement()));
            })
        .thenCompose(this::append);
  }

  public CompletableFuture<ApiResponse> withdrawals(ApiRequest request) {
    Optional<Claim> claim =
        Optional.ofNullable(Claim.of(request, LoadEndpoint.numberIn(request, "ticket")));
    return withdrawals
        .read(request)
        .thenCompose(read -> storeInBulk(read.lines(), claim, read.reply()))
        .whenComplete((stored, failure) -> deployment.wake());
  }

  /** Stores withdrawals or erasures, which share the backlog of mentions, and gives the reply. */
  CompletableFuture<ApiResponse> storeInBulk(ValidatedMentions lines, ApiResponse reply) {
    return storeInBulk(lines, Optional.empty(), reply);
  }

  private CompletableFuture<ApiResponse> storeInBulk(
      ValidatedMentions lines, Optional<Claim> claim, ApiResponse reply) {
    requireEpochsLeft(EpochNumbers.LAST_FOR_MENTIONS);
    return parsers
        .call(() -> checked(lines, claim))
        .thenCompose(
            body ->
                epochs
                    .failIfPartitioned(
                        append(body).thenApply(count -> reply.withHeader(GATEWAY, gateway)))
                    .completeOnTimeout(unknownOutcome().toReply(), APPEND_SECONDS, SECONDS));
  }

  /** It blocks. */
  private Append checked(ValidatedMentions lines, Optional<Claim> claim) throws IOException {
    Precondition fence = claim.isPresent() ? replacements.pass(claim.get()) : Precondition.NONE;
    return requireNoRestore(new Append(lines, fence), "Nothing was stored.");
  }

  /** Gives how many it stored. */
  private CompletableFuture<Long> append(Append append) {
    return allowance(requireDiskSpace(append.body).weight())
        .thenCompose(most -> admit(append, most, deployment.mentionCapacity()))
        .thenCompose(this::requireNoRestoreAfterAppend);
  }

  private <T> CompletableFuture<T> requireNoRestoreAfterAppend(T result) {
    return epochs.lastSeen().isEmpty()
        ? parsers.call(() -> requireNoRestore(result, "It may be stored."))
        : completedFuture(result);
  }

  /**
   * A restore skips epochs, so by promise 5 its first has to hold all that was acknowledged. Its
   * cut follows its last slice, and so holds an append after which that slice was still missing.
   */
  private <T> T requireNoRestore(T result, String outcome) throws IOException {
    if (epochs.lastSeen().isEmpty() && staging.state().isComplete()) {
      throw ProblemException.unavailable(
          "An export is being restored; send this again once it is published. " + outcome);
    }
    return result;
  }

  private ValidatedMentions parse(RequestBodyReceiver.Upload upload, long due, IngestRequest asked)
      throws IOException {
    if (System.nanoTime() - due > 0) {
      throw ProblemException.overloaded(
          "This node's processor is too busy to read the request. Send it again shortly, or to"
              + " another node. Nothing was stored.");
    }
    return asked.parse(
        upload.read(),
        epochs.lastSeen(),
        deployment.storage().pointer().tickets(),
        upload.expansion());
  }

  /** An empty backlog takes any body, but what is acknowledged has to fit the disks. */
  private ValidatedMentions requireDiskSpace(ValidatedMentions body) {
    long room = deployment.mentionCapacity();
    long needed =
        body.weight() + IngestBacklog.roomForReplacing(body.mentions(), epochs.lastSeen());
    if (needed > room) {
      // Each may replace a long one.
      long fitting = needed == body.weight() ? room : room * body.mentions() / needed;
      throw ProblemException.overloaded(
          "This node's disk has room to resolve %d more mentions at a time,".formatted(fitting)
              + " beside what it keeps free for rebuilds. Send fewer, try again"
              + " later or at another node, or add nodes. Nothing was stored.");
    }
    return body;
  }

  /** Stores a decision, and then gives the reply. A backlog of mentions leaves it room. */
  CompletableFuture<ApiResponse> storeDecision(LogEntry batch, ApiResponse reply) {
    return storeOne(batch, reply).whenComplete((stored, failure) -> deployment.wake());
  }

  /** The same, but the caller has to wake the epochs. */
  CompletableFuture<ApiResponse> storeOne(LogEntry batch, ApiResponse reply) {
    requireEpochsLeft(EpochNumbers.LAST_FOR_DECISIONS);
    long room = deployment.mentionCapacity() + DiskReserve.MENTIONS_FOR_ORDERS;
    return admit(
            new Append(ValidatedMentions.of(batch), Precondition.NONE),
            backlogLimit() + DECISION_HEADROOM,
            room)
        .thenCompose(stored -> keepAsOrders(List.of(batch)))
        .thenCompose(this::requireNoRestoreAfterAppend)
        .thenApply(kept -> reply.withHeader(GATEWAY, gateway));
  }

  /** Has erasures or a decision event that are certain to take effect outlast a salvage. */
  CompletableFuture<Void> keepAsOrders(List<LogEntry> batches) {
    return orders.call(
        () -> {
          Orders.keep(batches, deployment.access());
          return null;
        });
  }

  private void requireEpochsLeft(long last) {
    if (epochs.lastSeen().epoch() > last) {
      throw ProblemException.unavailable(
          "This service has nearly used up its epoch numbers, and takes nothing more. Export it, and"
              + " restore that into a new service with --renumber. Nothing was stored.");
    }
  }

  private long backlogLimit() {
    return Math.min(
        deployment.maxBacklog(), limits.backlogPerShard() * epochs.lastSeen().sharding().shards());
  }

  private CompletableFuture<Long> allowance(long more) {
    return deployment.backlogAllowed(backlogLimit(), weight() + more);
  }

  /** Gives how many it stored. */
  private CompletableFuture<Long> admit(Append append, long allowed, long room) {
    ValidatedMentions body = append.body;
    if (body.mentions() == 0) {
      return completedFuture(0L);
    }
    if (!backlog.tryBegin(body, epochs.lastSeen(), allowed, room)) {
      throw weight() + body.weight() > allowed ? backlogIsFull() : diskIsFull();
    }
    return parsers
        .call(() -> body.appendTo(appender, append.precondition))
        .thenCompose(Function.identity())
        .handle((done, failure) -> appended(body, failure));
  }

  private long appended(ValidatedMentions body, Throwable failure) {
    backlog.end(body);
    if (failure != null) {
      LOG.warn("Could not append {} mentions: {}", body.mentions(), failure.toString());
      throw unknownOutcome();
    }
    return body.mentions() - body.standIns();
  }

  private ApiResponse acknowledgement(long mentions, String receipt) {
    deployment.wake();
    metrics.acknowledged(mentions);
    return reply(mentions, receipt, null);
  }

  /** The receipt and the entities may be null. */
  private ApiResponse reply(long mentions, String receipt, AwaitedEntities.Entities entities) {
    return ApiResponse.object(
            json -> {
              json.writeNumberField("acknowledged", mentions);
              if (receipt != null) {
                json.writeStringField("receipt", receipt);
              }
              if (entities != null) {
                json.writeNumberField("epoch", entities.epoch());
                json.writeObjectField("entities", entities.ids());
              }
            })
        .withHeader(GATEWAY, gateway);
  }

  /** The backlog's limit is the lesser of what an epoch takes and what the disks have room for. */
  private ProblemException backlogIsFull() {
    long limit = backlogLimit();
    return deployment.backlogThatFits(limit) < limit
        ? diskIsFull()
        : ProblemException.overloaded(
            "Mentions are coming faster than they can be resolved; send these again shortly."
                + " Nothing was stored.");
  }

  private static ProblemException diskIsFull() {
    return ProblemException.overloaded(
        "The disks have no room to resolve more mentions than those that wait. Send these again"
            + " shortly, and add nodes or disk if it lasts. Nothing was stored.");
  }

  private static ProblemException unknownOutcome() {
    return ProblemException.unavailable(
        "The ingest log did not confirm this request, and may or may not hold it;"
            + " send it again, here or to another node.");
  }

  public CompletableFuture<ApiResponse> backlog(ApiRequest request) {
    // Counts what any gateway has acknowledged. Off, since it asks every stream of the log (not
    // measured). Turn it on if others may have sent. See
    // journal/bugs/tables/tomorrows-file-elsewhere.md.
    boolean all = request.flag("all");
    return epochs
        .latest()
        .thenCompose(
            snapshot ->
                epochs.failIfPartitioned(
                    (all ? barriers.waitingAnywhere(snapshot) : completedFuture(waiting(snapshot)))
                        .thenCompose(waiting -> backlog(snapshot, waiting))));
  }

  /** The log forgets what a later epoch holds. So if none waits, the epoch is learned again. */
  private CompletableFuture<ApiResponse> backlog(Manifest counted, long waiting) {
    SnapshotSelector.SnapshotHandler answer =
        snapshot ->
            completedFuture(
                ApiResponse.object(
                    json -> {
                      json.writeNumberField("epoch", snapshot.epoch());
                      json.writeStringField("gateway", gateway);
                      json.writeNumberField("waiting", waiting);
                    }));
    return waiting == 0 ? epochs.readLatest(answer) : epochs.read(counted, answer);
  }

  /** How many of the mentions that came through this gateway the snapshot does not hold. */
  public long waiting(Manifest snapshot) {
    return appender.backlog(snapshot.cut());
  }

  public Duration oldestWaiting() {
    return backlog.oldestAge(epochs.lastSeen().cut());
  }

  public long weight() {
    return backlog.weight(epochs.lastSeen().cut());
  }

  @Override
  public void close() {
    loads.close();
    parsers.close();
    orders.close();
    barriers.close();
    receipts.close();
    notes.close();
    withdrawals.close();
    appender.close();
  }
}
