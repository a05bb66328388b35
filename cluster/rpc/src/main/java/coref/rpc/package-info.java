/**
 * The one protocol of our own between nodes: remote calls that carry reads of shards, requests to
 * load segments, and the status of supervisors and voters. A connection carries many calls at once,
 * and opens only to those who know the cluster's secret.
 */
package coref.rpc;
