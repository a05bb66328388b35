package coref.store.export;

import com.fasterxml.jackson.databind.JsonNode;
import coref.model.Decision;
import coref.model.factors.Bindings;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Checks that the entities obey every decision that the export lists as in force. The score cannot
 * show that: a merge has no term, and the score of a wrong assignment may be exact.
 *
 * <p>Each entity is judged alone, so that the work can be divided among machines.
 *
 * @param merges by the number of each "same" on entities that is in force, its id and size
 * @param notInForce the numbers of the standing decisions that need not be obeyed
 */
record DecisionCheck(Map<Long, Merge> merges, Set<Long> notInForce) {
  record Merge(String id, long mentions) {}

  DecisionCheck() {
    this(new HashMap<>(), new HashSet<>());
  }

  static DecisionCheck of(List<ExportFolder> slices) throws IOException {
    DecisionCheck check = new DecisionCheck();
    for (ExportFolder slice : slices) {
      slice.readDecisions(check::add);
    }
    return check;
  }

  private void add(Decision decision, JsonNode line) {
    if (!line.path("in_force").asBoolean()) {
      notInForce.add(decision.number());
    } else if (decision.isOnEntities() && decision.kind() == Decision.Kind.SAME) {
      merges.put(decision.number(), new Merge(decision.id(), line.path("bound").asLong()));
    }
  }

  void addAll(DecisionCheck other) {
    merges.putAll(other.merges);
    notInForce.addAll(other.notInForce);
  }

  /** A decision that the entity breaks, given how many of its mentions have each end. */
  Optional<String> violation(String entity, Long2LongMap ends) {
    return ends.keySet()
        .longStream()
        .filter(end -> isBroken(end, ends))
        .mapToObj(
            end ->
                "entity %s does not obey %s, which is listed as in force"
                    .formatted(entity, describe(end)))
        .findFirst();
  }

  private boolean isBroken(long end, Long2LongMap ends) {
    long number = Bindings.decisionOf(end);
    long opposite = ends.get(Bindings.otherSide(end));
    if (merges.containsKey(number)) {
      return ends.get(end) + opposite != merges.get(number).mentions;
    }
    return !notInForce.contains(number) && (opposite > 0) != Bindings.isOfSame(end);
  }

  private String describe(long end) {
    Merge merge = merges.get(Bindings.decisionOf(end));
    return merge != null
        ? "the decision " + merge.id
        : "a \"%s\" on one of its mentions"
            .formatted(Bindings.isOfSame(end) ? "same" : "different");
  }
}
