/**
 * Runs the stages of an epoch on stored shards. A {@link ShardTask} reads the last snapshot's
 * segments and buffers what its stage writes, and {@link WriteSegmentsStage} turns those writes
 * into new segments at the end.
 */
package coref.store.worker;
