/**
 * Calls between the server processes of a cluster: one connection for each pair, which carries many
 * calls at once and opens only to those who know the cluster's secret.
 */
package coref.server.peers;
