package coref.workers;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/** A made-up day on uneven nodes with faults, and the least time that any policy could take. */
final class UnevenDay {
  /** A shard's milliseconds in each stage of a day on 500 real nodes. */
  static final int[] WORK = {
    680, 120, 1080, 520, 350, 1520, 400, 450, 500, 200, 30, 250, 250, 300, 100, 30, 150, 180, 30,
    1400, 820, 250, 1000
  };

  private static final int SHARDS_PER_NODE = 4;

  enum Faults {
    /** Two nodes each lose 2 to 4 seconds once, as to their hosts on any day. */
    STALLS,
    /** Two get a fifth to a third of their cores, for a stage or two. */
    BURSTS,
    ONE_SLOW,
    /** The second holds a shard of the first. */
    TWO_SLOW,
    /** The slow one holds a shard of the lost one. */
    SLOW_AND_LOST
  }

  final int nodes;
  final int shards;

  /** By shard, with its runner first. */
  final int[][] holders;

  /** By node, a task's CPU time against a usual node's. */
  final double[] cpu;

  /** By stage and node, the factor by which other processes hold its tasks up. */
  final int[][] starvation;

  int lostNode = -1;
  int lostBefore = -1;

  /** The nodes that hindsight may drop, once they have turned slow. */
  private final List<Integer> suspects = new ArrayList<>();

  private final Map<List<Integer>, Double> known = new HashMap<>();

  private UnevenDay(Random random) {
    nodes = new int[] {8, 12, 20, 32}[random.nextInt(4)];
    shards = SHARDS_PER_NODE * nodes;
    holders = new int[shards][];
    for (int shard = 0; shard < shards; shard++) {
      IntStream servers = IntStream.of(shard % nodes, SimulatedCluster.secondHolder(shard, nodes));
      holders[shard] =
          IntStream.concat(servers, random.ints(0, nodes)).distinct().limit(3).toArray();
    }
    cpu = random.doubles(nodes, 0.8, 1.3).toArray();
    starvation = new int[WORK.length][nodes];
    Arrays.stream(starvation).forEach(stage -> Arrays.fill(stage, 1));
  }

  /** Node 3 is so much slower from this stage on. */
  UnevenDay(int stage, int factor) {
    this(new Random(1));
    Arrays.stream(starvation).skip(stage).forEach(byNode -> byNode[3] = factor);
  }

  UnevenDay(Faults faults, Random random) {
    this(random);
    int first = random.nextInt(nodes);
    int partner = holders[first + nodes * random.nextInt(SHARDS_PER_NODE)][1 + random.nextInt(2)];
    switch (faults) {
      case STALLS -> {
        stall(first, random);
        stall(partner, random);
      }
      case BURSTS -> {
        starve(first, 3 + random.nextInt(3), 1 + random.nextInt(2), random);
        starve(partner, 3 + random.nextInt(3), 1 + random.nextInt(2), random);
      }
      case ONE_SLOW -> starveForGood(first, random);
      case TWO_SLOW -> {
        starveForGood(first, random);
        starveForGood(partner, random);
      }
      case SLOW_AND_LOST -> {
        starveForGood(partner, random);
        lostNode = first;
        lostBefore = 1 + random.nextInt(WORK.length - 1);
      }
    }
  }

  private void stall(int node, Random random) {
    suspects.add(node);
    int stage = random.nextInt(WORK.length);
    starvation[stage][node] += random.nextInt(2000, 4000) / (SHARDS_PER_NODE * WORK[stage]);
  }

  private void starveForGood(int node, Random random) {
    starve(node, new int[] {3, 5, 10, 100}[random.nextInt(4)], WORK.length, random);
  }

  private void starve(int node, int factor, int stages, Random random) {
    suspects.add(node);
    int from = random.nextInt(WORK.length);
    for (int stage = from; stage < Math.min(WORK.length, from + stages); stage++) {
      starvation[stage][node] = factor;
    }
  }

  double calmMillis() {
    return SHARDS_PER_NODE * IntStream.of(WORK).sum() * Arrays.stream(cpu).max().orElseThrow();
  }

  /**
   * Of all choices of whom to drop before which stage, and of who takes each shard. It pays nothing
   * for barriers, or for finding out that a node is slow.
   */
  double bestMillis() {
    return bestFrom(0, IntStream.range(0, shards).map(shard -> holders[shard][0]).toArray());
  }

  private double bestFrom(int stage, int[] runners) {
    if (stage == WORK.length) {
      return 0;
    }
    List<Integer> state =
        IntStream.concat(IntStream.of(stage), IntStream.of(runners)).boxed().toList();
    if (!known.containsKey(state)) {
      known.put(state, bestChoice(stage, runners));
    }
    return known.get(state);
  }

  private double bestChoice(int stage, int[] runners) {
    int[] loads = new int[nodes];
    IntStream.of(runners).forEach(node -> loads[node]++);
    if (stage == lostBefore && loads[lostNode] > 0) {
      return bestMove(stage, runners.clone(), lostNode, loads, new int[nodes]);
    }
    double best = WORK[stage] * slowest(stage, loads) + bestFrom(stage + 1, runners);
    for (int node : suspects) {
      if (loads[node] > 0 && starvation[stage][node] > 1) {
        best = Math.min(best, bestMove(stage, runners.clone(), node, loads, new int[nodes]));
      }
    }
    return best;
  }

  /** Tries each holder for the leaver's next shard. A node without shards has left before. */
  private double bestMove(int stage, int[] runners, int leaver, int[] loads, int[] taken) {
    int shard = IntStream.range(0, shards).filter(i -> runners[i] == leaver).findFirst().orElse(-1);
    if (shard < 0) {
      return IntStream.of(WORK).limit(stage).sum() * slowest(stage, taken)
          + bestFrom(stage, runners);
    }
    double best = Double.POSITIVE_INFINITY;
    for (int taker : holders[shard]) {
      if (taker != leaver && loads[taker] > 0) {
        runners[shard] = taker;
        taken[taker]++;
        best = Math.min(best, bestMove(stage, runners, leaver, loads, taken));
        taken[taker]--;
      }
    }
    runners[shard] = leaver;
    return best;
  }

  private double slowest(int stage, int[] tasks) {
    return IntStream.range(0, nodes)
        .mapToDouble(node -> tasks[node] * cpu[node] * starvation[stage][node])
        .max()
        .orElseThrow();
  }
}
