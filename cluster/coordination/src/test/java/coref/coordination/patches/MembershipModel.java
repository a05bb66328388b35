package coref.coordination.patches;

import static coref.coordination.zookeeper.VoterStatus.DigestAgreement.DISPUTED;
import static coref.coordination.zookeeper.VoterStatus.DigestAgreement.SAME;
import static coref.coordination.zookeeper.VoterStatus.NOBODY;
import static java.util.Comparator.comparingLong;

import coref.config.NodeAddress;
import coref.config.NodeConfig;
import coref.coordination.zookeeper.VoterEnsemble;
import coref.coordination.zookeeper.VoterStatus;
import coref.coordination.zookeeper.VoterStatus.LogPosition;
import coref.coordination.zookeeper.VoterStatus.Memory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * What {@link RecoveryModel} leaves out: changes of the voters, lost lists of them, and damaged
 * files. In return it takes larger steps. An election, the followers' catching up and one commit
 * are a single step, so there is only one history, of which each disk has a beginning.
 *
 * <p>Three founders have two spares. Any nodes may go unheard in a step. A disk may be emptied,
 * with or without the node's list of voters, or damaged so that its tree is wrong under the right
 * last transaction. Old copies of disks are left to the other model. {@link RecoveryQuorum} makes
 * every decision, and no leader may serve a tree that is wrong or lacks a commit.
 */
final class MembershipModel {
  private static final int NODES = 5;
  private static final int FOUNDERS = 0b111;
  private static final int EMPTY = -1;

  /** How often each may happen. */
  record Bounds(int changes, int emptied, int damaged) {}

  /**
   * @param logged how many commits it has, or {@link #EMPTY}
   * @param list the commit that made the list of voters that it knows
   */
  private record Node(int logged, boolean wrong, int list, boolean firstHand) {}

  /**
   * @param voters a bit for each voter, after each commit
   * @param written the commit that is the one acknowledged write, or 0
   */
  private record State(List<Node> nodes, List<Integer> voters, int written, Bounds left) {
    State with(int id, Node node, Bounds nowLeft) {
      List<Node> next = new ArrayList<>(nodes);
      next.set(id, node);
      return new State(next, voters, written, nowLeft);
    }
  }

  private record Step(State from, String action) {}

  private final UnaryOperator<VoterStatus> asSeen;
  private final Map<State, Step> reached = new HashMap<>();
  private Step violation;

  /** The rules see each status through this function, which can hide what a weaker one ignores. */
  MembershipModel(UnaryOperator<VoterStatus> asSeen) {
    this.asSeen = asSeen;
  }

  /** The shortest run that ends with a wrong leader, or none. */
  List<String> counterexample(Bounds bounds) {
    List<Node> nodes =
        IntStream.range(0, NODES)
            .mapToObj(id -> new Node(has(FOUNDERS, id) ? 0 : EMPTY, false, 0, has(FOUNDERS, id)))
            .toList();
    State first = new State(nodes, List.of(FOUNDERS), 0, bounds);
    reached.put(first, new Step(null, ""));
    Deque<State> queue = new ArrayDeque<>(List.of(first));
    while (violation == null && !queue.isEmpty()) {
      State state = queue.poll();
      BiConsumer<String, State> next =
          (action, after) -> {
            if (reached.putIfAbsent(after, new Step(state, action)) == null) {
              queue.add(after);
            }
          };
      List<VoterStatus> all = statuses(state);
      for (int id = 0; id < NODES; id++) {
        harm(state, all, id, next);
      }
      all.forEach(leader -> lead(state, all, leader, next));
    }
    List<String> run = new ArrayList<>();
    for (Step at = violation; at != null && at.from != null; at = reached.get(at.from)) {
      run.add(0, at.action);
    }
    return run;
  }

  int states() {
    return reached.size();
  }

  private void harm(State state, List<VoterStatus> all, int id, BiConsumer<String, State> next) {
    Node node = state.nodes.get(id);
    Bounds left = state.left;
    Node listOnly = new Node(EMPTY, false, node.list, node.firstHand);
    if (node.logged != EMPTY && left.emptied > 0) {
      Bounds after = new Bounds(left.changes, left.emptied - 1, left.damaged);
      next.accept(id + " loses its voter's files", state.with(id, listOnly, after));
      next.accept(id + " loses its disk", state.with(id, new Node(EMPTY, false, 0, false), after));
    }
    if (node.logged != EMPTY && !node.wrong && left.damaged > 0) {
      Bounds after = new Bounds(left.changes, left.emptied, left.damaged - 1);
      Node damaged = new Node(node.logged, true, node.list, node.firstHand);
      next.accept(id + " has a file damaged", state.with(id, damaged, after));
    }
    if (node.wrong
        && all.stream().anyMatch(it -> it.id() == id && poll(all, it).canDiscardOwnDisk())) {
      next.accept(id + " sets its files aside", state.with(id, listOnly, left));
    }
    for (Node peer : state.nodes) {
      if (node.logged == EMPTY && !node.firstHand && peer.list > node.list) {
        Node told = new Node(EMPTY, false, peer.list, false);
        next.accept(id + " hears of other voters", state.with(id, told, left));
      }
    }
  }

