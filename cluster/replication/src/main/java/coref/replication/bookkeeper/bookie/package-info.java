/**
 * The process of a bookie, which is BookKeeper's storage server. Its {@link ReplicaMaintainer}
 * restores the third replica of a ledger after a disk or a node is lost.
 */
package coref.replication.bookkeeper.bookie;
