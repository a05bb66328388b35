/**
 * The replica store, in which a file belongs to its shard and the manifests are the only catalogue.
 * This package has what its parts say to each other: begin at {@link
 * coref.replication.replicas.ReplicaPeer}. docs/cluster.md describes the whole.
 */
package coref.replication.replicas;
