package coref.inference.stages.decisions;

import coref.inference.stages.decisions.LocateMentionsStage.LocatedMention;
import coref.model.Decision;
import coref.model.Decision.Kind;
import coref.model.factors.Bindings;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Which decisions are in force, and which contradict each other. It depends on the standing
 * decisions and the types of their mentions alone, not on the evidence.
 *
 * <p>Every "different" is in force, since a false merge does the greater harm. Each "same", the
 * oldest first, joins two groups of mentions, unless a "different" lies between them.
 */
final class ConstraintResolver {
  private static final int MAX_LISTED = 16;

  private final List<LocatedMention> mentions;
  private final Map<String, Integer> numbers = new HashMap<>();
  private final UnionFind groups;

  /** For the root of each group, the "different" decisions on its mentions. */
  private final List<List<Decision>> cannotLinks = new ArrayList<>();

  /** For the root of each group, its mentions' ends of each "different" on an entity. */
  private final List<LongSet> sides = new ArrayList<>();

  private final DecisionStore store;
  private final Set<Decision> overruled = new HashSet<>();
  private final Map<Decision, List<Decision>> against = new HashMap<>();

  /**
   * @param mentions with each one, all that a "same" joins to it
   * @param decisions all that stand on them, the oldest first
   */
  ConstraintResolver(List<LocatedMention> mentions, List<Decision> decisions, DecisionStore store) {
    this.store = store;
    this.mentions = mentions;
    this.groups = new UnionFind(mentions.size());
    for (LocatedMention mention : mentions) {
      numbers.put(mention.id(), cannotLinks.size());
      cannotLinks.add(new ArrayList<>(0));
      sides.add(
          LongOpenHashSet.toSet(
              Arrays.stream(mention.bindings()).filter(end -> !Bindings.isOfSame(end))));
    }
    List<Decision> same = new ArrayList<>();
    List<Decision> different = new ArrayList<>();
    for (Decision decision : decisions) {
      if (couldMeet(decision)) {
        (decision.kind() == Kind.SAME ? same : different).add(decision);
      } else if (decision.kind() == Kind.SAME) {
        overruled.add(decision);
      }
    }
    different.forEach(
        fence -> fence.mentions().forEach(id -> cannotLinks.get(group(id)).add(fence)));
    same.forEach(this::join);
    if (!against.isEmpty()) {
      MustLinkPaths paths = new MustLinkPaths(same);
      for (Decision fence : different) {
        paths
            .between(fence.first(), fence.second(), MAX_LISTED)
            .forEach(l -> addContradiction(fence, l));
      }
    }
  }

  private boolean couldMeet(Decision decision) {
    Integer first = numbers.get(decision.first());
    Integer second = numbers.get(decision.second());
    return first != null
        && second != null
        && mentions.get(first).person() == mentions.get(second).person();
  }

  private void join(Decision same) {
    int one = group(same.first());
    int other = group(same.second());
    if (one == other) {
      return;
    }
    int few = cannotLinks.get(one).size() < cannotLinks.get(other).size() ? one : other;
    int many = one + other - few;
    for (Decision fence : cannotLinks.get(few)) {
      if (group(fence.first()) == many || group(fence.second()) == many) {
        overruled.add(same);
        addContradiction(fence, same);
        return;
      }
    }
    for (long end : sides.get(few)) {
      if (sides.get(many).contains(Bindings.otherSide(end))) {
        overruled.add(same);
        store.withEnd(end).ifPresent(fence -> list(same, fence.getValue().decision()));
        return;
      }
    }
    sides.get(many).addAll(sides.set(few, LongSet.of()));
    cannotLinks.get(many).addAll(cannotLinks.set(few, List.of()));
    groups.union(few, many);
  }

  private void addContradiction(Decision different, Decision same) {
    list(different, same);
    list(same, different);
  }

  private void list(Decision decision, Decision opponent) {
    List<Decision> opponents = against.computeIfAbsent(decision, absent -> new ArrayList<>());
    if (opponents.size() < MAX_LISTED && !opponents.contains(opponent)) {
      opponents.add(opponent);
    }
  }

  private int group(String mention) {
    return groupOf(numbers.get(mention));
  }

  /**
   * The representative of the mention's must-link group. Both are indexes into the list of
   * mentions.
   */
  int groupOf(int mention) {
    return groups.find(mention);
  }

  boolean isInForce(Decision decision) {
    return !overruled.contains(decision);
  }

  /** Some of the decisions that it contradicts. */
  List<Decision> against(Decision decision) {
    return against.getOrDefault(decision, List.of());
  }
}
