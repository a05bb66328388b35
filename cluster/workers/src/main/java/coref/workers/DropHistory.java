package coref.workers;

import coref.rpc.RpcClient.PeerAddress;
import coref.rpc.Scheduler;
import coref.store.ExponentialBackoff;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/**
 * Which workers have lately had to leave an attempt, and which have accused sound ones. One that
 * answers heartbeats but fails at work would otherwise cost every attempt a replay. Thread-safe.
 */
final class DropHistory {
  /** A node's first drop costs it nothing, its second this, and each further one twice as much. */
  private static final ExponentialBackoff BACKOFF =
      new ExponentialBackoff(Duration.ofSeconds(10), 4);

  private static final Duration SLOW_BACKOFF = Duration.ofSeconds(60);

  /** A node that has been neither dropped nor wrong for so long starts afresh. */
  private static final Duration MEMORY = Duration.ofMinutes(10);

  /** About as long as the bisection of an epoch takes. */
  private static final Duration OUT_OF_MEMORY_SUSPICION = Duration.ofMinutes(5);

  /** Each recent false alarm doubles it, so a cluster whose nodes often pause soon has no more. */
  private static final ExponentialBackoff SILENCE =
      new ExponentialBackoff(Duration.ofSeconds(2), 3);

  private static final class Entry {
    final Set<PeerAddress> wronglyAccused = new HashSet<>();
    long changedAt;
    int drops;
    long droppedAt;
    Long slowAt;
  }

  private final Scheduler clock;
  private final Map<PeerAddress, Entry> nodes = new HashMap<>();
  private final Queue<Long> falseAlarms = new ArrayDeque<>();
  private Long workOutOfMemoryAt;

  DropHistory(Scheduler clock) {
    this.clock = clock;
  }

  private Entry recent(PeerAddress node) {
    Entry entry = nodes.get(node);
    return entry == null || clock.since(entry.changedAt).compareTo(MEMORY) > 0
        ? new Entry()
        : entry;
  }

  private Entry change(PeerAddress node) {
    Entry entry = recent(node);
    entry.changedAt = clock.nanoTime();
    nodes.put(node, entry);
    return entry;
  }

  synchronized void onDropped(PeerAddress node) {
    Entry entry = change(node);
    entry.drops++;
    entry.droppedAt = clock.nanoTime();
  }

  /** A node that was given up as silent or impaired has recovered at once. */
  synchronized void onFalseAlarm() {
    falseAlarms.add(clock.nanoTime());
  }

  /** For how long a node may be silent during a stage. */
  synchronized Duration maxSilence() {
    falseAlarms.removeIf(time -> clock.since(time).compareTo(MEMORY) > 0);
    return SILENCE.after(falseAlarms.size());
  }

  /** For how long a node may report an impairment. It has watched itself for a while before. */
  Duration maxImpairment() {
    return maxSilence().minus(SILENCE.after(0));
  }

  /**
   * Its last drop has turned out to be a false alarm, or the fault of the work that it was given.
   */
  synchronized void forgive(PeerAddress node) {
    Entry entry = change(node);
    entry.drops = Math.max(0, entry.drops - 1);
  }

  /** It does not prolong a suspicion, so one node with too small a heap cannot keep that up. */
  synchronized void onWorkOutOfMemory() {
    if (!suspectsWorkOfExhaustingMemory()) {
      workOutOfMemoryAt = clock.nanoTime();
    }
  }

  /** Whether an attempt has lately failed for lack of memory, after it had lost several workers. */
  synchronized boolean suspectsWorkOfExhaustingMemory() {
    return workOutOfMemoryAt != null
        && clock.since(workOutOfMemoryAt).compareTo(OUT_OF_MEMORY_SUSPICION) < 0;
  }

  synchronized void onSlow(PeerAddress node) {
    change(node).slowAt = clock.nanoTime();
  }

  synchronized long slowCount() {
    return nodes.keySet().stream().filter(this::isSlow).count();
  }

  /** The accused has answered the distributor, although the accuser could not reach it. */
  synchronized void onWrongAccusation(PeerAddress accuser, PeerAddress accused) {
    change(accuser).wronglyAccused.add(accused);
  }

  /** Then it is likelier that the accuser is cut off than that both of the others are. */
  synchronized boolean hasWronglyAccusedAnother(PeerAddress accuser, PeerAddress accused) {
    return recent(accuser).wronglyAccused.stream().anyMatch(other -> !other.equals(accused));
  }

  /** Whether it is left out of attempts for now, even if its shards then have to be fetched. */
  synchronized boolean isBackingOff(PeerAddress node) {
    Entry entry = recent(node);
    if (entry.drops < 2) {
      return false;
    }
    Duration backoff = BACKOFF.after(entry.drops - 2);
    return clock.since(entry.droppedAt).compareTo(backoff) < 0;
  }

  /** Whether it is left out of attempts for now, unless it is a shard's only holder. */
  synchronized boolean isSlow(PeerAddress node) {
    Long since = recent(node).slowAt;
    return since != null && clock.since(since).compareTo(SLOW_BACKOFF) < 0;
  }
}
