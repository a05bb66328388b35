package coref.server.gateway.decisions;

import coref.inference.stages.decisions.ChainSize;
import coref.model.Decision;
import coref.query.shard.ChainLimitQuery.Link;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps chains of "same" within {@link ChainSize#MAX_DECISIONS}. It counts those of one snapshot,
 * from which all links have to come, and the decisions that are added to them.
 */
final class ChainLimit {
  private final Map<Long, Long> parents = new HashMap<>();
  private final Map<Long, Long> ends = new HashMap<>();
  private final Set<Decision> added = new HashSet<>();

  boolean hasRoomFor(Link link) {
    return added.contains(link.decision())
        || !ChainSize.isOverLimit(link.decision().kind(), find(link.first()), find(link.second()));
  }

  void add(Link link) {
    if (!added.add(link.decision())) {
      return;
    }
    for (ChainSize stored : List.of(link.first(), link.second())) {
      ChainSize size = find(stored);
      ends.put(size.chain(), size.ends() + 1);
    }
    ChainSize one = find(link.first());
    ChainSize other = find(link.second());
    if (link.decision().kind() == Decision.Kind.SAME && one.chain() != other.chain()) {
      long longer = one.ends() > other.ends() ? one.chain() : other.chain();
      parents.put(longer == one.chain() ? other.chain() : one.chain(), longer);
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
