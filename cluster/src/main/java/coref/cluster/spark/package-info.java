/**
 * The service's epochs on an unmodified Spark in standalone mode. {@link
 * coref.cluster.spark.SparkDaemons} starts the masters and workers, {@link
 * coref.cluster.spark.SparkDriver} is the distributor's application, and {@link
 * coref.cluster.spark.NodePlugin} gives each executor its node's storage. The jobs themselves are
 * in the module {@code spark}.
 */
package coref.cluster.spark;
