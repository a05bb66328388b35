package coref.query.transport;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/**
 * Carries a request to {@link coref.query.shard.ShardQueryHandler#answer} on some copy of a shard,
 * and the reply back.
 */
public interface ShardTransport {
  /** A request changes nothing and has one reply in an epoch, so it may be sent more than once. */
  CompletableFuture<byte[]> send(long epoch, int shard, byte[] request);

  /**
   * What is charged with the bytes of the replies, and may refuse them by throwing. It is absent
   * for work whose memory is bounded in another way.
   */
  default Optional<LongConsumer> meter() {
    return Optional.empty();
  }

  /** This transport with a {@link #meter}. */
  default ShardTransport meteredBy(LongConsumer meter) {
    return new ShardTransport() {
      @Override
      public CompletableFuture<byte[]> send(long epoch, int shard, byte[] request) {
        return ShardTransport.this.send(epoch, shard, request);
      }

      @Override
      public Optional<LongConsumer> meter() {
        return Optional.of(meter);
      }
    };
  }
}
