/**
 * What every process of a node is told: its {@link NodeConfig}, addresses, ports and the cluster's
 * secret. {@link StatusPort} lets nodes ask each other's state while ZooKeeper is down.
 */
package coref.cluster.config;
