/**
 * The batch job on the user's Spark. Begin at {@link SparkResolve}, the main class of the jar for
 * {@code spark-submit}.
 */
package coref.batch.spark;
