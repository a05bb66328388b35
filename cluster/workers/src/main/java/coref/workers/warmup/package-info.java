/**
 * Gets a new worker's code compiled before it takes shards. Every stage waits for the slowest node,
 * so one cold JVM would slow the whole cluster.
 */
package coref.workers.warmup;
