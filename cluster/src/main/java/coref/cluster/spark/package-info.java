/**
 * The service's epochs on an unmodified Spark in standalone mode. {@link SparkDaemons} starts the
 * masters and workers, {@link SparkDriver} is the distributor's application, and {@link NodePlugin}
 * gives each executor its node's storage. The jobs themselves are in the module {@code spark}.
 */
package coref.cluster.spark;
