/**
 * How an export gets into an empty service. A client uploads its lines as {@link
 * coref.store.restore.Chunk}s, and then submits a {@link coref.store.restore.Submission} for each
 * slice. Both wait in {@link coref.store.restore.Staging}, and change nothing that a client can
 * see. Once all slices are there, the distributor loads them, rebuilds the derived tables, and
 * publishes the whole as one epoch.
 */
package coref.store.restore;
