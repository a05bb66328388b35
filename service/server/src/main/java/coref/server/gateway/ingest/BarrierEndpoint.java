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
import coref.store.snapshot.Manifest;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.LongBuffer;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/**
 * Says whether the newest snapshot holds all that any gateway had acknowledged when a barrier was
 * taken. See journal/barriers-and-receipts.md.
 */
public final class BarrierEndpoint implements AutoCloseable {
  /**
   * @param certain an epoch that is known to hold it all
   * @param stamp null unless the client has asked for one
   * @param rolledBack whether the disks lack the stamp
   */
  private record Barrier(Lineage lineage, long certain, Stamp stamp, boolean rolledBack) {
    boolean isLost(Manifest snapshot) {
      return rolledBack || !lineage.leadsTo(snapshot);
    }

    Barrier heldBy(long epoch) {
      return new Barrier(lineage, epoch, stamp, rolledBack);
    }

    String encode() {
      long[] values =
          stamp == null
              ? new long[] {certain}
              : new long[] {certain, stamp.process(), stamp.count()};
      return new Lineage.Token(lineage, LongBuffer.wrap(values)).encode();
    }
  }

  private static final int STAMP_TIMEOUT_SECONDS = 10;

  private final VersionVector stamps;
  private final BoundedThreadPool stamper = new BoundedThreadPool("stamps", 1);
  private final Deployment deployment;
  private final SnapshotSelector epochs;
  private final BoundedThreadPool counters = new BoundedThreadPool("backlog", 1);

  /** A snapshot that lacks some of the log. It always will, so the log is asked only once. */
  private volatile Lineage incomplete;

  private volatile long settlingUntil;

  public BarrierEndpoint(Deployment deployment, SnapshotSelector epochs) {
    this.deployment = deployment;
    this.epochs = epochs;
    this.stamps = new VersionVector(new NoteStore(deployment));
  }

  public CompletableFuture<ApiResponse> state(ApiRequest request) {
    String text = request.parameter("barrier");
    Lineage.Token given = text == null ? null : Lineage.Token.decode(text, "barrier");
    boolean stamped = request.flag("stamped");
    // A stamped barrier is asked about to learn of a loss, and not to wait.
    if (given != null && !isStamped(given)) {
      var unused = epochs.latest().thenAccept(this::requestSettling);
    }
    return epochs
        .laterThanAsked(request)
        .thenCompose(waited -> epochs.latest())
        .thenCompose(
            snapshot ->
                (given == null ? take(stamped, snapshot) : read(given))
                    .thenCompose(barrier -> state(barrier, snapshot)));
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

  private CompletableFuture<Barrier> take(boolean stamped, Manifest snapshot) {
    CompletableFuture<Stamp> stamp = stamped ? withStamps(stamps::next) : completedFuture(null);
    return stamp.thenApply(
        it -> new Barrier(Lineage.of(snapshot), snapshot.epoch() + 2, it, false));
  }

  private CompletableFuture<Barrier> read(Lineage.Token given) {
    LongBuffer values = given.values();
    if (!isStamped(given)) {
      return completedFuture(new Barrier(given.lineage(), values.get(0), null, false));
    }
    Stamp stamp = new Stamp(values.get(1), values.get(2));
    return withStamps(
        () -> new Barrier(given.lineage(), values.get(0), stamp, !stamps.includes(stamp)));
  }

  private static boolean isStamped(Lineage.Token barrier) {
    return barrier.values().limit() >= 3;
  }

  private <T> CompletableFuture<T> withStamps(Callable<T> work) {
    return stamper.call(work::call).orTimeout(STAMP_TIMEOUT_SECONDS, SECONDS);
  }

  /** The certain epoch never comes if an earlier one holds the whole log. */
  private CompletableFuture<ApiResponse> state(Barrier barrier, Manifest snapshot) {
    if (snapshot.epoch() >= barrier.certain
        || barrier.isLost(snapshot)
        || Lineage.of(snapshot).equals(incomplete)) {
      return epochs.read(snapshot, same -> answer(barrier, same));
    }
    return epochs.failIfPartitioned(
        waitingAnywhere(snapshot)
            .thenCompose(
                waiting -> {
                  if (waiting > 0) {
                    incomplete = Lineage.of(snapshot);
                    deployment.wake();
                    return epochs.read(snapshot, same -> answer(barrier, same));
                  }
                  // The log forgets what a later epoch holds, so the epoch is learned again.
                  return epochs.readLatest(
                      newest -> answer(barrier.heldBy(newest.epoch()), newest));
                }));
  }

  /** How many mentions, of any gateway, the snapshot does not hold. It asks every stream. */
  public CompletableFuture<Long> waitingAnywhere(Manifest snapshot) {
    return counters.call(
        () -> deployment.storage().log().cut(snapshot.cut()).mentionsSince(snapshot.cut()));
  }

  private static CompletableFuture<ApiResponse> answer(Barrier barrier, Manifest snapshot) {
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

  private static String label(Barrier barrier, Manifest snapshot) {
    if (barrier.isLost(snapshot)) {
      return "lost";
    }
    if (snapshot.epoch() < barrier.certain) {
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
