/** BookKeeper: the client, the bookie, and the rebuilding of lost copies. */
package coref.cluster.bookkeeper;
