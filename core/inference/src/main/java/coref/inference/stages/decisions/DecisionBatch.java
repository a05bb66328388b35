package coref.inference.stages.decisions;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.model.Decision;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/**
 * Mentions and decisions on entities that are judged together. It holds whole chains of "same" on
 * two mentions. Only the mentions' shards know what else a decision on entities connects, so {@link
 * LocatedBatch} widens it until it has that too.
 */
public final class DecisionBatch {
  /** A batch ends with the chains that reach this many mentions. */
  private static final int BATCH_MENTIONS = 10_000;

  private final DecisionStore store;
  private int capacity = BATCH_MENTIONS;
  private final Map<String, MentionRole> mentions = new LinkedHashMap<>();
  private final Set<String> bystanders = new LinkedHashSet<>();
  private final LongSet onEntities = new LongLinkedOpenHashSet();

  public DecisionBatch(DecisionStore store) {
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
    return mentions.containsKey(mention);
  }

  /** Has the mention regrouped, with its chain. */
  void add(String mention) {
    add(mention, MentionRole.REGROUPED);
  }

  /** A chain keeps the role with which it was first added. */
  public void add(String mention, MentionRole role) {
    Queue<String> reached =
        new ArrayDeque<>(
            mentions.putIfAbsent(mention, role) == null ? List.of(mention) : List.of());
    for (String member; (member = reached.poll()) != null; ) {
      for (DecisionState state : store.statesOn(member).values()) {
        String other = state.decision().other(member);
        if (state.isActive() && state.decision().kind() != Decision.Kind.SAME) {
          bystanders.add(other);
        } else if (state.isActive() && mentions.putIfAbsent(other, role) == null) {
          reached.add(other);
        }
      }
    }
  }

  public void addOnEntities(long number) {
    onEntities.add(number);
  }

  /**
   * Hands the mentions to the stage that locates them, and returns how many they are. A report has
   * the numbers of the decisions on entities, if there are any.
   */
  public int sendToLocate(Exchange exchange, Counters counters) {
    if (!onEntities.isEmpty()) {
      counters.report(DecisionStages.ON_ENTITIES, onEntities.toLongArray());
      bystanders.addAll(store.overruledMentions());
    }
    mentions.forEach((id, role) -> MentionRole.ask(id, role, exchange));
    bystanders.removeAll(mentions.keySet());
    bystanders.forEach(id -> MentionRole.ask(id, MentionRole.BYSTANDER, exchange));
    return mentions.size();
  }
}
