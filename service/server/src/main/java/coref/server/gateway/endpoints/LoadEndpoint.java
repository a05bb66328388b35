package coref.server.gateway.endpoints;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Lists;
import coref.common.BadInputException;
import coref.model.mentions.Mention;
import coref.query.SnapshotReader;
import coref.query.results.MentionErasedException;
import coref.query.transport.ShardTransport;
import coref.server.BoundedThreadPool;
import coref.server.gateway.access.AuditTrail;
import coref.server.gateway.backend.Deployment;
import coref.server.gateway.backend.SnapshotSelector;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import coref.server.gateway.http.ProblemException;
import coref.server.gateway.http.RequestBodyReceiver;
import coref.server.gateway.http.Right;
import coref.server.gateway.ingest.DrawnNumbers;
import coref.server.gateway.ingest.IdOverlap;
import coref.server.gateway.ingest.ReplacementFence;
import coref.server.gateway.ingest.ReplacementFence.Claim;
import coref.server.gateway.ingest.RequestSource;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.Manifest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Begins the load of a table: checks a sample of its rows against the newest snapshot, and draws
 * the load's number. That is a ticket, so loads are ordered as they began, and by no clock.
 */
final class LoadEndpoint implements AutoCloseable {
  private static final int MAX_SAMPLE_ROWS = 2000;
  private static final int MAX_SAMPLE_BYTES = 2 << 20;
  private static final int CONCURRENT_LOOKUPS = 64;
  private static final int MAX_AUDITED_IDS = 20;
  private static final int TIMEOUT_SECONDS = 10;

  /** Longer stored mentions are read one at a time, since parsing can multiply their size. */
  private static final int MAX_CONCURRENT_ANSWER_BYTES = 16 << 10;

  private static final class LongAnswerException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final Deployment deployment;
  private final SnapshotSelector epochs;
  private final RequestBodyReceiver uploads;
  private final AuditTrail audit;
  private final DrawnNumbers numbers;
  private final Callable<Void> requireNoRestore;
  private final BoundedThreadPool samples = new BoundedThreadPool("samples", 2);
  private final BoundedThreadPool tickets = new BoundedThreadPool("load-tickets", 2);

  /** The highest ticket that this gateway has drawn. No load can have a number that is to come. */
  private final AtomicLong drawn = new AtomicLong();

  LoadEndpoint(
      Deployment deployment,
      SnapshotSelector epochs,
      RequestBodyReceiver uploads,
      AuditTrail audit,
      Callable<Void> requireNoRestore) {
    this.requireNoRestore = requireNoRestore;
    this.audit = audit;
    this.numbers = new DrawnNumbers(deployment);
    this.deployment = deployment;
    this.epochs = epochs;
    this.uploads = uploads;
  }

  CompletableFuture<ApiResponse> begin(ApiRequest request) {
    RequestSource source = RequestSource.of(request);
    Claim claim = Claim.of(request, numberIn(request, "ticket"));
    return uploads
        .receiveSmall(request, MAX_SAMPLE_BYTES)
        .thenCompose(
            body ->
                claim != null
                    ? markLog(claim, request)
                    : epochs.readLatest(snapshot -> begin(request, body, source, snapshot)));
  }

  /** Draws the ticket before which a replacement lists its source. */
  private CompletableFuture<ApiResponse> markLog(Claim claim, ApiRequest request) {
    long key = request.idempotencyKey();
    ReplacementFence fence = new ReplacementFence(deployment);
    Callable<ApiResponse> marking =
        () ->
            reply(
                numbers.firstOf(key, fence.markLog(claim, () -> draw().join())),
                new IdOverlap(List.of()));
    return requireGiven(claim.ticket())
        .thenCompose(given -> epochs.failIfPartitioned(samples.call(marking)));
  }

  private CompletableFuture<ApiResponse> begin(
      ApiRequest request, byte[] sample, RequestSource source, Manifest snapshot) {
    long key = request.idempotencyKey();
    return samples
        .call(
            () -> {
              requireNoRestore.call();
              return compare(parse(sample, source), snapshot);
            })
        .thenCompose(overlap -> recordComparison(request, overlap).thenApply(stored -> overlap))
        .thenCompose(
            overlap ->
                overlap.namesOthers()
                    ? completedFuture(new ProblemException(409, overlap.describe()).toReply())
                    : draw(key).thenApply(load -> reply(load, overlap)));
  }

  /** The answer lets a caller who may not read test a guess at a name, so that leaves a trace. */
  private CompletableFuture<Void> recordComparison(ApiRequest request, IdOverlap overlap) {
    List<String> ids = overlap.compared();
    return ids.isEmpty() || request.caller().rights().contains(Right.READ)
        ? completedFuture(null)
        : audit.record(
            request,
            "compare_ids",
            Map.of(
                "count",
                ids.size(),
                "mentions",
                ids.subList(0, Math.min(ids.size(), MAX_AUDITED_IDS))));
  }

