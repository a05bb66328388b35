/**
 * One node's share of the replica store: its files, the orders that it follows, and the one loop
 * that makes the first match the second. Begin at {@link
 * coref.replication.replicas.folder.FolderReconciler}.
 */
package coref.replication.replicas.folder;
