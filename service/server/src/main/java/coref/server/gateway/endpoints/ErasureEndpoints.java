package coref.server.gateway.endpoints;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Lists;
import coref.client.ApiConstants;
import coref.common.BadInputException;
import coref.inference.schema.Withdrawal;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import coref.query.SnapshotReader;
import coref.query.results.MentionErasedException;
import coref.server.BoundedThreadPool;
import coref.server.gateway.access.AuditTrail;
import coref.server.gateway.backend.Deployment;
import coref.server.gateway.backend.SnapshotSelector;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import coref.server.gateway.http.ProblemException;
import coref.server.gateway.http.RequestBodyReceiver;
import coref.server.gateway.ingest.StoredIds;
import coref.server.gateway.ingest.WaitingMentions;
import coref.store.log.LogEntry;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.PurgeTracker;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Takes requests to erase mentions, and to purge the disks of those erased. See docs/erasure.md.
 */
public final class ErasureEndpoints implements AutoCloseable {
  private static final int TIMEOUT_SECONDS = 10;

  /** How long a request searches the log, before the client has to ask again. */
  private static final Duration MAX_SEARCH = Duration.ofSeconds(5);

  private final WaitingMentions waiting = new WaitingMentions();
  private final Deployment deployment;
  private final SnapshotSelector epochs;
  private final RequestBodyReceiver uploads;
  private final IngestEndpoint ingest;
  private final QueryEndpoints queries;
  private final AuditTrail audit;
  private final BoundedThreadPool blocking = new BoundedThreadPool("erasures", 4);
  private final BoundedThreadPool lookups = new BoundedThreadPool("bulk-erasures", 2);

  public ErasureEndpoints(
      Deployment deployment,
      SnapshotSelector epochs,
      RequestBodyReceiver uploads,
      IngestEndpoint ingest,
      QueryEndpoints queries,
      AuditTrail audit) {
    this.audit = audit;
    this.deployment = deployment;
    this.epochs = epochs;
    this.uploads = uploads;
    this.ingest = ingest;
    this.queries = queries;
  }

  /**
   * A mistyped id has to be refused, or the mention that was meant would stay. So an id that the
   * newest snapshot lacks is looked for in the log. That needs no epoch, since the mention may be
   * what holds them up.
   */
  public CompletableFuture<ApiResponse> erase(ApiRequest request) {
    MentionJson.checkId(request.argument());
    long giveUpAt = System.nanoTime() + MAX_SEARCH.toNanos();
    return eraseOr(request, snapshot -> eraseWaiting(request, snapshot, giveUpAt))
        .orTimeout(TIMEOUT_SECONDS, SECONDS);
  }

  /** Erases a mention that the newest snapshot has, or had. */
  private CompletableFuture<ApiResponse> eraseOr(
      ApiRequest request, Function<Manifest, CompletableFuture<ApiResponse>> otherwise) {
    String id = request.argument();
    return epochs
        .latest()
        .thenCompose(
            snapshot ->
                queries
                    .reader(snapshot, request)
                    .isStoredOrWithdrawn(id)
                    .thenCompose(
                        found ->
                            found
                                ? record(request).thenCompose(recorded -> store(id))
                                : otherwise.apply(snapshot))
                    .exceptionallyCompose(
                        failure ->
                            failure.getCause() instanceof MentionErasedException
                                ? record(request)
                                    .thenCompose(
                                        recorded -> ingest.keepAsOrders(tombstonesOf(List.of(id))))
                                    .thenApply(kept -> reply(id, "erased"))
                                : failedFuture(failure)));
  }

  private CompletableFuture<ApiResponse> eraseWaiting(
      ApiRequest request, Manifest snapshot, long giveUpAt) {
    String id = request.argument();
    return blocking
        .call(() -> waiting.search(id, deployment.storage().log(), snapshot.cut(), giveUpAt))
        .handle(
            (outcome, failure) -> {
              if (outcome == WaitingMentions.Outcome.FOUND) {
                return record(request).thenCompose(recorded -> store(id));
              }
              // What was trimmed from the log meanwhile is in a newer snapshot.
              return eraseOr(
                  request,
                  newest -> {
                    if (outcome == WaitingMentions.Outcome.ABSENT) {
                      return completedFuture(unknown(id, newest.epoch()));
                    }
                    return newest.epoch() > snapshot.epoch() && System.nanoTime() - giveUpAt < 0
                        ? eraseWaiting(request, newest, giveUpAt)
                        : failedFuture(failure == null ? stillSearching(id) : failure);
                  });
            })
        .thenCompose(reply -> reply);
  }

  private static ProblemException stillSearching(String id) {
    return ProblemException.unavailable(
        "No snapshot has the mention \"%s\" yet, and many wait for one. Send this again, to go on searching those. Nothing was changed."
            .formatted(id));
  }

  private CompletableFuture<Void> record(ApiRequest request) {
    return audit.record(request, "erase", Map.of("mention", request.argument()));
  }

  private static List<LogEntry> tombstonesOf(List<String> ids) {
    return LogEntry.of(Lists.transform(ids, Mention::tombstone));
  }

  private CompletableFuture<ApiResponse> store(String id) {
    return ingest
        .storeOne(tombstonesOf(List.of(id)).get(0), reply(id, "pending"))
        .thenCompose(reply -> count(1, reply));
  }

  /** So that every node's status has the erasures, before any snapshot does. */
  private CompletableFuture<ApiResponse> count(int erasures, ApiResponse reply) {
    return blocking.call(
        () -> {
          if (erasures > 0) {
            tracker().countErasureRequests(erasures);
            deployment.wake();
          }
          return reply;
        });
  }

