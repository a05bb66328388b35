package coref.server.gateway.backend;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import coref.client.ApiConstants;
import coref.common.BadInputException;
import coref.query.results.AmbiguousIdException;
import coref.query.results.MentionErasedException;
import coref.server.BoundedThreadPool;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import coref.server.gateway.http.ProblemException;
import coref.store.BlobStore;
import coref.store.Storage;
import coref.store.changelog.Publication;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Chooses the one snapshot that a request is answered from, and names it in the reply. */
public final class SnapshotSelector implements AutoCloseable {
  private static final int TIMEOUT_SECONDS = 3;

  /** Far below any client's timeout, and short enough for one that also watches the status. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(2);

  private static final Manifest NONE = Manifest.empty(1, 0);

  /** Makes a reply from a snapshot. */
  public interface SnapshotHandler extends Function<Manifest, CompletableFuture<ApiResponse>> {}

  private final EpochPointer pointer;
  private final BlobStore blobs;
  private final LatestSnapshotTracker latest;
  private final LeaseRenewer leases;
  private final BoundedThreadPool lookups = new BoundedThreadPool("older-epochs", 2);

  /** Older epochs that have lost their model or a file of their record. A copy may still return. */
  private final Cache<Long, Boolean> incomplete =
      CacheBuilder.newBuilder().expireAfterWrite(Duration.ofMinutes(1)).build();

  public SnapshotSelector(Storage storage, GatewayMetrics metrics) {
    this.pointer = storage.pointer();
    this.blobs = storage.blobs();
    this.leases = new LeaseRenewer(pointer.leases());
    this.latest = new LatestSnapshotTracker(pointer, metrics::waitedForEpoch);
  }

  /** The newest snapshot known here, if any. It may be stale. */
  public Optional<Manifest> known() {
    return latest.lastSeen();
  }

  /** The same for counting and reporting, with an empty snapshot standing in for none. */
  public Manifest lastSeen() {
    return known().orElse(NONE);
  }

  /** Fails soon if this node is cut off. */
  public CompletableFuture<Manifest> latest() {
    return latest.get();
  }

  /** Completes once a later epoch than this is likely to be found, or after a while. */
  public CompletableFuture<Void> laterThan(long epoch) {
    return latest.laterThan(epoch, MAX_WAIT);
  }

  /** The same for the request's parameter {@code after}. Without that it is complete at once. */
  public CompletableFuture<Void> laterThanAsked(ApiRequest request) {
    String after = request.parameter("after");
    if (after != null && !after.matches("[0-9]{1,18}")) {
      throw new BadInputException(
          "\"after\" is \"" + after + "\"; expected the number of an epoch");
    }
    return after == null ? completedFuture(null) : laterThan(Long.parseLong(after));
  }

  /** Says that an epoch is about to be published, so that those who wait learn of it sooner. */
  public void expectEpoch() {
    latest.expectEpoch();
  }

  public CompletableFuture<ApiResponse> failIfPartitioned(CompletableFuture<ApiResponse> reply) {
    return latest.failIfPartitioned(reply);
  }

  /** Confirms the newest epoch anew, for an answer that must know of what the request has done. */
  public CompletableFuture<ApiResponse> readLatest(SnapshotHandler reading) {
    return latest.get().thenCompose(snapshot -> read(snapshot, reading));
  }

  /** Reads a snapshot that was the newest at some time since the request began. */
  public CompletableFuture<ApiResponse> readLatest(ApiRequest request, SnapshotHandler reading) {
    return latest(request).thenCompose(snapshot -> read(snapshot, reading));
  }

  /** The quorum round that has checked the caller's token serves for this too. */
  public CompletableFuture<Manifest> latest(ApiRequest request) {
    return request.caller().isFromTableOfUsers()
        ? request.standing().admitted().thenCompose(admitted -> latest.getAfterUsers())
        : latest.get();
  }

