/**
 * The storage of a cluster. {@link ClusterStorage} keeps the ingest log and the blobs on
 * BookKeeper, and the epoch pointer in ZooKeeper.
 */
package coref.replication.storage;
