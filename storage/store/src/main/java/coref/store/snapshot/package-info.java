/**
 * The metadata of snapshots. A {@link Manifest} lists the segments of one, and a compare-and-set of
 * the {@link EpochPointer} publishes it. The distributor's progress and failures are stored beside
 * that pointer.
 */
package coref.store.snapshot;
