/** Which nodes keep a local copy of each shard, serve it and run its tasks. */
package coref.cluster.placement;
