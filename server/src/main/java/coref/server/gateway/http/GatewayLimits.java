package coref.server.gateway.http;

import java.time.Duration;

/**
 * What bounds a gateway's memory, and the distributor's.
 *
 * @param requestBytes the largest body
 * @param bytesInFlight all bodies together, from their first byte until they are durable; and as
 *     much again for replies that their clients have not read
 * @param backlogPerShard acknowledged mentions that no snapshot holds, for each shard
 * @param idleTimeout how long a connection may be idle, or a client take to send a body
 */
public record GatewayLimits(
    int requestBytes,
    long bytesInFlight,
    long backlogPerShard,
    int connections,
    Duration idleTimeout) {

  public static final GatewayLimits DEFAULT =
      new GatewayLimits(32 << 20, 64 << 20, 200_000, 4096, Duration.ofMinutes(2));

  public GatewayLimits withBacklogPerShard(long mentions) {
    return new GatewayLimits(requestBytes, bytesInFlight, mentions, connections, idleTimeout);
  }
}
