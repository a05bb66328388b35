/**
 * The client's side of BookKeeper. {@link LedgerClient} confirms an entry once three bookies have
 * fsynced it, and {@link UnreadableLedgerDetector} finds ledgers that have no readable replica
 * left.
 */
package coref.replication.bookkeeper;
