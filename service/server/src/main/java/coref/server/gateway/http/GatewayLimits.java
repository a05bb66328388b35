package coref.server.gateway.http;

import java.time.Duration;

/**
 * What bounds a gateway's memory, and the distributor's.
 *
 * @param requestBytes the largest body
 * @param bytesInFlight all bodies together, from their first byte until they are durable; and at
 *     most as much again for replies that their clients have stopped reading
 * @param backlogPerShard acknowledged mentions that no snapshot holds, for each shard
 * @param idleTimeout how long a connection may be idle, or a client take to send a body
 * @param memoryBytes the {@link GatewayMemory} of all requests
 */
public record GatewayLimits(
    int requestBytes,
    long bytesInFlight,
    long backlogPerShard,
    int connections,
    Duration idleTimeout,
    long memoryBytes) {
  /** With a budget that follows the heap. */
  public GatewayLimits(
      int requestBytes,
      long bytesInFlight,
      long backlogPerShard,
      int connections,
      Duration idleTimeout) {
    this(
        requestBytes,
        bytesInFlight,
        backlogPerShard,
        connections,
        idleTimeout,
        memoryFor(Runtime.getRuntime().maxMemory()));
  }

  /** A third of a node's server. Of a larger heap it is less, since that also holds the epochs. */
  private static long memoryFor(long heap) {
    return Math.max(Math.min(heap / 3, 128 << 20), heap / 8);
  }

  public static final GatewayLimits DEFAULT =
      new GatewayLimits(32 << 20, 64 << 20, 200_000, 4096, Duration.ofMinutes(2));

  public GatewayLimits withBacklogPerShard(long mentions) {
    return new GatewayLimits(
        requestBytes, bytesInFlight, mentions, connections, idleTimeout, memoryBytes);
  }
}
