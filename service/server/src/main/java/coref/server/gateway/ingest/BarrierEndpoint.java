package coref.server.gateway.ingest;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import coref.server.BoundedThreadPool;
import coref.server.gateway.backend.Deployment;
import coref.server.gateway.backend.SnapshotSelector;
import coref.server.gateway.http.ApiJson;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import coref.server.gateway.ingest.VersionVector.Stamp;
import coref.store.log.Cut;
import coref.store.snapshot.Manifest;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/**
 * Says whether the newest snapshot holds all that any gateway had acknowledged when a barrier was
 * taken. See journal/barriers-and-receipts.md.
 */
public final class BarrierEndpoint implements AutoCloseable {
  private static final int STAMP_TIMEOUT_SECONDS = 10;

  private final VersionVector stamps;
  private final BoundedThreadPool stamper = new BoundedThreadPool("stamps", 1);
  private final Deployment deployment;
  private final SnapshotSelector epochs;
  private final BoundedThreadPool counters = new BoundedThreadPool("backlog", 1);

  /** A snapshot that lacks some of the log. It always will, so polls ask the log only once. */
  private volatile Lineage incomplete;

  private volatile long settlingUntil;

  public BarrierEndpoint(Deployment deployment, SnapshotSelector epochs) {
    this.deployment = deployment;
    this.epochs = epochs;
    this.stamps = new VersionVector(new NoteStore(deployment));
  }

  public CompletableFuture<ApiResponse> state(ApiRequest request) {
    String text = request.parameter("barrier");
    LogBarrier given = text == null ? null : LogBarrier.decode(text);
    boolean stamped = request.flag("stamped");
    // A stamped barrier is asked about to learn of a loss, and not to wait.
    if (given != null && given.stamp() == null) {
      var unused = epochs.latest().thenAccept(this::requestSettling);
    }
    return epochs
        .laterThanAsked(request)
        .thenCompose(waited -> epochs.latest())
        .thenCompose(
            snapshot ->
                (given == null ? take(stamped, snapshot) : checked(given))
                    .thenCompose(barrier -> state(barrier, given == null && !stamped, snapshot)));
  }

  /**
   * A feed puts off some of its search, but not while a client waits. The next epoch may have
   * begun, so the request is for the one after it too. If it fails, the client's next poll repeats
   * it.
   */
  private void requestSettling(Manifest newest) {
    long until = newest.epoch() + 2;
    if (until > settlingUntil) {
      var unused =
          counters.call(
              () -> {
                deployment.storage().pointer().requests().requestSettlingUntil(until);
                settlingUntil = until;
                return null;
              });
    }
  }

  private CompletableFuture<LogBarrier> take(boolean stamped, Manifest snapshot) {
    CompletableFuture<Stamp> stamp = stamped ? withStamps(stamps::next) : completedFuture(null);
    return stamp.thenApply(it -> LogBarrier.takenAt(snapshot, it));
  }

  private CompletableFuture<LogBarrier> checked(LogBarrier given) {
    return given.stamp() == null
        ? completedFuture(given)
        : withStamps(() -> stamps.includes(given.stamp()) ? given : given.asRolledBack());
  }

  private <T> CompletableFuture<T> withStamps(Callable<T> work) {
    return stamper.call(work::call).orTimeout(STAMP_TIMEOUT_SECONDS, SECONDS);
  }

  /**
   * The certain epoch never comes if an earlier one holds the whole log.
   *
   * @param notesStreams whether the barrier is new, and may say how far the log reaches
   */
  private CompletableFuture<ApiResponse> state(
      LogBarrier barrier, boolean notesStreams, Manifest snapshot) {
    if (barrier.isInCutOf(snapshot)) {
      return epochs.read(snapshot, same -> answer(barrier.heldBy(same.epoch()), same));
    }
    if (snapshot.epoch() >= barrier.certain()
        || barrier.isLost(snapshot)
        || (!notesStreams && Lineage.of(snapshot).equals(incomplete))) {
      return epochs.read(snapshot, same -> answer(barrier, same));
    }
    return epochs.failIfPartitioned(
        cutAfter(snapshot)
            .thenCompose(
                log -> {
                  if (log.mentionsSince(snapshot.cut()) > 0) {
                    incomplete = Lineage.of(snapshot);
                    deployment.wake();
                    LogBarrier waiting = notesStreams ? barrier.upTo(log, snapshot.cut()) : barrier;
                    return epochs.read(snapshot, same -> answer(waiting, same));
                  }
                  // The log forgets what a later epoch holds, so the epoch is learned again.
                  return epochs.readLatest(
                      newest -> answer(barrier.heldBy(newest.epoch()), newest));
                }));
  }

  /** How many mentions, of any gateway, the snapshot does not hold. It asks every stream. */
  public CompletableFuture<Long> waitingAnywhere(Manifest snapshot) {
    return cutAfter(snapshot).thenApply(log -> log.mentionsSince(snapshot.cut()));
  }

  private CompletableFuture<Cut> cutAfter(Manifest snapshot) {
    return counters.call(() -> deployment.storage().log().cut(snapshot.cut()));
  }

  private static CompletableFuture<ApiResponse> answer(LogBarrier barrier, Manifest snapshot) {
    return completedFuture(
        ApiResponse.object(
            json -> {
              json.writeStringField("barrier", barrier.encode());
              json.writeStringField("receipt", ReceiptEndpoint.issue(snapshot, LongList.of()));
              json.writeStringField("state", label(barrier, snapshot));
              json.writeBooleanField("restored", snapshot.provenance().restore() != null);
              json.writeBooleanField("salvaged", snapshot.provenance().salvage() != null);
              json.writeObjectFieldStart("snapshot");
              ApiJson.writeFigures(snapshot, json);
              json.writeEndObject();
            }));
  }

  private static String label(LogBarrier barrier, Manifest snapshot) {
    if (barrier.isLost(snapshot)) {
      return "lost";
    }
    if (snapshot.epoch() < barrier.certain()) {
      return "waiting";
    }
    return snapshot.resolution().hasNoWorkLeft() ? "settled" : "held";
  }

  @Override
  public void close() {
    counters.close();
    stamper.close();
  }
}
