/**
 * Keeps a shard's stack of segments shallow and its garbage bounded, a little in every epoch.
 * {@link coref.store.compaction.Compactor} says how.
 */
package coref.store.compaction;
