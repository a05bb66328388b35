package coref.inference.stages.decisions;

import coref.model.Decision;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/**
 * The connected components of the "same" (must-link) decisions that an epoch's changes concern. A
 * component is checked and sampled as a whole, by one worker, so its size is capped.
 */
final class MustLinkComponents {
  /** How many standing decisions a component's mentions may have, counted at each of their ends. */
  static final int MAX_DEGREE_SUM = 20_000;

  private final DecisionStore store;
  private final Map<String, Component> components = new LinkedHashMap<>();

  private static final class Component {
    int degreeSum;
    Component joined;
  }

  MustLinkComponents(DecisionStore store) {
    this.store = store;
  }

  /** Every mention of the components that were looked at. */
  Set<String> mentions() {
    return components.keySet();
  }

  void add(String mention) {
    if (components.containsKey(mention)) {
      return;
    }
    Component component = new Component();
    components.put(mention, component);
    Queue<String> reached = new ArrayDeque<>(List.of(mention));
    for (String member; (member = reached.poll()) != null; ) {
      for (long key : store.keysOn(member)) {
        DecisionState state = store.state(key);
        Decision decision = state.decision();
        if (state.isActive() && decision.mentions().contains(member)) {
          component.degreeSum++;
          if (decision.kind() == Decision.Kind.SAME
              && components.putIfAbsent(decision.other(member), component) == null) {
            reached.add(decision.other(member));
          }
        }
      }
    }
  }

  /**
   * Counts a new decision on mentions that were added, unless it would make a component too large.
   */
  boolean tryAdd(Decision decision) {
    Component one = componentOf(decision.first());
    Component other = componentOf(decision.second());
    boolean joins = decision.kind() == Decision.Kind.SAME && one != other;
    if ((joins ? one.degreeSum + other.degreeSum : Math.max(one.degreeSum, other.degreeSum)) + 2
        > MAX_DEGREE_SUM) {
      return false;
    }
    one.degreeSum++;
    other.degreeSum++;
    if (joins) {
      Component larger = one.degreeSum > other.degreeSum ? one : other;
      (larger == one ? other : one).joined = larger;
      larger.degreeSum = one.degreeSum + other.degreeSum;
    }
    return true;
  }

  private Component componentOf(String mention) {
    Component component = components.get(mention);
    while (component.joined != null) {
      component = component.joined;
    }
    return component;
  }
}
