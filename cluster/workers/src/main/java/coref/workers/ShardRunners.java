package coref.workers;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import coref.rpc.RpcClient.PeerAddress;
import coref.workers.protocol.View;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/** The nodes that are left in an attempt, and which of them runs each shard. */
final class ShardRunners {
  /** In percent. Below it a shard is better off where its pages are warm. */
  private static final int STEAL_MARGIN = 8;

  /** Every later barrier waits for a standby that joins, and it was left out for being slow. */
  private static final double STANDBY_FACTOR = 2;

  /** A pass may be further than it is estimated to be, so a replay always counts. */
  private static final double MIN_SHARE_DONE = 0.25;

  /** A successor knows how many stages have run, but not yet which. */
  private static final double SHARE_DONE_AT_TAKEOVER = 0.5;

  /**
   * What the busiest taker of a node's shards would do, in shards on a usual node.
   *
   * @param load with those that it has already
   */
  record Move(double replayedShards, double load) {}

  private final ToDoubleFunction<PeerAddress> slowness;
  private final List<List<PeerAddress>> holders;
  private final PeerAddress[] runners;

  /** How many shards each node runs. */
  private final Map<PeerAddress, Integer> loads = new LinkedHashMap<>();

  /** The holders that take part only once a shard has no other. */
  private final Set<PeerAddress> standbys = new HashSet<>();

  /** Those of them that a predecessor has left out, perhaps as far slower than is known. */
  private final Set<PeerAddress> leftOutBefore = new HashSet<>();

  /** The shards whose runners have yet to be told of them. */
  final BitSet moved = new BitSet();

  /** The shards whose runners have yet to catch up on the stages so far. */
  final BitSet replaying = new BitSet();

  /**
   * @param nodes those that take part
   * @param holders by shard, the nodes that have its files and may run it, with the runner first
   * @param slowness how long a node takes for a task at present, against a usual one
   */
  ShardRunners(
      Collection<PeerAddress> nodes,
      List<List<PeerAddress>> holders,
      ToDoubleFunction<PeerAddress> slowness) {
    this.holders = holders;
    this.slowness = slowness;
    runners = new PeerAddress[holders.size()];
    nodes.forEach(node -> loads.put(node, 0));
    holders.forEach(standbys::addAll);
    standbys.removeIf(loads::containsKey);
    for (int shard = 0; shard < runners.length; shard++) {
      int placed = shard;
      holders.get(shard).stream()
          .filter(loads::containsKey)
          .findFirst()
          .ifPresent(node -> assign(placed, node));
    }
    replaceLost(0);
    replaying.clear();
  }

  private void replaceLost(double shareDone) {
    IntStream lost =
        IntStream.range(0, runners.length).filter(shard -> !loads.containsKey(runners[shard]));
    chooseTakers(lost, shareDone)
        .forEach(
            (shard, taker) -> {
              assign(shard, taker);
              replaying.set(shard);
            });
  }

  /**
   * For each shard, the other holder that would be through its replays and the rest of the pass
   * soonest. So a node's shards are replayed side by side, and not by a slow node. If no holder is
   * left, any node fetches the files. The shards with the least choice choose first.
   */
  private Map<Integer, PeerAddress> chooseTakers(IntStream shards, double shareDone) {
    double done = Math.max(MIN_SHARE_DONE, shareDone);
    Multiset<PeerAddress> replays = HashMultiset.create();
    replaying.stream().forEach(shard -> replays.add(runners[shard]));
    Multiset<PeerAddress> taken = HashMultiset.create();
    ToDoubleFunction<PeerAddress> time =
        node ->
            costOf(node)
                * (1 + taken.count(node) + done * replays.count(node) + (1 - done) * loadOf(node));
    Comparator<Integer> byChoice =
        Comparator.comparingDouble(
            shard -> otherHolders(shard).stream().mapToDouble(node -> 1 / costOf(node)).sum());
    Map<Integer, PeerAddress> takers = new LinkedHashMap<>();
    for (int shard : shards.boxed().sorted(byChoice).toList()) {
      List<PeerAddress> able = withoutNeedlessStandbys(otherHolders(shard));
      PeerAddress taker =
          Collections.min(able.isEmpty() ? nodes() : able, Comparator.comparingDouble(time));
      takers.put(shard, taker);
      taken.add(taker);
    }
    return takers;
  }

  /** A standby does not join merely because it has no shards: it may be slower than is known. */
  private List<PeerAddress> withoutNeedlessStandbys(List<PeerAddress> able) {
    List<PeerAddress> active = able.stream().filter(loads::containsKey).toList();
    double least = able.stream().mapToDouble(this::costOf).min().orElse(0);
    return active.stream().anyMatch(node -> costOf(node) <= least) ? active : able;
  }

