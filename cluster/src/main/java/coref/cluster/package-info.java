/** Spark, BookKeeper and ZooKeeper; the node. */
package coref.cluster;
