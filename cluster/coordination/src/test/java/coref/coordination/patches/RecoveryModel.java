package coref.coordination.patches;

import static coref.coordination.zookeeper.VoterStatus.DigestAgreement.SAME;
import static coref.coordination.zookeeper.VoterStatus.NOBODY;

import coref.config.NodeAddress;
import coref.coordination.zookeeper.VoterEnsemble;
import coref.coordination.zookeeper.VoterStatus;
import coref.coordination.zookeeper.VoterStatus.LogPosition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * A model of ZooKeeper's protocol, Zab (Junqueira, Reed and Serafini, 2011), whose voters restart
 * with their own, old or empty disks, and a breadth-first search of all of its states. Whether a
 * voter joins a leader is not modelled: the {@link JoinRule} under test decides it.
 *
 * <p>The model allows more than ZooKeeper does. Any voter may win an election, and may choose any
 * term above its own. There are no clocks: any voter may be slow, or go unheard, for any time, and
 * a leader counts an acknowledgement however long ago its sender died. One write is followed, which
 * may be any leader's. The model leaves out changes of the voters, and takes the answers to one
 * round of questions at one instant.
 */
final class RecoveryModel {
  /** The decisions of a voter. */
  interface JoinRule {
    Optional<LogPosition> rollCall(VoterEnsemble ensemble, long self, List<VoterStatus> heard);

    /** Asked only of a voter that has not caught up since it started. */
    boolean mayJoin(
        long self, VoterStatus leader, List<VoterStatus> heard, Optional<LogPosition> rollCall);

    /** Asked of a leader once it has counted a quorum's promises. */
    boolean mayBeginTerm(VoterStatus leader, List<VoterStatus> heard);
  }

  /**
   * @param elections how many voters may try to lead, after the first leader
   * @param restarts how many times any voter may restart, with whatever disk
   * @param staleAtOnce how many voters may have an old or empty disk and not yet have caught up
   */
  record Bounds(int voters, int elections, int restarts, int staleAtOnce) {}

  /**
   * @param counterexample the shortest run that loses the write or uses a term twice, or empty
   */
  record Result(int states, List<String> counterexample) {}

  /** What a voter has made durable. {@code promised} is ZooKeeper's accepted epoch. */
  private record DurableState(int promised, int term, boolean hasWrite) {
    static final DurableState EMPTY = new DurableState(0, 0, false);

    LogPosition history() {
      return new LogPosition(term, hasWrite ? 1 : 0);
    }
  }

  private enum LinkState {
    NONE,
    CONNECTED,
    /** Connected, and has promised a term that it had not promised before. */
    PROMISED,
    /** It has taken the leader's history. */
    SYNCED,
    LEVEL
  }

  private enum LeaderPhase {
    /** Waits for a quorum's promises. */
    DISCOVERY,
    /** Has counted them, and admits any follower unchecked, as ZooKeeper does. */
    PROMISED,
    /** Waits for a quorum to take its history. */
    SYNCHRONIZATION,
    /** Serves, and may propose the write. */
    BROADCAST,
    /** Waits for a quorum to log the write. */
    PROPOSED,
    COMMITTED
  }

  /** One attempt to lead. {@code start} is the leader's history when it began. */
  private record Leadership(int term, LogPosition start, LeaderPhase phase, boolean ended) {
    /** One that ended before it changed any history. */
    static final Leadership FAILED =
        new Leadership(0, LogPosition.EMPTY, LeaderPhase.DISCOVERY, true);

    boolean reached(LeaderPhase other) {
      return phase.compareTo(other) >= 0;
    }

    boolean beganWithWrite() {
      return start.zxid() > 0;
    }
  }