  /**
   * As {@link #readLatest(ApiRequest, SnapshotHandler)}, for a reading that changes nothing. It
   * begins on the snapshot that was last seen, and is used only if the round then confirms that
   * one. Otherwise it is done again.
   */
  public CompletableFuture<ApiResponse> readLatestEarly(
      ApiRequest request, SnapshotHandler reading) {
    CompletableFuture<Manifest> confirmed = latest(request);
    Optional<Manifest> likely = latest.likelyNewest();
    if (confirmed.isDone() || likely.isEmpty()) {
      return confirmed.thenCompose(snapshot -> read(snapshot, reading));
    }
    CompletableFuture<ApiResponse> early =
        completedFuture(likely.get()).thenCompose(snapshot -> read(snapshot, reading));
    return confirmed.thenCompose(
        snapshot -> snapshot.epoch() == likely.get().epoch() ? early : read(snapshot, reading));
  }

  /**
   * Reads a named epoch. The newest is learned first even so: an epoch that one client has been
   * answered from must be one that every other gateway will find.
   */
  public CompletableFuture<ApiResponse> readAt(
      ApiRequest request, long epoch, SnapshotHandler reading) {
    return latest(request)
        .thenCompose(
            newest -> {
              if (epoch > newest.epoch()) {
                return read(newest, unpublished(epoch));
              }
              if (incomplete.getIfPresent(epoch) != null) {
                throw gone(epoch);
              }
              return (epoch == newest.epoch() ? completedFuture(newest) : older(epoch))
                  .thenCompose(snapshot -> unlessIncomplete(snapshot, read(snapshot, reading)));
            });
  }

  /** The same for a reading that needs more than the record, which is all that may be left. */
  public CompletableFuture<ApiResponse> readWholeAt(
      ApiRequest request, long epoch, SnapshotHandler reading) {
    return readAt(
        request,
        epoch,
        snapshot ->
            goneUnless(
                snapshot,
                reading.apply(snapshot),
                () -> blobs.hasAll(snapshot.stacks().oneAtATime())));
  }

  /**
   * Turns the failure into a 410 if an older snapshot has lost its model or a file of its record,
   * since only the newest is repaired. The answer is kept, for a reader whose stream had begun.
   */
  public <T> CompletableFuture<T> unlessIncomplete(
      Manifest snapshot, CompletableFuture<T> reading) {
    return goneUnless(
        snapshot,
        reading,
        () -> {
          var model = snapshot.resolution().model();
          boolean isWhole =
              blobs.hasAll(Lists.transform(snapshot.stacks().oneAtATime(), Segment::recordOf))
                  && (model == null || blobs.has(Manifest.blobOfModel(model.address())));
          if (!isWhole) {
            incomplete.put(snapshot.epoch(), true);
          }
          return isWhole;
        });
  }

  private <T> CompletableFuture<T> goneUnless(
      Manifest snapshot, CompletableFuture<T> reading, Callable<Boolean> hasItsFiles) {
    return reading.exceptionallyCompose(
        failure -> {
          if (snapshot.epoch() == lastSeen().epoch()
              || Throwables.getCausalChain(failure).stream()
                  .noneMatch(IOException.class::isInstance)) {
            return failedFuture(failure);
          }
          return lookups
              .call(hasItsFiles)
              .orTimeout(TIMEOUT_SECONDS, SECONDS)
              .thenCompose(whole -> failedFuture(whole ? failure : gone(snapshot.epoch())));
        });
  }

  /**
   * Keeps the snapshot from being retired while the request lasts, and for a while after it. It
   * completes once that is certain, and fails with a 410 if it is too late.
   */
  public CompletableFuture<Void> hold(Manifest snapshot, ApiRequest request) {
    CompletableFuture<Boolean> lease = leases.hold(snapshot.epoch());
    request.finished().onComplete(status -> leases.release(snapshot.epoch()));
    return lease
        .orTimeout(TIMEOUT_SECONDS, SECONDS)
        .thenAccept(
            retained -> {
              if (!retained) {
                throw gone(snapshot.epoch());
              }
            });
  }

