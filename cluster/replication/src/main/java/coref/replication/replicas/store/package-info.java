/**
 * Joins the replica store to ZooKeeper and to the rest of the service. Begin at {@link
 * coref.replication.replicas.store.ReplicaStore}.
 */
package coref.replication.replicas.store;