  /**
   * It names leaderships by their index and never another voter, so voters can be put in any order.
   *
   * @param follows the leadership that it is linked to, its own included
   * @param led a bit for each leadership that was its own
   * @param counted a bit for each leadership that counts it towards the quorum of its phase
   */
  private record Voter(
      DurableState disk,
      boolean stale,
      boolean caughtUp,
      Optional<LogPosition> rollCall,
      LinkState link,
      int follows,
      int led,
      int counted) {
    Voter with(DurableState next) {
      return new Voter(next, stale, caughtUp, rollCall, link, follows, led, counted);
    }

    Voter with(Optional<LogPosition> heard) {
      return new Voter(disk, stale, caughtUp, heard, link, follows, led, counted);
    }

    Voter linked(LinkState next, int leadership) {
      return next == LinkState.LEVEL
          ? new Voter(disk, false, true, Optional.empty(), next, leadership, led, counted)
          : new Voter(disk, stale, caughtUp, rollCall, next, leadership, led, counted);
    }

    Voter unlinked() {
      return linked(LinkState.NONE, -1);
    }

    Voter withBits(int nextLed, int nextCounted) {
      return nextLed == led && nextCounted == counted
          ? this
          : new Voter(disk, stale, caughtUp, rollCall, link, follows, nextLed, nextCounted);
    }
  }

  /** What a voter says when it is asked. */
  private record StatusReply(
      LogPosition history, int promised, int leader, boolean caughtUp, boolean level) {}

  private record RuleInput(int asker, Optional<LogPosition> rollCall, List<StatusReply> answers) {}

  /** What the rule allows a restarted voter, whichever of the others it hears. */
  private record Allowed(Set<LogPosition> rollCalls, Set<Integer> leaders) {}

  /** Numbers each distinct value, so that a state fits in two longs. */
  private static final class Numbering<T> {
    private final Map<T, Integer> numbers = new HashMap<>();

    long of(T value) {
      return numbers.computeIfAbsent(value, unseen -> numbers.size());
    }
  }

  private record Key(long first, long second) {}

  private record Transition(Transition before, String action, int voter) {}

  private final JoinRule rule;
  private final Bounds bounds;
  private final VoterEnsemble ensemble;
  private final Numbering<Voter> voterNumbers = new Numbering<>();
  private final Numbering<List<Leadership>> leadershipNumbers = new Numbering<>();
  private final Map<RuleInput, Allowed> decided = new HashMap<>();

  RecoveryModel(JoinRule rule, Bounds bounds) {
    this.rule = rule;
    this.bounds = bounds;
    this.ensemble =
        VoterEnsemble.initial(
            IntStream.range(0, bounds.voters)
                .mapToObj(i -> new NodeAddress("h" + i, 100))
                .toList());
  }

  /** From a cluster in which all are level with voter 1, in term 1. */
  Result search() {
    // A state that was reached with fewer restarts leads to all that it would with more.
    Map<Key, Integer> fewestRestarts = new HashMap<>();
    Deque<ClusterState> queue = new ArrayDeque<>(List.of(new ClusterState()));
    for (ClusterState state; (state = queue.poll()) != null; ) {
      if (state.isBroken()) {
        return new Result(fewestRestarts.size(), state.trace());
      }
      ClusterState from = state;
      for (int voter = 0; voter < bounds.voters; voter++) {
        int actor = voter;
        state.act(
            voter,
            (action, next) -> {
              if (next.isOver()) {
                return;
              }
              Key key = next.key();
              if (next.restarts < fewestRestarts.getOrDefault(key, Integer.MAX_VALUE)) {
                fewestRestarts.put(key, next.restarts);
                next.step = new Transition(from.step, action, actor);
                queue.add(next);
              }
            });
      }
    }
    return new Result(fewestRestarts.size(), List.of());
  }

  private Allowed decide(RuleInput input) {
    List<VoterStatus> all = statuses(input.answers);
    long self = input.asker + 1L;
    Allowed allowed = new Allowed(new HashSet<>(), new HashSet<>());
    for (int subset = 0; subset < 1 << all.size(); subset++) {
      int bits = subset;
      if (has(bits, input.asker)) {
        List<VoterStatus> heard = all.stream().filter(it -> has(bits, (int) it.id() - 1)).toList();
        rule.rollCall(ensemble, self, heard).ifPresent(allowed.rollCalls::add);
        for (VoterStatus leader : heard) {
          if (rule.mayJoin(self, leader, heard, input.rollCall)) {
            allowed.leaders.add((int) leader.id() - 1);
          }
        }
      }
    }
    return allowed;
  }

