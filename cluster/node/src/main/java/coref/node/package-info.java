/**
 * The supervisor, which is the process that {@code coref node} starts. {@link NodeSupervisor} joins
 * the cluster and keeps the node's other processes running, and {@link LocalCluster} starts several
 * nodes on one machine.
 */
package coref.node;
