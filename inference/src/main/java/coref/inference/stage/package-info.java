/**
 * The one interface between the algorithm and whatever runs it: a thread pool, or Spark. A {@link
 * coref.inference.stage.Stage} is a pure function of a shard's rows and its incoming messages.
 */
package coref.inference.stage;
