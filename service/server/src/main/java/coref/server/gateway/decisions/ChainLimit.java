package coref.server.gateway.decisions;

import coref.inference.stages.decisions.ChainSize;
import coref.model.Decision;
import coref.query.shard.ChainLimitQuery.Link;
import coref.query.shard.EntitySizeQueries.EntitySize;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps chains of "same" within {@link ChainSize#MAX_DECISIONS}, and their entities within a
 * worker's heap. It counts those of one snapshot, from which all links have to come, and the
 * decisions that are added to them.
 */
final class ChainLimit {
  private final Map<Long, Long> parents = new HashMap<>();
  private final Map<Long, Long> ends = new HashMap<>();
  private final Set<Decision> added = new HashSet<>();
  private final Map<Long, Long> bytes = new HashMap<>();
  private final long maxBytes;

  /** Whether a decision can be added. */
  enum Room {
    ENOUGH,
    TOO_MANY_DECISIONS,
    TOO_MANY_BYTES,
    /** Too many bytes, unless the mentions that the added decisions join have values in common. */
    UNKNOWN
  }

  /** A link, and the entities that its two mentions are in. */
  record SizedLink(Link link, EntitySize first, EntitySize second) {}

  /** Takes the length of the longest row that a worker can rewrite. */
  ChainLimit(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  Room roomFor(SizedLink sized) {
    Link link = sized.link;
    ChainSize one = find(link.first());
    ChainSize other = find(link.second());
    if (added.contains(link.decision())) {
      return Room.ENOUGH;
    }
    if (ChainSize.isOverLimit(link.decision().kind(), one, other)) {
      return Room.TOO_MANY_DECISIONS;
    }
    if (!joins(link, one, other) || joinedBytes(sized, one, other) <= maxBytes) {
      return Room.ENOUGH;
    }
    return bytesOf(link.first(), sized.first) + bytesOf(link.second(), sized.second) > maxBytes
        ? Room.TOO_MANY_BYTES
        : Room.UNKNOWN;
  }

  private static boolean joins(Link link, ChainSize one, ChainSize other) {
    return link.decision().kind() == Decision.Kind.SAME && one.chain() != other.chain();
  }

  private long joinedBytes(SizedLink sized, ChainSize one, ChainSize other) {
    return bytes.getOrDefault(one.chain(), bytesOf(sized.link.first(), sized.first))
        + bytes.getOrDefault(other.chain(), bytesOf(sized.link.second(), sized.second));
  }

  static long bytesOf(ChainSize chain, EntitySize entity) {
    return ChainSize.rowShare(chain.ends() / 2 + 1, entity.mentions(), entity.bytes());
  }

  void add(SizedLink sized) {
    Link link = sized.link;
    if (!added.add(link.decision())) {
      return;
    }
    for (ChainSize stored : List.of(link.first(), link.second())) {
      ChainSize size = find(stored);
      ends.put(size.chain(), size.ends() + 1);
    }
    ChainSize one = find(link.first());
    ChainSize other = find(link.second());
    if (joins(link, one, other)) {
      long longer = one.ends() > other.ends() ? one.chain() : other.chain();
      parents.put(longer == one.chain() ? other.chain() : one.chain(), longer);
      bytes.put(longer, joinedBytes(sized, one, other));
      ends.put(longer, one.ends() + other.ends());
    }
  }

  private ChainSize find(ChainSize stored) {
    long chain = stored.chain();
    while (parents.containsKey(chain)) {
      chain = parents.get(chain);
    }
    return new ChainSize(chain, ends.getOrDefault(chain, stored.ends()));
  }
}
