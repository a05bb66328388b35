/** The server process of a cluster's node: a gateway and a shard server. */
package coref.server.node;
