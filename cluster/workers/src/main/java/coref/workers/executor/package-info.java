/**
 * A node's resident worker: one long-lived JVM, which keeps its shards' writes and mail during an
 * attempt, and sends mail straight to its peers. Begin with {@link coref.workers.executor.Worker}.
 */
package coref.workers.executor;
