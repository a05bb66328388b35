/**
 * Remote calls between the server processes of a cluster. Each pair has one connection, which
 * carries many calls at once and opens only to those who know the cluster's secret.
 */
package coref.server.rpc;
