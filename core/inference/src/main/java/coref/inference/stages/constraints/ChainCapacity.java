package coref.inference.stages.constraints;

import coref.inference.stages.constraints.LocateMentionsStage.LocatedMention;
import coref.inference.stages.decisions.ChainSize;
import coref.inference.stages.decisions.UnionFind;
import coref.model.Decision;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds each "same" on two mentions that has to give way, since a worker's heap could not hold the
 * entity that it asks for. Those in force come first, so that what stands is not displaced when a
 * refit or a revision has taken its chain apart. Otherwise the oldest do. One that is in force and
 * obeyed always stays.
 */
final class ChainCapacity {
  /** The gateway admits by the sizes of an older snapshot, so an epoch allows this part more. */
  private static final int SLACK_DIVISOR = 8;

  private final LocatedBatch batch;
  private final Map<String, Integer> numbers = new HashMap<>();
  private final UnionFind chains;

  /** At the root of each chain, about the length of its row. A shared value counts many times. */
  private final long[] bytes;

  private ChainCapacity(LocatedBatch batch, long anchorBytes) {
    this.batch = batch;
    this.chains = new UnionFind(batch.mentions.size());
    this.bytes = new long[batch.mentions.size()];
    batch.mentions.keySet().forEach(id -> numbers.put(id, numbers.size()));
    batch.mentions.values().stream()
        .filter(mention -> !mention.quarantined())
        .collect(Collectors.groupingBy(LocatedMention::entity))
        .forEach((entity, mentions) -> shareRow(batch.sizes.get(entity), mentions, anchorBytes));
  }

  /**
   * @param pairs the decisions on two mentions that no other overrules, the oldest first
   * @param inForce the decisions that were in force before, or are new
   * @param anchorBytes so much text makes an entity the {@linkplain RegroupPlan anchor} of a chain
   */
  static Set<Decision> excess(
      LocatedBatch batch,
      List<Decision> pairs,
      Set<Decision> inForce,
      long anchorBytes,
      long chainBytes) {
    ChainCapacity capacity = new ChainCapacity(batch, anchorBytes);
    List<Decision> open = new ArrayList<>();
    for (Decision pair : pairs) {
      if (pair.kind() == Decision.Kind.SAME) {
        if (inForce.contains(pair) && capacity.isObeyed(pair)) {
          capacity.join(pair, Long.MAX_VALUE);
        } else {
          open.add(pair);
        }
      }
    }
    open.sort(Comparator.comparing(same -> !inForce.contains(same)));
    Set<Decision> excess = new HashSet<>();
    for (Decision same : open) {
      if (!capacity.join(same, chainBytes + chainBytes / SLACK_DIVISOR)) {
        excess.add(same);
      }
    }
    return excess;
  }

  /** An anchor stays whole, so its other mentions count as well. */
  private void shareRow(
      LocateMentionsStage.EntitySize entity, List<LocatedMention> mentions, long anchorBytes) {
    boolean anchors = mentions.stream().mapToLong(LocatedMention::bytes).sum() > anchorBytes;
    long counted = anchors ? entity.mentions() : mentions.size();
    long share = ChainSize.rowShare(counted, entity.mentions(), entity.bytes());
    mentions.forEach(mention -> bytes[numbers.get(mention.id())] = share / mentions.size());
  }

  private boolean isObeyed(Decision same) {
    return batch.mentions.get(same.first()).entity() == batch.mentions.get(same.second()).entity();
  }

  /** Returns whether its mentions are in one chain now. */
  private boolean join(Decision same, long maxBytes) {
    int one = chains.find(numbers.get(same.first()));
    int other = chains.find(numbers.get(same.second()));
    if (one != other) {
      if (bytes[one] + bytes[other] > maxBytes) {
        return false;
      }
      chains.union(one, other);
      bytes[other] += bytes[one];
    }
    return true;
  }
}
