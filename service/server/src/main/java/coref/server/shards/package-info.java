/**
 * Reads shards for the gateways. A {@link ShardServer} answers from its node's copies of segments,
 * and {@link HedgedReads} turns to another replica when one is slow.
 */
package coref.server.shards;
