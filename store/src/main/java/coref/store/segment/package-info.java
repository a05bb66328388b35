/**
 * Segment files, and a shard's rows as a stack of them. The format is specified in
 * docs/storage-format.md. {@link coref.store.segment.SegmentFolder} is where readers start.
 */
package coref.store.segment;