  private List<VoterStatus> statuses(List<StatusReply> answers) {
    List<VoterStatus> statuses = new ArrayList<>();
    for (StatusReply it : answers) {
      statuses.add(
          new VoterStatus(
              statuses.size() + 1,
              ensemble,
              it.history,
              it.promised,
              it.leader < 0 ? NOBODY : it.leader + 1,
              it.caughtUp,
              /* heardAll= */ false,
              it.level,
              SAME,
              Collections.emptySortedMap(),
              VoterStatus.Memory.NONE));
    }
    return statuses;
  }

  private final class ClusterState {
    private final Voter[] voters;
    private final List<Leadership> leaderships;
    private int restarts;
    private Transition step;

    ClusterState() {
      Voter level =
          new Voter(
              new DurableState(1, 1, false),
              false,
              true,
              Optional.empty(),
              LinkState.LEVEL,
              0,
              0,
              0);
      voters = Collections.nCopies(bounds.voters, level).toArray(Voter[]::new);
      voters[0] = level.withBits(1, 0);
      leaderships = List.of(new Leadership(1, LogPosition.EMPTY, LeaderPhase.BROADCAST, false));
    }

    ClusterState(ClusterState other) {
      voters = other.voters.clone();
      leaderships = new ArrayList<>(other.leaderships);
      restarts = other.restarts;
    }

    /** Gives each state that one action of this voter leads to. */
    void act(int id, BiConsumer<String, ClusterState> next) {
      for (int twin = 0; twin < id; twin++) {
        if (voters[twin].equals(voters[id])) {
          return;
        }
      }
      if (restarts < bounds.restarts) {
        restart(id, next);
      }
      if (voters[id].link == LinkState.NONE) {
        elect(id, next);
      } else {
        next.accept("loses its leader, or its followers", new ClusterState(this).disconnect(id));
        takePart(id, next);
      }
    }

    private void restart(int id, BiConsumer<String, ClusterState> next) {
      Voter voter = voters[id];
      next.accept("restarts", new ClusterState(this).restart(id, voter.disk));
      if (voter.stale || count(other -> voters[other].stale) < bounds.staleAtOnce) {
        for (DurableState old : disksUpTo(voter.disk)) {
          next.accept("restarts with " + old, new ClusterState(this).restart(id, old));
        }
      }
    }

    /** The empty disk, and each history that a leader has had, as far as this disk's. */
    private List<DurableState> disksUpTo(DurableState now) {
      List<DurableState> disks = new ArrayList<>(List.of(DurableState.EMPTY));
      for (Leadership it : leaderships) {
        if (it.reached(LeaderPhase.SYNCHRONIZATION)) {
          disks.add(new DurableState(it.term, it.term, it.beganWithWrite()));
        }
        if (it.reached(LeaderPhase.PROPOSED)) {
          disks.add(new DurableState(it.term, it.term, true));
        }
      }
      disks.removeIf(old -> old.equals(now) || !now.history().isAtLeast(old.history()));
      return disks;
    }

    private ClusterState restart(int id, DurableState disk) {
      Voter old = disconnect(id).voters[id];
      boolean lost = !disk.equals(old.disk);
      voters[id] =
          new Voter(
              disk,
              old.stale || lost,
              false,
              Optional.empty(),
              LinkState.NONE,
              -1,
              old.led,
              old.counted);
      restarts++;
      return this;
    }

    /** Followers that were level do not notice at once, and go on saying so. */
    private ClusterState disconnect(int id) {
      int at = voters[id].follows;
      if (at >= 0 && leaderOf(at) == id) {
        Leadership it = leaderships.get(at);
        leaderships.set(
            at,
            it.reached(LeaderPhase.SYNCHRONIZATION)
                ? new Leadership(it.term, it.start, it.phase, true)
                : Leadership.FAILED);
        uncount(at);
        for (int other = 0; other < voters.length; other++) {
          if (voters[other].follows == at && voters[other].link != LinkState.LEVEL) {
            voters[other] = voters[other].unlinked();
          }
        }
      }
      voters[id] = voters[id].unlinked();
      // Nothing can tell any longer who led a leadership that has no follower.
      for (int other = 0; at >= 0 && other < voters.length; other++) {
        if (count(any -> voters[any].follows == at) == 0) {
          Voter voter = voters[other];
          voters[other] = voter.withBits(voter.led & ~(1 << at), voter.counted);
        }
      }
      return this;
    }

