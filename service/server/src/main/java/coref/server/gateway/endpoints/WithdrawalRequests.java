package coref.server.gateway.endpoints;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Lists;
import coref.inference.schema.Withdrawal;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import coref.model.mentions.Revisions;
import coref.query.SnapshotReader;
import coref.query.shard.HighestRevisionQuery;
import coref.server.BoundedThreadPool;
import coref.server.gateway.backend.Deployment;
import coref.server.gateway.backend.SnapshotSelector;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ProblemException;
import coref.server.gateway.http.RequestBodyReceiver;
import coref.server.gateway.ingest.RequestSource;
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
 * order, so a line without a revision gets the highest that its id has been acknowledged with.
 */
final class WithdrawalRequests implements AutoCloseable {
  private static final int MAX_LINES = 10_000;
  private static final int MAX_BYTES = 4 << 20;
  private static final int CONCURRENT_LOOKUPS = 256;
  private static final int TIMEOUT_SECONDS = 10;
  private static final Duration MAX_SEARCH = Duration.ofSeconds(8);

  private final Deployment deployment;
  private final SnapshotSelector epochs;
  private final RequestBodyReceiver uploads;
  private final LoadEndpoint loads;
  private final BoundedThreadPool blocking = new BoundedThreadPool("withdrawals", 2);

  WithdrawalRequests(
      Deployment deployment,
      SnapshotSelector epochs,
      RequestBodyReceiver uploads,
      LoadEndpoint loads) {
    this.deployment = deployment;
    this.epochs = epochs;
    this.uploads = uploads;
    this.loads = loads;
  }

  CompletableFuture<ValidatedMentions> read(ApiRequest request) {
    RequestSource source = RequestSource.of(request);
    long given = LoadEndpoint.numberIn(request, "ticket");
    return uploads
        .receiveSmall(request, MAX_BYTES)
        .thenCompose(
            body ->
                ticket(given)
                    .thenCompose(ticket -> blocking.call(() -> read(body, source, ticket))));
  }

  private CompletableFuture<Long> ticket(long given) {
    return given == 0 ? loads.draw() : loads.requireGiven(given).thenApply(checked -> given);
  }

  private ValidatedMentions read(byte[] body, RequestSource source, long ticket)
      throws IOException {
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
        .filter(line -> line.ticket() == ticket)
        .forEach(line -> highest.put(line.id(), Withdrawal.NO_REVISION));
    if (!highest.isEmpty()) {
      raiseToAcknowledged(highest, snapshot);
    }
    lines.replaceAll(
        line ->
            line.ticket() == ticket
                ? Mention.withdrawal(line.id(), highest.get(line.id()), ticket)
                : line);
    return new ValidatedMentions(LogEntry.of(lines));
  }

  private void raiseToAcknowledged(Map<String, Long> highest, Manifest snapshot)
      throws IOException {
    long giveUpAt = System.nanoTime() + MAX_SEARCH.toNanos();
    if (!WaitingMentions.raiseRevisions(
        highest, deployment.storage().log(), snapshot.cut(), giveUpAt)) {
      throw ProblemException.unavailable(
          "Too many mentions wait for a snapshot to look for these ids among them. Send this again later, or give each line a \"revision\". Nothing was stored.");
    }
    // What was trimmed from the log meanwhile is in a newer snapshot.
    Manifest newest = latest();
    var shards = new SnapshotReader(newest, deployment.shards(newest, /* bulk= */ true)).shards();
    for (List<String> ids : Lists.partition(List.copyOf(highest.keySet()), CONCURRENT_LOOKUPS)) {
      List<Long> stored =
          shards
              .queryAll(ids.stream().map(HighestRevisionQuery::new).toList())
              .orTimeout(TIMEOUT_SECONDS, SECONDS)
              .join();
      for (int i = 0; i < ids.size(); i++) {
        highest.merge(ids.get(i), stored.get(i), Math::max);
      }
    }
  }

  private Manifest latest() {
    return epochs.latest().orTimeout(TIMEOUT_SECONDS, SECONDS).join();
  }

  @Override
  public void close() {
    blocking.close();
  }
}
