package coref.inference.stages.constraints;

import coref.dataflow.Channels;
import coref.dataflow.Exchange;
import coref.inference.schema.EntityIds;
import coref.inference.stages.constraints.ConstraintResolver.Node;
import coref.inference.stages.constraints.FindBoundStage.Holding;
import coref.inference.stages.constraints.FindBoundStage.HoldingCount;
import coref.inference.stages.constraints.LocateMentionsStage.EntitySize;
import coref.inference.stages.constraints.LocateMentionsStage.LocatedMention;
import coref.inference.stages.decisions.DecisionBatch;
import coref.inference.stages.decisions.DecisionState;
import coref.inference.stages.decisions.DecisionStore;
import coref.inference.stages.decisions.MentionRole;
import coref.model.Decision;
import coref.model.factors.Bindings;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Where the mentions of a {@link DecisionBatch} are, as the decision store has been told. */
final class LocatedBatch {
  /** What a stage that makes an instance has to declare. */
  static final Channels CHANNELS =
      new Channels().reads(LocatedMention.CHANNEL, HoldingCount.CHANNEL, EntitySize.CHANNEL);

  /** The batch's own, quarantined ones included. */
  final Map<String, LocatedMention> mentions = new LinkedHashMap<>();

  final Map<String, LocatedMention> bystanders = new LinkedHashMap<>();

  /** How many mentions each has. That includes any of {@link #mentions}. */
  final Map<Holding, Long> holdings = new LinkedHashMap<>();

  final Map<Long, EntitySize> sizes = new HashMap<>();

  /** The numbers of its decisions on entities. */
  final LongSet onEntities;

  LocatedBatch(long[] onEntities, Exchange exchange) {
    this.onEntities = new LongLinkedOpenHashSet(onEntities);
    exchange.forEach(
        LocatedMention.CHANNEL,
        (storeKey, mention) ->
            (mention.role() == MentionRole.BYSTANDER ? bystanders : mentions)
                .put(mention.id(), mention));
    bystanders.keySet().removeAll(mentions.keySet());
    exchange.forEach(
        HoldingCount.CHANNEL, (storeKey, count) -> holdings.put(count.holding(), count.mentions()));
    exchange.forEach(EntitySize.CHANNEL, (storeKey, size) -> sizes.put(size.entity(), size));
  }

  boolean isWithdrawn(String id) {
    LocatedMention mention = mentions.getOrDefault(id, bystanders.get(id));
    return mention != null && mention.entity() == EntityIds.NONE;
  }

  List<LocatedMention> toRegroup() {
    return mentions.values().stream()
        .filter(one -> one.role() == MentionRole.REGROUPED && !one.quarantined())
        .toList();
  }

  /**
   * The batch with the further decisions and mentions that its own have led to, if there are any.
   *
   * @param more bystanders to take in in any case
   */
  Optional<DecisionBatch> widened(DecisionStore store, List<String> more) {
    LongSet numbers = new LongLinkedOpenHashSet(onEntities);
    Stream.concat(
            holdings.keySet().stream().map(Holding::node),
            mentions.values().stream().map(LocatedMention::node))
        .flatMapToLong(node -> node.bindings().longStream())
        .forEach(end -> numbers.add(Bindings.decisionOf(end)));
    List<String> further = new ArrayList<>(more);
    for (LocatedMention bystander : bystanders.values()) {
      if (Arrays.stream(bystander.bindings()).map(Bindings::decisionOf).anyMatch(numbers::contains)
          && store.statesOn(bystander.id()).values().stream().anyMatch(DecisionState::isActive)) {
        further.add(bystander.id());
      }
    }
    if (further.isEmpty() && numbers.size() == onEntities.size()) {
      return Optional.empty();
    }
    DecisionBatch wider = new DecisionBatch(store);
    mentions.forEach((id, mention) -> wider.add(id, mention.role()));
    further.forEach(id -> wider.add(id, MentionRole.CHECKED));
    numbers.forEach(wider::addOnEntities);
    return Optional.of(wider);
  }

  /** The bystanders that share an entity with a mention from which they are "different". */
  List<String> bystandersInConflict(List<Decision> decisions) {
    List<String> found = new ArrayList<>();
    for (Decision decision : decisions) {
      for (String id : decision.mentions()) {
        if (bystanders.containsKey(id)
            && bystanders.get(id).entity() == mentions.get(decision.other(id)).entity()) {
          found.add(id);
        }
      }
    }
    return found;
  }

  /** For each node, how many of its mentions each entity has. */
  Map<Node, Map<Long, Long>> places(List<Decision> decisions) {
    Set<String> named =
        decisions.stream().flatMap(one -> one.mentions().stream()).collect(Collectors.toSet());
    Map<Node, Map<Long, Long>> places = new LinkedHashMap<>();
    Map<Holding, Long> others = new LinkedHashMap<>(holdings);
    for (LocatedMention mention : mentions.values()) {
      if (named.contains(mention.id()) && !mention.quarantined()) {
        places.put(mention.node(), Map.of(mention.entity(), 1L));
        others.computeIfPresent(
            new Holding(mention.node().asClass(), mention.entity(), false),
            (holding, count) -> count - 1);
      }
    }
    others.forEach(
        (holding, count) -> {
          if (count > 0 && !holding.quarantined()) {
            places
                .computeIfAbsent(holding.node(), absent -> new TreeMap<>())
                .put(holding.entity(), count);
          }
        });
    return places;
  }
}