    private void elect(int id, BiConsumer<String, ClusterState> next) {
      Voter voter = voters[id];
      IntPredicate mayJoin = leader -> true;
      if (!voter.caughtUp) {
        Allowed allowed =
            decided.computeIfAbsent(
                new RuleInput(id, voter.rollCall, answers()), RecoveryModel.this::decide);
        mayJoin = allowed.leaders::contains;
        for (LogPosition newest : allowed.rollCalls) {
          ClusterState after = new ClusterState(this);
          after.voters[id] = voter.with(Optional.of(newest));
          next.accept("makes a roll call", after);
        }
      }
      if (leaderships.size() <= bounds.elections && mayJoin.test(id)) {
        for (int term = voter.disk.promised + 1; term <= bounds.elections + 1; term++) {
          next.accept("leads term " + term, new ClusterState(this).lead(id, term));
        }
      }
      for (int at = 0; at < leaderships.size(); at++) {
        Leadership it = leaderships.get(at);
        boolean refused =
            it.ended
                || it.term < voter.disk.promised
                || (it.phase == LeaderPhase.DISCOVERY && !it.start.isAtLeast(voter.disk.history()));
        if (!refused && mayJoin.test(leaderOf(at))) {
          next.accept("connects to term " + it.term, new ClusterState(this).connect(id, at));
        }
      }
    }

    private List<StatusReply> answers() {
      return IntStream.range(0, voters.length).mapToObj(this::answer).toList();
    }

    private StatusReply answer(int id) {
      Voter voter = voters[id];
      int leader = voter.link == LinkState.NONE ? -1 : leaderOf(voter.follows);
      boolean level = voter.link == LinkState.LEVEL;
      boolean copied = level || voter.link == LinkState.SYNCED;
      LogPosition history = voter.disk.history();
      if (copied && !(level && leader == id)) {
        // It tells what it had when it chose its leader. No rule may rely on that of a follower.
        history = leader == id ? leaderships.get(voter.follows).start : LogPosition.EMPTY;
      }
      int promised = copied || voter.link == LinkState.PROMISED ? voter.disk.promised : 0;
      return new StatusReply(history, promised, leader, voter.caughtUp, level);
    }

    private ClusterState lead(int id, int term) {
      int at = leaderships.size();
      leaderships.add(
          new Leadership(term, voters[id].disk.history(), LeaderPhase.DISCOVERY, false));
      voters[id] = voters[id].withBits(voters[id].led | 1 << at, voters[id].counted);
      return connect(id, at);
    }

    /** A voter that has promised this term before is admitted, but its promise is not counted. */
    private ClusterState connect(int id, int at) {
      Leadership it = leaderships.get(at);
      DurableState disk = voters[id].disk;
      LinkState link = it.term > disk.promised ? LinkState.PROMISED : LinkState.CONNECTED;
      voters[id] =
          voters[id].with(new DurableState(it.term, disk.term, disk.hasWrite)).linked(link, at);
      if (it.phase == LeaderPhase.DISCOVERY && link == LinkState.PROMISED) {
        countTowardsQuorum(id, at);
      }
      return this;
    }

    private void takePart(int id, BiConsumer<String, ClusterState> next) {
      Voter voter = voters[id];
      int at = voter.follows;
      Leadership it = leaderships.get(at);
      if (it.ended || it.phase == LeaderPhase.DISCOVERY) {
        return;
      }
      if (it.phase == LeaderPhase.PROMISED) {
        if (leaderOf(at) == id && mayBeginTerm(id)) {
          ClusterState after = new ClusterState(this);
          after.advance(at);
          next.accept("begins its term", after.copyLeader(id));
        }
      } else if (voter.link == LinkState.CONNECTED || voter.link == LinkState.PROMISED) {
        next.accept("takes its leader's history", new ClusterState(this).copyLeader(id));
      } else if (it.reached(LeaderPhase.PROPOSED) && !voter.disk.hasWrite) {
        next.accept("logs the write", new ClusterState(this).copyLeader(id));
      } else if (it.phase == LeaderPhase.BROADCAST
          && leaderOf(at) == id
          && leaderships.stream().noneMatch(any -> any.reached(LeaderPhase.PROPOSED))) {
        ClusterState after = new ClusterState(this);
        after.voters[id] = voter.with(new DurableState(it.term, it.term, true));
        after.advance(at);
        next.accept("proposes the write", after.copyLeader(id));
      }
    }

