/**
 * Joins the replica store to ZooKeeper and to the rest of the service. Begin at {@link
 * coref.cluster.replicas.store.ReplicaStore}.
 */
package coref.cluster.replicas.store;
