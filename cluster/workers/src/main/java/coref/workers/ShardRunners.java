package coref.workers;

import coref.rpc.RpcClient.PeerAddress;
import coref.workers.protocol.View;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/** The nodes that are left in an attempt, and which of them runs each shard. */
final class ShardRunners {
  /** In percent. Below it a shard is better off where its pages are warm. */
  private static final int STEAL_MARGIN = 8;

  private final List<List<PeerAddress>> holders;
  private final PeerAddress[] runners;

  /** How many shards each node runs. */
  private final Map<PeerAddress, Integer> loads = new LinkedHashMap<>();

  /** The holders that take part only once a shard has no other. */
  private final Set<PeerAddress> standbys = new HashSet<>();

  /** The shards whose runners have yet to be told of them. */
  final BitSet moved = new BitSet();

  /**
   * @param nodes those that take part
   * @param holders by shard, the nodes that have its files and may run it, with the runner first
   */
  ShardRunners(Collection<PeerAddress> nodes, List<List<PeerAddress>> holders) {
    this.holders = holders;
    runners = new PeerAddress[holders.size()];
    nodes.forEach(node -> loads.put(node, 0));
    holders.forEach(standbys::addAll);
    standbys.removeIf(loads::containsKey);
    IntStream.range(0, runners.length).forEach(this::place);
  }

  private void place(int shard) {
    holders.get(shard).stream()
        .filter(loads::containsKey)
        .findFirst()
        .ifPresentOrElse(node -> assign(shard, node), () -> replace(shard));
  }

  /**
   * On the least loaded holder, so that a lost node's shards are replayed side by side. If none is
   * left, a standby joins, or else the least loaded node fetches the files.
   */
  private void replace(int shard) {
    Comparator<PeerAddress> byLoad = Comparator.comparing(loads::get);
    assign(
        shard,
        holders.get(shard).stream()
            .filter(loads::containsKey)
            .min(byLoad)
            .or(() -> holders.get(shard).stream().filter(standbys::contains).findFirst())
            .or(() -> loads.keySet().stream().min(byLoad))
            .orElseThrow());
  }

  private void assign(int shard, PeerAddress node) {
    loads.computeIfPresent(runners[shard], (former, load) -> load - 1);
    runners[shard] = node;
    loads.merge(node, 1, Integer::sum);
    moved.set(shard);
  }

  /** Gives each shard to its runner in an earlier distributor's view, if that one is present. */
  void continueFrom(View former, Collection<PeerAddress> present) {
    former.nodes.stream().filter(present::contains).forEach(node -> loads.putIfAbsent(node, 0));
    BitSet lost = new BitSet();
    for (int shard = 0; shard < runners.length; shard++) {
      PeerAddress runner = former.nodes.get(former.runner(shard));
      if (loads.containsKey(runner)) {
        assign(shard, runner);
      } else {
        loads.merge(runners[shard], -1, Integer::sum);
        runners[shard] = null;
        lost.set(shard);
      }
    }
    lost.stream().forEach(this::replace);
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
  PeerAddress secondHolder(int shard) {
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
    return loads.size() > 1
        && shardsOf(node)
            .allMatch(
                shard ->
                    holders.get(shard).stream()
                        .anyMatch(other -> !other.equals(node) && isAvailable(other)));
  }

  private boolean isAvailable(PeerAddress node) {
    return loads.containsKey(node) || standbys.contains(node);
  }

  /** Lets a node take part again, and run these shards. */
  void giveBack(PeerAddress node, int[] shards) {
    loads.putIfAbsent(node, 0);
    IntStream.of(shards).forEach(shard -> assign(shard, node));
  }

  /** At least one node has to stay. */
  void remove(Collection<PeerAddress> nodes) {
    nodes.forEach(loads::remove);
    nodes.forEach(standbys::remove);
    IntStream.range(0, runners.length)
        .filter(shard -> !loads.containsKey(runners[shard]))
        .forEach(this::replace);
  }
}
