/**
 * An epoch's stages on Spark. Begin at {@link coref.cluster.spark.StageRunner}, which runs on the
 * distributor, and {@link coref.cluster.spark.Work}, which runs on the executors.
 *
 * <p>Some of the Spark classes used here are private to Spark in Scala, though not in Java. They
 * may change with any version, and {@code SparkWorkersTest} then says so.
 */
package coref.cluster.spark;
