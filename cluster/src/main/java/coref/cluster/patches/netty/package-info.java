/** What is added to the Netty servers of Spark, BookKeeper and Vert.x. See docs/patches.md. */
package coref.cluster.patches.netty;
