/**
 * Keeps a shard's stack of segments shallow and its garbage bounded. {@link Compactor} does a
 * limited amount of this in every epoch.
 */
package coref.store.compaction;
