package coref.query.transport;

import java.util.concurrent.CompletableFuture;

/**
 * Carries a request to {@link coref.query.shard.ShardQueryHandler#answer} on some copy of a shard,
 * and the reply back.
 */
public interface ShardTransport {
  /** A request changes nothing and has one reply in an epoch, so it may be sent more than once. */
  CompletableFuture<byte[]> send(long epoch, int shard, byte[] request);
}
