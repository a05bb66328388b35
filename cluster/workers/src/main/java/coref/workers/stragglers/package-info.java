/** Measures how long each node takes for its tasks, so that slower nodes get fewer shards. */
package coref.workers.stragglers;