  private List<PeerAddress> otherHolders(int shard) {
    return holders.get(shard).stream()
        .filter(node -> !node.equals(runners[shard]))
        .filter(node -> loads.containsKey(node) || standbys.contains(node))
        .toList();
  }

  private double costOf(PeerAddress node) {
    double unknown = leftOutBefore.contains(node) ? WorkerRegistry.MIN_SLOWNESS_IF_UNWELL - 1 : 0;
    return loads.containsKey(node)
        ? slowness.applyAsDouble(node)
        : STANDBY_FACTOR * (slowness.applyAsDouble(node) + unknown);
  }

  private int loadOf(PeerAddress node) {
    return loads.getOrDefault(node, 0);
  }

  /** What {@link #remove} would cost for a node that {@linkplain #isReplaceable can leave}. */
  Move planMove(PeerAddress leaver, double shareDone) {
    Multiset<PeerAddress> taken =
        HashMultiset.create(chooseTakers(shardsOf(leaver), shareDone).values());
    double replayed = 0;
    double load = 0;
    for (PeerAddress taker : taken.elementSet()) {
      replayed = Math.max(replayed, costOf(taker) * taken.count(taker));
      load = Math.max(load, costOf(taker) * (taken.count(taker) + loadOf(taker)));
    }
    return new Move(replayed, load);
  }

  private void assign(int shard, PeerAddress node) {
    loads.computeIfPresent(runners[shard], (former, load) -> load - 1);
    runners[shard] = node;
    loads.merge(node, 1, Integer::sum);
    moved.set(shard);
  }

  /**
   * Gives each shard to its runner in an earlier distributor's view, if that one is present. The
   * nodes that it had left out only stand by.
   */
  void continueFrom(View former, Collection<PeerAddress> present) {
    List<PeerAddress> staying = former.nodes.stream().filter(present::contains).toList();
    if (staying.isEmpty()) {
      return;
    }
    standbys.addAll(nodes());
    staying.forEach(standbys::remove);
    leftOutBefore.addAll(standbys);
    loads.clear();
    staying.forEach(node -> loads.put(node, 0));
    Arrays.fill(runners, null);
    for (int shard = 0; shard < runners.length; shard++) {
      PeerAddress runner = former.nodes.get(former.runner(shard));
      if (loads.containsKey(runner)) {
        assign(shard, runner);
      }
    }
    replaceLost(SHARE_DONE_AT_TAKEOVER);
  }

  /**
   * For a light pass, whose stages wait for a node's pauses and not for its work. A shard goes to
   * its second holder if that one's host is clearly less crowded. See
   * journal/a-feed-on-160-nodes.md.
   */
  void avoidSteal(ToIntFunction<PeerAddress> stealPercent) {
    for (int shard = 0; shard < runners.length; shard++) {
      PeerAddress second = secondHolder(shard);
      if (stealPercent.applyAsInt(runners[shard]) - stealPercent.applyAsInt(second)
          >= STEAL_MARGIN) {
        assign(shard, second);
      }
    }
  }

  int shards() {
    return runners.length;
  }

  Set<PeerAddress> nodes() {
    return loads.keySet();
  }

  PeerAddress runner(int shard) {
    return runners[shard];
  }

  /** Another node that is left and has the shard's files; or else its runner. */
  private PeerAddress secondHolder(int shard) {
    return holders.get(shard).stream()
        .filter(node -> !node.equals(runners[shard]) && loads.containsKey(node))
        .findFirst()
        .orElse(runners[shard]);
  }

  IntStream shardsOf(PeerAddress node) {
    return IntStream.range(0, runners.length).filter(shard -> runners[shard].equals(node));
  }

  /** Whether its shards could move without any being fetched. */
  boolean isReplaceable(PeerAddress node) {
    return loads.size() > 1 && shardsOf(node).noneMatch(shard -> otherHolders(shard).isEmpty());
  }

  /** Lets a node take part again, and run these shards. */
  void giveBack(PeerAddress node, int[] shards) {
    loads.putIfAbsent(node, 0);
    IntStream.of(shards).forEach(shard -> assign(shard, node));
    IntStream.of(shards).forEach(replaying::clear);
  }

  /**
   * At least one node has to stay.
   *
   * @param shareDone of the pass's work
   */
  void remove(Collection<PeerAddress> nodes, double shareDone) {
    nodes.forEach(loads::remove);
    nodes.forEach(standbys::remove);
    replaceLost(shareDone);
  }
}
