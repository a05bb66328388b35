/**
 * What every process of a node is told: its {@link NodeConfig}, addresses, ports and the cluster's
 * secret.
 */
package coref.config;
