package coref.inference.stages.constraints;

import coref.inference.schema.EntityIds;
import coref.inference.stages.decisions.DecisionState;
import coref.inference.stages.decisions.DecisionState.Extent;
import coref.model.Decision;
import coref.model.factors.Bindings;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** What each of a batch's decisions on entities binds, and whether the entities obey it. */
final class EntityOutcomes {
  /** The mentions that have one end. */
  private static final class Side {
    final LongSet entities = new LongOpenHashSet(2);
    final List<String> setApart = new ArrayList<>(0);
    long mentions;
    boolean hasWithdrawn;

    boolean isEmpty() {
      return mentions == 0 && !hasWithdrawn;
    }
  }

  private final Map<Long, Side> sides = new HashMap<>();

  EntityOutcomes(LocatedBatch batch) {
    batch.holdings.forEach(
        (holding, mentions) -> {
          for (long end : holding.node().bindings()) {
            if (holding.isWithdrawn()) {
              side(end).hasWithdrawn = true;
            } else {
              side(end).entities.add(holding.entity());
              side(end).mentions += mentions;
            }
          }
        });
    Stream.concat(batch.mentions.values().stream(), batch.bystanders.values().stream())
        .filter(mention -> mention.entity() != EntityIds.NONE)
        .forEach(
            mention ->
                Arrays.stream(mention.bindings())
                    .filter(Bindings::isSetApart)
                    .forEach(end -> side(end).setApart.add(mention.id())));
  }

  private Side side(long end) {
    return sides.computeIfAbsent(end, absent -> new Side());
  }

  /** Whether the decision binds no mention, not even one that is withdrawn and may return. */
  boolean bindsNone(Decision decision) {
    return side(decision.number()).isEmpty()
        && side(Bindings.secondSide(decision.number())).isEmpty();
  }

  DecisionState update(DecisionState state, List<Decision> contradicts) {
    long number = state.decision().number();
    Side first = side(number);
    Side second = side(Bindings.secondSide(number));
    long entities =
        LongStream.concat(first.entities.longStream(), second.entities.longStream())
            .distinct()
            .count();
    boolean obeyed =
        Bindings.isOfSame(number)
            ? entities <= 1
            : entities == first.entities.size() + second.entities.size();
    boolean erased = state.extent().erased();
    // It was replayed onto a backup that is older than one of its entities.
    boolean lacksSide =
        !erased && (first.isEmpty() || (second.isEmpty() && !state.decision().keepsWhole()));
    List<String> listed = second.setApart.stream().sorted().limit(Extent.MAX_LISTED).toList();
    return state
        .with(new Extent(first.mentions + second.mentions, second.setApart.size(), listed, erased))
        .withOutcome(obeyed && !lacksSide, contradicts);
  }
}