  private void lead(
      State state, List<VoterStatus> all, VoterStatus leader, BiConsumer<String, State> next) {
    Node own = state.nodes.get((int) leader.id());
    int voters = state.voters.get(own.list);
    int willing = 0;
    for (VoterStatus voter : all) {
      willing |= mayFollow(state, all, voter, leader) ? 1 << voter.id() : 0;
    }
    willing &= voters;
    for (int level = willing; level > 0; level = (level - 1) & willing) {
      if (!has(level, (int) leader.id()) || !hasPromises(all, leader, level)) {
        continue;
      }
      String action = leader.id() + " leads " + members(level);
      if (own.wrong || own.logged < state.voters.size() - 1) {
        violation = new Step(state, action);
        return;
      }
      List<Integer> history = state.voters;
      next.accept(action, commit(state, level, history, state.written, state.left));
      if (state.written == 0 && Integer.bitCount(level) >= NodeConfig.REPLICATION_FACTOR) {
        State after = commit(state, level, append(history, voters), history.size(), state.left);
        next.accept(action + ", and acknowledges a write", after);
      }
      Bounds left = new Bounds(state.left.changes - 1, state.left.emptied, state.left.damaged);
      for (int changed = 0; changed < 1 << NODES && left.changes >= 0; changed++) {
        int told = level | (changed & ~voters);
        if (changed != voters
            && has(changed, (int) leader.id())
            && Integer.bitCount(changed & ~voters) <= 1
            && Integer.bitCount(voters & ~changed) <= 1
            && leader
                .ensemble()
                .mayBecome(ensemble(0, changed), Set.copyOf(ensemble(0, told).voters()))) {
          State after = commit(state, told, append(history, changed), state.written, left);
          next.accept(action + ", and makes " + members(changed) + " the voters", after);
        }
      }
    }
  }

  private static VoterEnsemble ensemble(int version, int voters) {
    SortedMap<Long, NodeAddress> byId = new TreeMap<>();
    members(voters).forEach(it -> byId.put((long) it, new NodeAddress("h" + it, 100)));
    return new VoterEnsemble(version, byId, Collections.emptySortedMap());
  }

  /** A voter with an intact disk may still be running, and then asks nothing. */
  private static boolean mayFollow(
      State state, List<VoterStatus> all, VoterStatus voter, VoterStatus leader) {
    Node node = state.nodes.get((int) voter.id());
    if (node.logged != EMPTY && !node.wrong) {
      return true;
    }
    RecoveryQuorum heard = poll(all, voter);
    Optional<LogPosition> fullPoll = heard.fullPoll(voter);
    return heard.hasSoundTree(voter) && heard.allowsJoining(leader, fullPoll);
  }

  private static RecoveryQuorum poll(List<VoterStatus> all, VoterStatus voter) {
    VoterEnsemble ensemble = voter.ensemble();
    while (true) {
      RecoveryQuorum heard = RecoveryQuorum.of(ensemble, voter.id(), all, Set.of());
      VoterEnsemble newest =
          heard.others().stream()
              .map(VoterStatus::ensemble)
              .max(comparingLong(VoterEnsemble::version))
              .orElse(ensemble);
      if (newest.version() <= ensemble.version()) {
        return heard;
      }
      ensemble = newest;
    }
  }

  private static boolean hasPromises(List<VoterStatus> all, VoterStatus leader, int level) {
    List<VoterStatus> promising =
        all.stream()
            .filter(it -> has(level, (int) it.id()))
            .map(it -> following(it, leader))
            .toList();
    return promising.stream().allMatch(it -> leader.history().isAtLeast(it.history()))
        && RecoveryQuorum.of(leader.ensemble(), leader.id(), promising, Set.of())
            .hasPromiseQuorum(leader);
  }

  private static VoterStatus following(VoterStatus it, VoterStatus leader) {
    return new VoterStatus(
        it.id(),
        it.ensemble(),
        it.history(),
        0,
        leader.id(),
        false,
        false,
        false,
        it.agreement(),
        it.digests(),
        it.memory());
  }

  private static State commit(
      State state, int level, List<Integer> history, int written, Bounds left) {
    int last = history.size() - 1;
    int list = last;
    while (list > 0 && history.get(list).equals(history.get(list - 1))) {
      list--;
    }
    List<Node> nodes = new ArrayList<>(state.nodes);
    for (int id = 0; id < NODES; id++) {
      if (has(level, id)) {
        nodes.set(id, new Node(last, false, list, true));
      }
    }
    return new State(nodes, List.copyOf(history), written, left);
  }

  /** Of the nodes that run a voter: those on their own list. */
  private List<VoterStatus> statuses(State state) {
    List<VoterStatus> all = new ArrayList<>();
    for (int id = 0; id < NODES; id++) {
      Node node = state.nodes.get(id);
      int voters = state.voters.get(node.list);
      if (has(voters, id)) {
        all.add(
            asSeen.apply(
                new VoterStatus(
                    id,
                    ensemble(node.list, voters),
                    node.logged == EMPTY ? LogPosition.EMPTY : new LogPosition(1, node.logged),
                    0,
                    NOBODY,
                    false,
                    false,
                    false,
                    node.wrong ? DISPUTED : SAME,
                    new TreeMap<>(Map.of((long) node.logged, node.wrong ? id + 1L : 0L)),
                    node.firstHand ? Memory.VOTERS : Memory.NONE)));
      }
    }
    return all;
  }

  private static List<Integer> append(List<Integer> history, int voters) {
    List<Integer> longer = new ArrayList<>(history);
    longer.add(voters);
    return longer;
  }

  private static List<Integer> members(int bits) {
    return IntStream.range(0, NODES).filter(id -> has(bits, id)).boxed().toList();
  }

  private static boolean has(int bits, int bit) {
    return (bits >> bit & 1) != 0;
  }
}
