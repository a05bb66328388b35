/**
 * The file format of a segment: sorted tables in checksummed blocks, with an index and a Bloom
 * filter, like an SSTable. Begin at {@link SegmentWriter} and {@link SegmentReader};
 * docs/storage-format.md has the specification.
 */
package coref.store.segment;
