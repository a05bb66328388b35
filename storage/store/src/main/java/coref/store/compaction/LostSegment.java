package coref.store.compaction;

import coref.store.snapshot.Segment;
import java.io.Serializable;
import java.util.List;

/**
 * What a salvage knows of a segment of the record whose blob is lost.
 *
 * @param goneNodes the nodes that may have had it, and are given up
 * @param before the record in the last snapshot without it, over older ones where that is damaged
 *     too. Empty if there is none
 */
public record LostSegment(List<String> goneNodes, List<Segment> before) implements Serializable {}