  private static ApiResponse reply(long load, IdOverlap overlap) {
    return ApiResponse.object(
        json -> {
          json.writeNumberField("load", load);
          json.writeNumberField("erased", overlap.erased());
          json.writeNumberField("strangers", overlap.others());
        });
  }

  private static List<Mention> parse(byte[] body, RequestSource source) throws IOException {
    List<Mention> sample = new ArrayList<>();
    ValidatedMentions.read(
        new ByteArrayInputStream(body),
        Long.MAX_VALUE,
        row -> {
          if (sample.size() == MAX_SAMPLE_ROWS) {
            throw new ProblemException(
                413, "A sample has at most %d rows; send fewer.".formatted(MAX_SAMPLE_ROWS));
          }
          sample.add(source.qualify(row));
        });
    return sample;
  }

  private IdOverlap compare(List<Mention> sample, Manifest snapshot) {
    if (!sample.isEmpty()) {
      epochs.requireSearchable(snapshot);
    }
    ShardTransport shards = deployment.shards(snapshot, /* bulk= */ false);
    SnapshotReader anyLength = new SnapshotReader(snapshot, shards);
    SnapshotReader shortOnly =
        new SnapshotReader(snapshot, shards.meteredBy(LoadEndpoint::requireShort));
    IdOverlap overlap = new IdOverlap(sample);
    for (List<Mention> rows : Lists.partition(sample, CONCURRENT_LOOKUPS)) {
      var lookups = rows.stream().map(row -> stored(row.id(), shortOnly)).toList();
      for (int i = 0; i < rows.size(); i++) {
        Mention stored = awaitOrReread(lookups.get(i), rows.get(i).id(), anyLength).orElse(null);
        if (stored != null && stored.isTombstone()) {
          overlap.addErased(rows.get(i));
        } else if (stored != null) {
          overlap.addStored(rows.get(i), stored);
        }
      }
    }
    return overlap;
  }

  private static void requireShort(long answerBytes) {
    if (answerBytes > MAX_CONCURRENT_ANSWER_BYTES) {
      throw new LongAnswerException();
    }
  }

  private static Optional<Mention> awaitOrReread(
      CompletableFuture<Optional<Mention>> lookup, String id, SnapshotReader anyLength) {
    try {
      return lookup.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof LongAnswerException) {
        return stored(id, anyLength).join();
      }
      throw e;
    }
  }

  /** Gives a tombstone for an erased id. */
  private static CompletableFuture<Optional<Mention>> stored(String id, SnapshotReader reader) {
    return reader
        .mentionWithoutTexts(id)
        .thenApply(found -> found.map(resolved -> resolved.mention()))
        .exceptionallyCompose(
            e ->
                e.getCause() instanceof MentionErasedException
                    ? completedFuture(Optional.of(Mention.tombstone(id)))
                    : failedFuture(e))
        .orTimeout(TIMEOUT_SECONDS, SECONDS);
  }

  CompletableFuture<Long> draw() {
    return draw(/* key= */ 0);
  }

  private CompletableFuture<Long> draw(long key) {
    return tickets
        .call(
            () -> {
              EpochPointer pointer = deployment.storage().pointer();
              // Rows that a backup has brought keep the numbers of the old service's loads.
              long ticket =
                  pointer.tickets().nextConfirmedTicket()
                      + pointer.latest().provenance().ticketOffset();
              drawn.accumulateAndGet(ticket, Math::max);
              return numbers.firstOf(key, ticket);
            })
        .orTimeout(TIMEOUT_SECONDS, SECONDS);
  }

  /** The load or the ticket that a request names in this parameter, or 0 if it names none. */
  static long numberIn(ApiRequest request, String parameter) {
    String text = request.parameter(parameter);
    if (text != null && !text.matches("[1-9][0-9]{0,17}")) {
      throw neverGiven(text);
    }
    return text == null ? 0 : Long.parseLong(text);
  }

  /** Fails for a number that is still to come, since the next loads could not replace its rows. */
  CompletableFuture<Void> requireGiven(long load) {
    if (load <= drawn.get()) {
      return completedFuture(null);
    }
    return draw()
        .thenAccept(
            now -> {
              if (load >= now) {
                throw neverGiven(Long.toString(load));
              }
            });
  }

  private static BadInputException neverGiven(String load) {
    return new BadInputException(
        "\"load\" or \"ticket\" is \"%s\"; expected a number that this service's POST /v1/loads has given. Nothing was stored."
            .formatted(load));
  }

  @Override
  public void close() {
    samples.close();
    tickets.close();
  }
}