  /**
   * Fails with a 410 once a purge has retired the snapshot. Open files outlive their deletion, so a
   * slow reader could otherwise go on getting erased mentions.
   */
  public CompletableFuture<Manifest> unlessPurged(Manifest snapshot) {
    return snapshot.epoch() >= lastSeen().erasures().purgedEpoch()
        ? completedFuture(snapshot)
        : older(snapshot.epoch());
  }

  private CompletableFuture<Manifest> older(long epoch) {
    return retained(epoch).thenApply(found -> found.orElseThrow(() -> gone(epoch)));
  }

  public CompletableFuture<Publication> publication() {
    return lookups.call(() -> pointer.progress().publication()).orTimeout(TIMEOUT_SECONDS, SECONDS);
  }

  /** A published epoch's snapshot, unless it has been retired. */
  public CompletableFuture<Optional<Manifest>> retained(long epoch) {
    return lookups.call(() -> pointer.at(epoch)).orTimeout(TIMEOUT_SECONDS, SECONDS);
  }

  /**
   * Reads one that {@link #latest} has given during this request. The reply may name an earlier
   * epoch that the client asked for.
   */
  public CompletableFuture<ApiResponse> read(Manifest snapshot, SnapshotHandler reading) {
    return failIfPartitioned(reading.apply(snapshot))
        .exceptionallyCompose(failure -> answerTo(failure, snapshot.epoch()))
        .thenApply(
            reply ->
                reply.headers().containsKey(ApiConstants.EPOCH_HEADER)
                    ? reply
                    : reply.withHeader(ApiConstants.EPOCH_HEADER, Long.toString(snapshot.epoch())));
  }

  /** Some failures of a read are what the snapshot says. */
  private static CompletableFuture<ApiResponse> answerTo(Throwable failure, long epoch) {
    if (failure.getCause() instanceof MentionErasedException erased) {
      return completedFuture(
          new ProblemException(410, erased.getMessage())
              .member("epoch", epoch)
              .member("erased", true)
              .toReply());
    }
    if (failure.getCause() instanceof AmbiguousIdException ambiguous) {
      return completedFuture(
          ApiResponse.object(
                  json -> {
                    json.writeNumberField("epoch", epoch);
                    json.writeObjectField("candidates", Candidates.of(ambiguous));
                  })
              .withStatus(300));
    }
    return failedFuture(failure);
  }

  /** Refuses to read derived tables of another format. The record can be streamed all the same. */
  public void requireSearchable(Manifest snapshot) {
    if (snapshot.needsRebuild() && !snapshot.provenance().format().isSearchable()) {
      throw upgrading(
          snapshot,
          "The data is being upgraded to this version of coref, and queries wait for that. Ingest and export go on.");
    }
  }

  /** Refuses to read a model of another format, or the summaries that were made under it. */
  public void requireCurrentModel(Manifest snapshot) {
    requireSearchable(snapshot);
    if (snapshot.needsRebuild()) {
      throw upgrading(
          snapshot,
          "The model is being upgraded to this version of coref, and whatever needs a score waits for that. Look-ups and searches go on.");
    }
  }

  private ProblemException upgrading(Manifest snapshot, String detail) {
    return snapshot.epoch() < lastSeen().epoch()
        ? gone(snapshot.epoch())
        : ProblemException.unavailable(detail).member("upgrading", true);
  }

  public static SnapshotHandler unpublished(long epoch) {
    return newest -> completedFuture(unpublished(epoch, newest).toReply());
  }

  public static ProblemException unpublished(long epoch, Manifest newest) {
    String detail = "Epoch %d is not published; the newest is %d.";
    return new ProblemException(404, detail.formatted(epoch, newest.epoch()));
  }

  private static ProblemException gone(long epoch) {
    return new ProblemException(
        410, "Epoch " + epoch + " is no longer retained; start again at the newest.");
  }

  @Override
  public void close() {
    latest.close();
    lookups.close();
    leases.close();
  }
}
