/**
 * The one class whose full name clusters store in ZooKeeper. It belongs with {@link
 * coref.replication.bookkeeper}.
 */
package coref.cluster.bookkeeper;
