/**
 * A shard as a log-structured merge tree: a {@link LayerStack} of segments, in which the newest
 * that has a key decides. {@link SegmentCache} keeps a node's copies of the files, and opens a
 * shard for reading.
 */
package coref.store.lsm;
