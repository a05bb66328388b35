package coref.workers;

import coref.rpc.RpcClient.PeerAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntToLongFunction;

/**
 * The nodes that have left an attempt, and may come back. Each keeps its shards' results while
 * others replay them. If it answers again before it has missed much, it takes them back. So a node
 * can be given up early, and a false alarm costs little. See journal/losing-a-node.md.
 */
final class AbsentNodes {
  /** One that answers sooner after it has left was never away, and has some other fault. */
  private static final Duration MIN_ABSENCE = Duration.ofMillis(500);

  /**
   * A return relieves the stand-ins for the rest of the pass, whose length is not known. It may
   * cost this part of the work so far.
   */
  private static final int WORK_PER_RELIEF = 4;

  private static final class Absence {
    int[] shards;
    int stage;
    long leftAt;
    boolean wasAway;
  }

  private final WorkerRegistry registry;
  private final ShardRunners runners;
  private final long attempt;
  private final Map<PeerAddress, Absence> awaited = new LinkedHashMap<>();

  /** Those that were away for too long, or were restarted. They can still stand in for others. */
  private final Set<PeerAddress> reserve = new LinkedHashSet<>();

  /** A node returns only once, or one that flaps could stop every replay. */
  private final Set<PeerAddress> returned = new HashSet<>();

  AbsentNodes(WorkerRegistry registry, ShardRunners runners, long attempt) {
    this.registry = registry;
    this.runners = runners;
    this.attempt = attempt;
  }

  /**
   * @param stage the last that it was ordered to run
   * @param away whether it is known to be silent or impaired
   */
  void onLeft(PeerAddress node, int[] shards, int stage, boolean away) {
    if (returned.contains(node)) {
      registry.leave(attempt, node);
      return;
    }
    Absence absence = new Absence();
    absence.shards = shards;
    absence.stage = stage;
    absence.leftAt = registry.scheduler.nanoTime();
    absence.wasAway = away;
    awaited.put(node, absence);
    registry.join(attempt, node);
  }

  /**
   * Gives their shards back to those that have returned in time, and lists them.
   *
   * @param workSince a mean shard's work from a stage up to the present one
   * @param replayed the stage that the stand-ins have come to
   */
  List<PeerAddress> takeBack(IntToLongFunction workSince, int replayed) {
    long affordable = workSince.applyAsLong(replayed) + workSince.applyAsLong(0) / WORK_PER_RELIEF;
    List<PeerAddress> back = new ArrayList<>();
    for (PeerAddress node : List.copyOf(awaited.keySet())) {
      Absence absence = awaited.get(node);
      boolean sound = isSound(node);
      int stage = sound ? registry.stageOf(node) : absence.stage;
      boolean inTime =
          stage >= 0 && absence.shards.length * workSince.applyAsLong(stage) <= affordable;
      if (!sound) {
        absence.wasAway |= registry.scheduler.since(absence.leftAt).compareTo(MIN_ABSENCE) > 0;
      }
      if (!sound && inTime) {
        var unused = registry.probe(node);
      } else if (inTime && absence.wasAway) {
        awaited.remove(node);
        returned.add(node);
        runners.giveBack(node, absence.shards);
        back.add(node);
      } else {
        awaited.remove(node);
        registry.leave(attempt, node);
        if (absence.wasAway || !sound || stage < 0) {
          reserve.add(node);
        }
      }
    }
    return back;
  }

  /** Lets those of the reserve that answer again take part, without any shard so far. */
  void recallReserve() {
    for (PeerAddress node :
        reserve.stream().filter(it -> isSound(it) && !registry.asksToBeSpared(it)).toList()) {
      reserve.remove(node);
      returned.add(node);
      registry.join(attempt, node);
      runners.giveBack(node, new int[0]);
    }
  }

  private boolean isSound(PeerAddress node) {
    return registry.isUsable(node) && !registry.impaired().containsKey(node);
  }
}
