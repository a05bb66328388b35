package coref.server.gateway.ingest;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;

import coref.common.BadInputException;
import coref.dataflow.codec.Hashes;
import coref.query.SnapshotReader;
import coref.query.shard.ConflictsOfBodiesQuery;
import coref.query.shard.ConflictsOfBodiesQuery.Found;
import coref.query.shard.ConflictsOfBodiesQuery.Role;
import coref.server.BoundedThreadPool;
import coref.server.gateway.backend.Deployment;
import coref.server.gateway.backend.SnapshotSelector;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import coref.server.gateway.http.RequestBodyReceiver;
import coref.store.snapshot.Manifest;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Tells a sender what has become of acknowledged mentions. A receipt has the snapshot's {@link
 * Lineage} and a checksum of its counts from before the request, and a fingerprint of each mention.
 */
public final class ReceiptEndpoint implements AutoCloseable {
  /** The receipt of the largest request fits. */
  private static final int MAX_BYTES = 16 << 20;

  private static final int LOOKUPS_AT_ONCE = 10_000;
  private static final int TIMEOUT_SECONDS = 20;

  private record Conflicts(long count, String example) {}

  private final Deployment deployment;
  private final SnapshotSelector epochs;
  private final RequestBodyReceiver uploads;
  private final BoundedThreadPool checks = new BoundedThreadPool("receipts", 2);

  public ReceiptEndpoint(
      Deployment deployment, SnapshotSelector epochs, RequestBodyReceiver uploads) {
    this.deployment = deployment;
    this.epochs = epochs;
    this.uploads = uploads;
  }

  public static String issue(Manifest before, LongList fingerprints) {
    LongBuffer values = LongBuffer.allocate(1 + fingerprints.size());
    values.put(counts(before)).put(fingerprints.toLongArray());
    return new Lineage.Token(Lineage.of(before), values.flip()).encode();
  }

  public CompletableFuture<ApiResponse> check(ApiRequest request) {
    boolean withConflicts = request.flag("conflicts");
    boolean withWinners = request.flag("outranked");
    boolean replayed = request.flag("replayed");
    return uploads
        .receiveSmall(request, MAX_BYTES)
        .thenCompose(
            body ->
                epochs.readLatest(
                    snapshot ->
                        checks.call(
                            () -> check(body, snapshot, withConflicts, withWinners, replayed))));
  }

  private ApiResponse check(
      byte[] body,
      Manifest snapshot,
      boolean withConflicts,
      boolean withWinners,
      boolean replayed) {
    List<Lineage.Token> given =
        new String(body, US_ASCII)
            .lines()
            .filter(line -> !line.isBlank())
            .map(line -> Lineage.Token.decode(line.strip(), "receipt"))
            .toList();
    if (given.isEmpty()) {
      throw new BadInputException("The body is empty; send one receipt on each line.");
    }
    // A receipt of no mention cannot have lost any.
    List<Lineage.Token> receipts =
        given.stream()
            .filter(it -> it.values().limit() > 1 || it.lineage().leadsTo(snapshot))
            .toList();
    boolean lost = !receipts.stream().allMatch(receipt -> receipt.lineage().leadsTo(snapshot));
    Conflicts found = withConflicts && !lost ? conflicts(receipts, replayed, snapshot) : null;
    boolean listsWinners = withWinners && found != null;
    List<String> outrankedBy = listsWinners ? winners(receipts, Role.OUTRANKED, snapshot) : null;
    List<String> outranking = listsWinners ? winners(receipts, Role.OUTRANKING, snapshot) : null;
    return ApiResponse.object(
        json -> {
          json.writeNumberField("epoch", snapshot.epoch());
          json.writeBooleanField("lost", lost);
          if (found != null) {
            json.writeNumberField("conflicts", found.count);
            json.writeStringField("example", found.count == 0 ? null : found.example());
          }
          if (listsWinners) {
            json.writeObjectField("outranked_by", outrankedBy);
            json.writeObjectField("outranking", outranking);
          }
        });
  }

  private List<String> winners(List<Lineage.Token> receipts, Role role, Manifest snapshot) {
    LongList found = find(fingerprintsOf(receipts), role, snapshot).losers();
    return found.longStream().mapToObj(Long::toHexString).toList();
  }

  /** It changes when a conflict is added, even if an erasure takes another away. */
  private static long counts(Manifest snapshot) {
    return Hashes.of(snapshot.resolution().conflicts(), snapshot.erasures().applied());
  }

  private static LongList fingerprintsOf(List<Lineage.Token> receipts) {
    LongList fingerprints = new LongArrayList();
    for (Lineage.Token receipt : receipts) {
      for (int i = 1; i < receipt.values().limit(); i++) {
        fingerprints.add(receipt.values().get(i) & Long.MAX_VALUE);
      }
    }
    return fingerprints;
  }

  /** Those that the mentions have lost; or if there are none, those that they have newly won. */
  private Conflicts conflicts(List<Lineage.Token> receipts, boolean replayed, Manifest snapshot) {
    LongList fingerprints = fingerprintsOf(receipts);
    Found lost = find(fingerprints, replayed ? Role.TIED_LOSER : Role.LEFT_OUT, snapshot);
    if (!lost.losers().isEmpty()) {
      return new Conflicts(lost.losers().size(), lost.example());
    }
    Found won = find(fingerprints, replayed ? Role.STANDING_WINNER : Role.WINNER, snapshot);
    if (won.losers().isEmpty()) {
      return new Conflicts(0, "");
    }
    Lineage.Token first =
        receipts.stream().min(Comparator.comparingLong(it -> it.lineage().epoch())).orElseThrow();
    Optional<Manifest> before = epochs.retained(first.lineage().epoch()).join();
    if (before.isEmpty()) {
      return new Conflicts(
          counts(snapshot) == first.values().get(0) ? 0 : won.losers().size(), won.example());
    }
    long old = find(won.losers(), Role.LOSER, before.get()).losers().size();
    return new Conflicts(Math.max(0, won.losers().size() - old), won.example());
  }

  private Found find(LongList fingerprints, Role role, Manifest snapshot) {
    if (snapshot.resolution().conflicts() == 0) {
      return Found.NONE;
    }
    SnapshotReader reader =
        new SnapshotReader(snapshot, deployment.shards(snapshot, /* bulk= */ true));
    List<Found> found = new ArrayList<>();
    for (int from = 0; from < fingerprints.size(); from += LOOKUPS_AT_ONCE) {
      LongList some =
          fingerprints.subList(from, Math.min(fingerprints.size(), from + LOOKUPS_AT_ONCE));
      found.add(
          ConflictsOfBodiesQuery.find(some, role, reader.shards())
              .orTimeout(TIMEOUT_SECONDS, SECONDS)
              .join());
    }
    return Found.sum(found);
  }

  @Override
  public void close() {
    checks.close();
  }
}
