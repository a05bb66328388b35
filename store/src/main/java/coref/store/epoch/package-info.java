/**
 * From one snapshot to the next. {@link coref.store.epoch.EpochLoop} cuts the log, drives the
 * stages and publishes; {@link coref.store.epoch.ShardTask} runs one stage on one shard, on any
 * node.
 */
package coref.store.epoch;
