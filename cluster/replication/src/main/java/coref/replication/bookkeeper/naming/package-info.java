/**
 * The ids of ledgers and bookies, and where their metadata lies in ZooKeeper. The client, the
 * bookie and our patches all depend on these, and so do existing clusters.
 */
package coref.replication.bookkeeper.naming;
