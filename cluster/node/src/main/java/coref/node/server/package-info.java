/**
 * The server process of a cluster's node: a gateway and a shard server, put together by {@link
 * NodeServer}. {@link DistributorMain} is here too, since the distributor calls the shard servers.
 */
package coref.node.server;
