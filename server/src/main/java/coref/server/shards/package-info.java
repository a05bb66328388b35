/** Reading shards: a node's own copies, and the choice between a shard's copies on other nodes. */
package coref.server.shards;
