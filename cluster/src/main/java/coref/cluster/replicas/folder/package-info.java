/**
 * One node's share of the replica store: its files, the orders that it follows, and the one loop
 * that makes the first match the second. Begin at {@link
 * coref.cluster.replicas.folder.FolderReconciler}.
 */
package coref.cluster.replicas.folder;
