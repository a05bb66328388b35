/**
 * How an export gets into an empty service. A client's uploads wait in {@link RestoreStaging},
 * where they change nothing that a client can see. Once all are there, the distributor loads them,
 * rebuilds the derived tables, and publishes the whole as one epoch.
 */
package coref.store.restore;
