/**
 * The stages as ordinary Spark jobs. Begin at {@link SparkWorkers}.
 *
 * <p>One jar runs on Spark 3.5 and 4. So this package uses only Spark's documented API, and of
 * Scala only {@code Tuple2} and {@code Function1}, which are the same in 2.12 and 2.13.
 */
package coref.spark;
