package coref.inference.stages.decisions;

import coref.dataflow.Exchange;
import coref.model.Decision;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/**
 * A batch of mentions whose decisions are judged again: whole connected components of the "same"
 * (must-link) decisions. No verdict depends on a decision outside its mentions' components.
 */
final class MustLinkComponents {
  /** A batch ends with the components that reach this many mentions. */
  private static final int BATCH_MENTIONS = 10_000;

  private final DecisionStore store;
  private int capacity = BATCH_MENTIONS;
  private final Set<String> mentions = new LinkedHashSet<>();
  private final Set<String> different = new LinkedHashSet<>();

  MustLinkComponents(DecisionStore store) {
    this.store = store;
  }

  /** Leaves all further mentions to later batches. */
  void close() {
    capacity = 0;
  }

  boolean hasRoom() {
    return mentions.size() < capacity;
  }

  boolean contains(String mention) {
    return mentions.contains(mention);
  }

  void add(String mention) {
    Queue<String> reached = new ArrayDeque<>(mentions.add(mention) ? List.of(mention) : List.of());
    for (String member; (member = reached.poll()) != null; ) {
      for (DecisionState state : store.statesOn(member).values()) {
        Decision decision = state.decision();
        if (state.isActive() && decision.kind() != Decision.Kind.SAME) {
          different.add(decision.other(member));
        } else if (state.isActive() && mentions.add(decision.other(member))) {
          reached.add(decision.other(member));
        }
      }
    }
  }

  /** Hands the mentions to {@link LocateMentionsStage}, and returns how many they are. */
  int sendToLocate(Exchange exchange) {
    mentions.forEach(id -> LocateMentionsStage.ask(id, LocateMentionsStage.RECHECKED, exchange));
    different.removeAll(mentions);
    different.forEach(id -> LocateMentionsStage.ask(id, LocateMentionsStage.BYSTANDER, exchange));
    return mentions.size();
  }
}
