package coref.server.gateway.endpoints;

import static java.util.concurrent.TimeUnit.SECONDS;

import coref.inference.schema.Withdrawal;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import coref.model.mentions.Revisions;
import coref.query.SnapshotReader;
import coref.server.BoundedThreadPool;
import coref.server.gateway.access.AuditTrail;
import coref.server.gateway.backend.Deployment;
import coref.server.gateway.backend.SnapshotSelector;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import coref.server.gateway.http.ProblemException;
import coref.server.gateway.http.RequestBodyReceiver;
import coref.server.gateway.ingest.RequestSource;
import coref.server.gateway.ingest.StoredIds;
import coref.server.gateway.ingest.WaitingMentions;
import coref.store.log.LogEntry;
import coref.store.snapshot.Manifest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Turns a request to withdraw ids into revisions without a body. The log's streams have no common
 * order, so a line without a revision gets the highest that its id had when the ticket was drawn.
 */
final class WithdrawalRequests implements AutoCloseable {
  /** The revisions without a body, and the answer once they are stored. */
  record Read(List<String> ids, ValidatedMentions lines, ApiResponse reply) {}

  static final int MAX_LINES = 10_000;
  static final int MAX_BYTES = 4 << 20;
  private static final int TIMEOUT_SECONDS = 10;
  private static final Duration MAX_SEARCH = Duration.ofSeconds(8);

  private final Deployment deployment;
  private final SnapshotSelector epochs;
  private final RequestBodyReceiver uploads;
  private final LoadEndpoint loads;
  private final AuditTrail audit;
  private final BoundedThreadPool blocking = new BoundedThreadPool("withdrawals", 2);

  WithdrawalRequests(
      Deployment deployment,
      SnapshotSelector epochs,
      RequestBodyReceiver uploads,
      LoadEndpoint loads,
      AuditTrail audit) {
    this.audit = audit;
    this.deployment = deployment;
    this.epochs = epochs;
    this.uploads = uploads;
    this.loads = loads;
  }

  CompletableFuture<Read> read(ApiRequest request) {
    RequestSource source = RequestSource.of(request);
    long given = LoadEndpoint.numberIn(request, "ticket");
    return uploads
        .receiveSmall(request, MAX_BYTES)
        .thenCompose(
            body ->
                ticket(given)
                    .thenCompose(ticket -> blocking.call(() -> read(body, source, ticket))))
        .thenCompose(read -> record(request, read.ids).thenApply(recorded -> read));
  }

  private CompletableFuture<Void> record(ApiRequest request, List<String> ids) {
    return ids.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : audit.recordInBulk(request, "withdraw", ids);
  }

  private CompletableFuture<Long> ticket(long given) {
    return given == 0 ? loads.draw() : loads.requireGiven(given).thenApply(checked -> given);
  }

  private Read read(byte[] body, RequestSource source, long ticket) throws IOException {
    Manifest snapshot = latest();
    if (ticket <= snapshot.provenance().ticketOffset()) {
      throw new ProblemException(
          409,
          "This ticket is from before the service was restored; draw another. Nothing was stored.");
    }
    long maxRevision = Revisions.max(snapshot.epoch(), snapshot.provenance().restoredRevision());
    List<Mention> lines = new ArrayList<>();
    ValidatedMentions.readLines(
        new ByteArrayInputStream(body),
        line -> {
          if (lines.size() == MAX_LINES) {
            throw new ProblemException(
                413,
                "A request withdraws at most %d ids; send fewer. Nothing was stored."
                    .formatted(MAX_LINES));
          }
          Mention one = MentionJson.parseWithdrawal(line.bytes(), Withdrawal.NO_REVISION, ticket);
          lines.add(source.qualify(Revisions.check(one, maxRevision)));
        });
    Map<String, Long> highest = new HashMap<>();
    lines.stream()
        .filter(WithdrawalRequests::lacksRevision)
        .forEach(line -> highest.put(line.id(), Withdrawal.NO_REVISION));
    if (!highest.isEmpty()) {
      raiseToAcknowledged(highest, ticket, snapshot);
    }
    lines.replaceAll(
        line ->
            lacksRevision(line)
                ? Mention.withdrawal(line.id(), highest.get(line.id()), ticket)
                : line);
    long unknown = lines.stream().filter(WithdrawalRequests::lacksRevision).count();
    return new Read(
        lines.stream().map(Mention::id).toList(),
        new ValidatedMentions(LogEntry.of(lines)),
        ApiResponse.object(
            json -> {
              json.writeNumberField("acknowledged", lines.size());
              json.writeNumberField("unknown", unknown);
            }));
  }

  private static boolean lacksRevision(Mention line) {
    return line.ticket() != Mention.LAST_TICKET && line.revision() == Withdrawal.NO_REVISION;
  }

  private void raiseToAcknowledged(Map<String, Long> highest, long ticket, Manifest snapshot)
      throws IOException {
    long giveUpAt = System.nanoTime() + MAX_SEARCH.toNanos();
    if (!WaitingMentions.raiseRevisions(
        highest, ticket, deployment.storage().log(), snapshot.cut(), giveUpAt)) {
      throw ProblemException.unavailable(
          "Too many mentions wait for a snapshot to look for these ids among them. Send this again later, or give each line a \"revision\". Nothing was stored.");
    }
    // What was trimmed from the log meanwhile is in a newer snapshot.
    Manifest newest = latest();
    var shards = new SnapshotReader(newest, deployment.shards(newest, /* bulk= */ true)).shards();
    StoredIds.read(highest.keySet(), shards)
        .forEach((id, stored) -> highest.merge(id, stored.revisionAt(ticket), Math::max));
  }

  private Manifest latest() {
    return epochs.latest().orTimeout(TIMEOUT_SECONDS, SECONDS).join();
  }

  @Override
  public void close() {
    blocking.close();
  }
}
