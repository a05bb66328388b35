package coref.server.gateway.backend;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.dataflow.Sharding;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.Hashes;
import coref.server.gateway.http.ApiResponse;
import coref.store.snapshot.Manifest;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * Makes one cache of all gateways' {@link ResponseCache}s, for the replies that take many reads.
 * Each URL has an owner among the nodes. A gateway asks the owner first, and hands it what it has
 * had to make itself. So a hot name or entity is read once in an epoch, and not once for each
 * gateway. An owner that is late or has failed counts as a miss.
 */
public final class SharedResponses {
  /** A reply that took fewer is not worth the call that hands it over. */
  private static final int MIN_SHARD_READS = 8;

  private static final int MAX_BYTES = 64 << 10;
  private static final byte[] NONE = {};

  /** The way to the owners. */
  public interface Owners {
    /**
     * Calls {@link #answer} at a node that serves this shard of the snapshot, and fails soon if it
     * is late. Empty if that is this node.
     */
    Optional<CompletableFuture<byte[]>> call(Manifest snapshot, int shard, byte[] message);
  }

  private final ResponseCache own;
  private final Owners owners;
  private final Runnable onHit;

  public SharedResponses(ResponseCache own, Owners owners, Runnable onHit) {
    this.own = own;
    this.owners = owners;
    this.onHit = onHit;
  }

  /** {@code maker} is given what it has to run for each read of a shard. */
  public CompletableFuture<ApiResponse> getOrCompute(
      Manifest snapshot, String url, Function<Runnable, CompletableFuture<ApiResponse>> maker) {
    Optional<CompletableFuture<byte[]>> asked = call(snapshot, url, NONE);
    if (asked.isEmpty()) {
      return maker.apply(() -> {});
    }
    return asked
        .get()
        .exceptionally(failure -> NONE)
        .thenCompose(
            body -> {
              if (body.length == 0) {
                return computeAndShare(snapshot, url, maker);
              }
              onHit.run();
              return completedFuture(ApiResponse.of(ApiResponse.JSON, body));
            });
  }

  private CompletableFuture<ApiResponse> computeAndShare(
      Manifest snapshot, String url, Function<Runnable, CompletableFuture<ApiResponse>> maker) {
    AtomicInteger reads = new AtomicInteger();
    return maker
        .apply(reads::incrementAndGet)
        .thenApply(
            reply -> {
              if (reads.get() >= MIN_SHARD_READS && isShareable(reply)) {
                var unused = call(snapshot, url, reply.body());
              }
              return reply;
            });
  }

  private Optional<CompletableFuture<byte[]>> call(Manifest snapshot, String url, byte[] body) {
    return owners.call(
        snapshot,
        snapshot.sharding().shardOf(Sharding.key(Hashes.of(url))),
        new ByteWriter().varint(snapshot.epoch()).string(url).bytes(body).toBytes());
  }

  /** The owner's side. A message without a body asks for one. */
  public byte[] answer(byte[] message) {
    ByteReader in = new ByteReader(message);
    long epoch = in.varint();
    String url = in.string();
    byte[] body = in.bytes();
    if (body.length > 0) {
      own.put(epoch, url, ApiResponse.of(ApiResponse.JSON, body));
      return NONE;
    }
    ApiResponse known = own.get(epoch, url);
    return known != null && isShareable(known) ? known.body() : NONE;
  }

  /** Only the body is sent. */
  private static boolean isShareable(ApiResponse reply) {
    return reply.status() == 200 && reply.headers().isEmpty() && reply.body().length <= MAX_BYTES;
  }
}
