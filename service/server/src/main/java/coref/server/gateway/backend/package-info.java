/**
 * What the endpoints share: the {@link Deployment} behind the gateway, admission control, the
 * response cache and the metrics. {@link SnapshotSelector} chooses the one snapshot that a request
 * is answered from.
 */
package coref.server.gateway.backend;