  /**
   * The ids of one request.
   *
   * @param known those that are stored, withdrawn, waiting or erased
   * @param fresh those of them that are not erased yet
   */
  private record Batch(List<String> known, List<String> fresh, Set<String> unknown) {}

  /** Erases the ids of the body's lines, and names those that are unknown. */
  public CompletableFuture<ApiResponse> eraseAll(ApiRequest request) {
    return uploads
        .receiveSmall(request, WithdrawalRequests.MAX_BYTES)
        .thenCompose(body -> lookups.call(() -> lookUp(idsIn(body))))
        .thenCompose(
            batch ->
                batch.known.isEmpty()
                    ? completedFuture(reply(batch))
                    : audit
                        .recordAbout(request, "erase", Map.of(), batch.known)
                        .thenCompose(recorded -> store(batch)));
  }

  private static Set<String> idsIn(byte[] body) throws IOException {
    Set<String> ids = new LinkedHashSet<>();
    ValidatedMentions.readLines(
        new ByteArrayInputStream(body),
        line -> {
          Mention named = MentionJson.parseWithdrawal(line.bytes(), Withdrawal.NO_REVISION, 0);
          if (named.revision() != Withdrawal.NO_REVISION) {
            throw new BadInputException("an erasure takes all revisions; give only the \"id\"");
          }
          if (ids.add(named.id()) && ids.size() > WithdrawalRequests.MAX_LINES) {
            throw new ProblemException(
                413,
                "A request erases at most %d ids; send fewer. Nothing was changed."
                    .formatted(WithdrawalRequests.MAX_LINES));
          }
        });
    return ids;
  }

  private Batch lookUp(Set<String> ids) throws IOException {
    Set<String> unknown = new LinkedHashSet<>(ids);
    Set<String> erased = new HashSet<>();
    Manifest snapshot = removeStored(unknown, erased);
    if (!unknown.isEmpty()) {
      long giveUpAt = System.nanoTime() + MAX_SEARCH.toNanos();
      boolean isDone =
          WaitingMentions.removeFrom(unknown, deployment.storage().log(), snapshot.cut(), giveUpAt);
      // What was trimmed from the log meanwhile is in a newer snapshot.
      removeStored(unknown, erased);
      if (!isDone && !unknown.isEmpty()) {
        throw ProblemException.unavailable(
            "No snapshot has some of these ids yet, and many mentions wait for one. Send this again later. Nothing was changed.");
      }
    }
    List<String> known = ids.stream().filter(id -> !unknown.contains(id)).toList();
    return new Batch(known, known.stream().filter(id -> !erased.contains(id)).toList(), unknown);
  }

  /** Removes the ids that the newest snapshot knows, and returns that snapshot. */
  private Manifest removeStored(Set<String> unknown, Set<String> erased) {
    Manifest newest = epochs.latest().orTimeout(TIMEOUT_SECONDS, SECONDS).join();
    var shards = new SnapshotReader(newest, deployment.shards(newest, /* bulk= */ true)).shards();
    StoredIds.read(unknown, shards)
        .forEach(
            (id, stored) -> {
              if (stored.isErased()) {
                erased.add(id);
              }
              if (stored.isErased() || stored.isStoredOrWithdrawn()) {
                unknown.remove(id);
              }
            });
    return newest;
  }

  private CompletableFuture<ApiResponse> store(Batch batch) {
    return ingest
        .storeInBulk(new ValidatedMentions(tombstonesOf(batch.fresh)), reply(batch))
        .thenCompose(
            reply ->
                reply.status() != 200
                    ? completedFuture(reply)
                    : ingest
                        .keepAsOrders(tombstonesOf(batch.known))
                        .thenCompose(kept -> count(batch.fresh.size(), reply))
                        .orTimeout(TIMEOUT_SECONDS, SECONDS));
  }

  private static ApiResponse reply(Batch batch) {
    return ApiResponse.object(
        json -> {
          json.writeNumberField("acknowledged", batch.known.size());
          json.writeObjectField("unknown", batch.unknown);
        });
  }

  public CompletableFuture<ApiResponse> purge(ApiRequest request) {
    String gone = request.parameter("gone");
    return blocking
        .call(() -> requireKnownNode(gone))
        .thenCompose(details -> audit.record(request, "purge", details))
        .thenCompose(recorded -> blocking.call(() -> requestPurge(gone)))
        .orTimeout(TIMEOUT_SECONDS, SECONDS);
  }

  /** The node may be null. Returns what the audit trail says of the request. */
  private Map<String, String> requireKnownNode(String gone) throws IOException {
    if (gone != null && !tracker().purgedByNode().containsKey(gone)) {
      throw new ProblemException(
          404,
          "No purge waits for a node \"%s\"; /v1/status lists those that one waits for. Nothing was changed."
              .formatted(gone));
    }
    return gone == null ? Map.of() : Map.of("gone", gone);
  }

  private ApiResponse requestPurge(String gone) throws IOException {
    if (gone != null) {
      tracker().forgetNode(gone);
    }
    tracker().requestPurge();
    deployment.wake();
    return ApiResponse.object(json -> json.writeStringField("status", "requested")).withStatus(202);
  }

  private PurgeTracker tracker() {
    return deployment.storage().pointer().purges();
  }

  private static ApiResponse reply(String id, String status) {
    return ApiResponse.object(
        json -> {
          json.writeStringField("id", id);
          json.writeStringField("status", status);
        });
  }

  private static ApiResponse unknown(String id, long epoch) {
    String detail = "There is no mention \"%s\"; check the id. Nothing was changed.";
    return new ProblemException(404, detail.formatted(id))
        .member("epoch", epoch)
        .toReply()
        .withHeader(ApiConstants.EPOCH_HEADER, Long.toString(epoch));
  }

  @Override
  public void close() {
    blocking.close();
    lookups.close();
  }
}
