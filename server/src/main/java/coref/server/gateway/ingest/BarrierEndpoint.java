package coref.server.gateway.ingest;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.server.BoundedThreadPool;
import coref.server.gateway.backend.Deployment;
import coref.server.gateway.backend.SnapshotSelector;
import coref.server.gateway.http.ApiJson;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import coref.store.snapshot.Manifest;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.LongBuffer;
import java.util.concurrent.CompletableFuture;

/**
 * Says whether the newest snapshot holds all that any gateway had acknowledged when a barrier was
 * taken. See journal/barriers-and-receipts.md.
 */
public final class BarrierEndpoint implements AutoCloseable {
  /**
   * @param certain an epoch that is known to hold it all
   */
  private record Barrier(Lineage lineage, long certain) {}

  private final Deployment deployment;
  private final SnapshotSelector epochs;
  private final BoundedThreadPool counters = new BoundedThreadPool("backlog", 1);

  /** A snapshot that lacks some of the log. It always will, so the log is asked only once. */
  private volatile Lineage incomplete;

  public BarrierEndpoint(Deployment deployment, SnapshotSelector epochs) {
    this.deployment = deployment;
    this.epochs = epochs;
  }

  public CompletableFuture<ApiResponse> state(ApiRequest request) {
    String text = request.parameter("barrier");
    Lineage.Token given = text == null ? null : Lineage.Token.decode(text, "barrier");
    return epochs
        .latest()
        .thenCompose(
            snapshot ->
                state(
                    given == null
                        ? new Barrier(Lineage.of(snapshot), snapshot.epoch() + 2)
                        : new Barrier(given.lineage(), given.values().get()),
                    snapshot));
  }

  /** The certain epoch never comes if an earlier one holds the whole log. */
  private CompletableFuture<ApiResponse> state(Barrier barrier, Manifest snapshot) {
    if (snapshot.epoch() >= barrier.certain
        || !barrier.lineage.leadsTo(snapshot)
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
                      newest -> answer(new Barrier(barrier.lineage, newest.epoch()), newest));
                }));
  }

  /** How many mentions, of any gateway, the snapshot does not hold. It asks every stream. */
  public CompletableFuture<Long> waitingAnywhere(Manifest snapshot) {
    return counters.call(
        () -> deployment.storage().log().cut(snapshot.cut()).mentionsSince(snapshot.cut()));
  }

  private static CompletableFuture<ApiResponse> answer(Barrier barrier, Manifest snapshot) {
    LongBuffer certain = LongBuffer.wrap(new long[] {barrier.certain});
    return completedFuture(
        ApiResponse.object(
            json -> {
              json.writeStringField(
                  "barrier", new Lineage.Token(barrier.lineage, certain).encode());
              json.writeStringField("receipt", ReceiptEndpoint.issue(snapshot, LongList.of()));
              json.writeStringField("state", label(barrier, snapshot));
              json.writeBooleanField("restored", snapshot.provenance().restore() != null);
              json.writeObjectFieldStart("snapshot");
              ApiJson.writeFigures(snapshot, json);
              json.writeEndObject();
            }));
  }

  private static String label(Barrier barrier, Manifest snapshot) {
    if (!barrier.lineage.leadsTo(snapshot)) {
      return "lost";
    }
    if (snapshot.epoch() < barrier.certain) {
      return "waiting";
    }
    return snapshot.resolution().settled() ? "settled" : "held";
  }

  @Override
  public void close() {
    counters.close();
  }
}
