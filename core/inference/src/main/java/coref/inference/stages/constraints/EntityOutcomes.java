package coref.inference.stages.constraints;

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
  }

  private final Map<Long, Side> sides = new HashMap<>();

  EntityOutcomes(LocatedBatch batch) {
    batch.holdings.forEach(
        (holding, mentions) -> {
          for (long end : holding.node().bindings()) {
            side(end).entities.add(holding.entity());
            side(end).mentions += mentions;
          }
        });
    Stream.concat(batch.mentions.values().stream(), batch.bystanders.values().stream())
        .forEach(
            mention ->
                Arrays.stream(mention.bindings())
                    .filter(Bindings::isSetApart)
                    .forEach(end -> side(end).setApart.add(mention.id())));
  }

  private Side side(long end) {
    return sides.computeIfAbsent(end, absent -> new Side());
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
        entities
            == (Bindings.isOfSame(number) ? 1 : first.entities.size() + second.entities.size());
    boolean erased = state.extent().erased();
    // It was replayed onto a backup that is older than one of its entities.
    boolean lacksSide =
        !erased
            && (first.mentions == 0 || (second.mentions == 0 && !state.decision().keepsWhole()));
    List<String> listed = second.setApart.stream().sorted().limit(Extent.MAX_LISTED).toList();
    return state
        .with(new Extent(first.mentions + second.mentions, second.setApart.size(), listed, erased))
        .withOutcome(obeyed && !lacksSide, contradicts);
  }
}
