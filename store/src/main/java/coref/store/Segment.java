package coref.store;

import java.io.Serializable;

/** Names one immutable file of a shard's rows: its blob, its length and its checksum. */
public record Segment(long blob, long bytes, long checksum) implements Serializable {}
