/**
 * An epoch's stages on Spark. Begin at {@link coref.cluster.shifts.StageRunner}, which runs on the
 * distributor, and {@link coref.cluster.shifts.Work}, which runs on the executors. {@link
 * coref.cluster.shifts.Shifts} carries the tasks between them.
 *
 * <p>Some of the Spark classes used here are private to Spark in Scala, though not in Java. They
 * may change with any version, and {@code SparkWorkersTest} then says so.
 */
package coref.cluster.shifts;