    private boolean mayBeginTerm(int leader) {
      List<VoterStatus> all = statuses(answers());
      return rule.mayBeginTerm(all.get(leader), all);
    }

    private ClusterState copyLeader(int id) {
      int at = voters[id].follows;
      Leadership it = leaderships.get(at);
      voters[id] =
          voters[id]
              .with(new DurableState(it.term, it.term, voters[leaderOf(at)].disk.hasWrite))
              .linked(it.reached(LeaderPhase.BROADCAST) ? LinkState.LEVEL : LinkState.SYNCED, at);
      if (it.phase == LeaderPhase.SYNCHRONIZATION || it.phase == LeaderPhase.PROPOSED) {
        countTowardsQuorum(id, at);
      }
      return this;
    }

    private void countTowardsQuorum(int id, int at) {
      voters[id] = voters[id].withBits(voters[id].led, voters[id].counted | 1 << at);
      if (count(other -> has(voters[other].counted, at)) < ensemble.quorum()) {
        return;
      }
      advance(at);
      for (int other = 0; other < voters.length; other++) {
        if (voters[other].follows == at && voters[other].link == LinkState.SYNCED) {
          voters[other] = voters[other].linked(LinkState.LEVEL, at);
        }
      }
    }

    private void advance(int at) {
      Leadership it = leaderships.get(at);
      LeaderPhase phase =
          switch (it.phase) {
            case DISCOVERY -> LeaderPhase.PROMISED;
            case PROMISED -> LeaderPhase.SYNCHRONIZATION;
            case SYNCHRONIZATION -> LeaderPhase.BROADCAST;
            case BROADCAST -> LeaderPhase.PROPOSED;
            case PROPOSED, COMMITTED -> LeaderPhase.COMMITTED;
          };
      leaderships.set(at, new Leadership(it.term, it.start, phase, false));
      uncount(at);
    }

    private void uncount(int at) {
      Arrays.setAll(
          voters, id -> voters[id].withBits(voters[id].led, voters[id].counted & ~(1 << at)));
    }

    /** Nobody leads, or will. */
    boolean isOver() {
      return leaderships.size() > bounds.elections
          && leaderships.stream().allMatch(Leadership::ended);
    }

    /** Two leaders have served one term, or one has served without the write of an earlier. */
    boolean isBroken() {
      List<Leadership> served =
          leaderships.stream().filter(it -> it.reached(LeaderPhase.BROADCAST)).toList();
      return served.stream().map(Leadership::term).distinct().count() < served.size()
          || served.stream()
              .filter(it -> it.phase == LeaderPhase.COMMITTED || it.beganWithWrite())
              .anyMatch(
                  it -> served.stream().anyMatch(by -> by.term > it.term && !by.beganWithWrite()));
    }

    private int leaderOf(int leadership) {
      int id = 0;
      while (!has(voters[id].led, leadership)) {
        id++;
      }
      return id;
    }

    private int count(IntPredicate voter) {
      int count = 0;
      for (int id = 0; id < voters.length; id++) {
        count += voter.test(id) ? 1 : 0;
      }
      return count;
    }

    /** The same for all states that differ only in the order of their voters. */
    Key key() {
      long[] numbers = new long[VoterEnsemble.VOTERS];
      for (int id = 0; id < voters.length; id++) {
        numbers[id] = voterNumbers.of(voters[id]);
      }
      Arrays.sort(numbers);
      long shared = leadershipNumbers.of(leaderships);
      return new Key(
          mix(numbers[0] << 42 | numbers[1] << 21 | numbers[2]),
          mix(numbers[3] << 42 | numbers[4] << 21 | shared));
    }

    List<String> trace() {
      List<String> actions = new ArrayList<>();
      for (Transition at = step; at != null; at = at.before) {
        actions.add(0, "voter " + (at.voter + 1) + " " + at.action);
      }
      return actions;
    }
  }

  /** One to one, and spreads the keys over the hash table. */
  private static long mix(long bits) {
    return bits * 0x9E3779B97F4A7C15L;
  }

  private static boolean has(int bits, int bit) {
    return (bits >> bit & 1) != 0;
  }
}
