/** What is added to the Netty servers of Spark and BookKeeper. See docs/patches.md. */
package coref.cluster.patches.netty;
