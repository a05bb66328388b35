package coref.inference.stages.decisions;

import coref.model.Decision;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/**
 * The mentions that an epoch's news concerns. A mention's circle is all that chains of "same" join
 * to it. A circle is judged and sampled as a whole, by one worker, so its size is capped.
 */
final class MustLinkComponents {
  /** How many standing decisions a circle's mentions may have, counted at each of their ends. */
  static final int MOST_ENDS = 20_000;

  private final DecisionStore docket;
  private final Map<String, Component> circles = new LinkedHashMap<>();

  private static final class Component {
    int ends;
    Component joined;
  }

  MustLinkComponents(DecisionStore docket) {
    this.docket = docket;
  }

  /** Every mention of the circles that were looked at. */
  Set<String> mentions() {
    return circles.keySet();
  }

  void add(String mention) {
    if (circles.containsKey(mention)) {
      return;
    }
    Component circle = new Component();
    circles.put(mention, circle);
    Queue<String> reached = new ArrayDeque<>(List.of(mention));
    for (String member; (member = reached.poll()) != null; ) {
      for (long key : docket.keysOn(member)) {
        DecisionState verdict = docket.verdict(key);
        Decision decision = verdict.decision();
        if (verdict.stands() && decision.mentions().contains(member)) {
          circle.ends++;
          if (decision.kind() == Decision.Kind.SAME
              && circles.putIfAbsent(decision.other(member), circle) == null) {
            reached.add(decision.other(member));
          }
        }
      }
    }
  }

  /** Counts in a new decision on mentions that were added, unless a circle has no room for it. */
  boolean admit(Decision decision) {
    Component one = circleOf(decision.first());
    Component other = circleOf(decision.second());
    boolean joins = decision.kind() == Decision.Kind.SAME && one != other;
    if ((joins ? one.ends + other.ends : Math.max(one.ends, other.ends)) + 2 > MOST_ENDS) {
      return false;
    }
    one.ends++;
    other.ends++;
    if (joins) {
      Component larger = one.ends > other.ends ? one : other;
      (larger == one ? other : one).joined = larger;
      larger.ends = one.ends + other.ends;
    }
    return true;
  }

  private Component circleOf(String mention) {
    Component circle = circles.get(mention);
    while (circle.joined != null) {
      circle = circle.joined;
    }
    return circle;
  }
}
