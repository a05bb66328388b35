/** The cluster's storage: the log and the blobs on BookKeeper, the epoch pointer in ZooKeeper. */
package coref.cluster.storage;
