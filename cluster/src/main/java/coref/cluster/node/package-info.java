/** The node: its settings, and the supervisor that keeps its child processes running. */
package coref.cluster.node;
