/**
 * The distributor's share of the replica store: it plans each shard's owners, tells each node what
 * the manifests name, and judges what else the node holds. Begin at {@link
 * coref.replication.replicas.coordinator.ReplicaCoordinator}.
 */
package coref.replication.replicas.coordinator;
