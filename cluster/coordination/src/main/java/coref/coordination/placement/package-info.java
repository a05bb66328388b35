/**
 * Which nodes keep a local copy of each shard, serve it and run its tasks. Any node can fetch any
 * segment, so a stale {@link ShardPlacement} costs time and never a right answer.
 */
package coref.coordination.placement;
