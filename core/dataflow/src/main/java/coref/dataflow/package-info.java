/**
 * The one interface between the algorithm and whatever runs it, be that a thread pool or Spark. A
 * {@link Stage} is a pure function of one shard's rows and incoming messages, so it can be retried.
 * {@link Workers} run it on every shard, and then shuffle its messages to the next stage.
 */
package coref.dataflow;
