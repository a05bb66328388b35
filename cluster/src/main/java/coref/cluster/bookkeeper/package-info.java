/**
 * The client's side of BookKeeper. {@link Ledgers} confirms an entry once three bookies have
 * fsynced it, and {@link UnreadableLedgers} finds ledgers that have no readable replica left.
 */
package coref.cluster.bookkeeper;
