/** Restarts all nodes of a cluster in turn, while it goes on serving. */
package coref.node.restart;
