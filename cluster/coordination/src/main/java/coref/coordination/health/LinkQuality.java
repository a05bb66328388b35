package coref.coordination.health;

import coref.config.NodeAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Judges a node's own link by its last probes of a few peers, which it takes in turn. One or two
 * bad peers say nothing of it, and nor does a single outage or a queue that empties now and then.
 */
final class LinkQuality {
  enum Answer {
    QUICK,
    LATE,
    LOST
  }

  private static final int PROBES = 48;

  /** A delay shows in every probe, so fewer are enough. */
  private static final int DELAY_PROBES = 24;

  private static final int MAX_QUICK_IF_DELAYED = 1;

  /** Separate runs of lost probes count, up to so many for each peer. */
  private static final int MAX_RUNS = 2;

  private static final double LOSSY_RUNS_PER_PEER = 1.5;

  /** Losses are random, so a link that was found lossy stays so down to this. */
  private static final double STILL_LOSSY_RUNS_PER_PEER = 0.75;

  private record Probe(NodeAddress peer, Answer answer) {}

  private final Deque<Probe> newestFirst = new ArrayDeque<>();
  private Optional<Impairment> verdict = Optional.empty();

  void add(NodeAddress peer, Answer answer) {
    newestFirst.addFirst(new Probe(peer, answer));
    if (newestFirst.size() > PROBES) {
      newestFirst.removeLast();
    }
    verdict = judge();
  }

  /** Whether any of the last probes was not answered at once, so that more are worth their cost. */
  boolean isInDoubt() {
    return verdict.isPresent()
        || newestFirst.stream().limit(DELAY_PROBES).anyMatch(it -> it.answer != Answer.QUICK);
  }

  Optional<Impairment> verdict() {
    return verdict;
  }

  private Optional<Impairment> judge() {
    long peers = newestFirst.stream().map(Probe::peer).distinct().count();
    if (peers < 2 || newestFirst.size() < DELAY_PROBES) {
      return Optional.empty();
    }
    List<Answer> last = newestFirst.stream().limit(DELAY_PROBES).map(Probe::answer).toList();
    if (last.stream().filter(Answer.QUICK::equals).count() <= MAX_QUICK_IF_DELAYED
        && 2 * last.stream().filter(Answer.LATE::equals).count() >= DELAY_PROBES) {
      return Optional.of(Impairment.DELAY);
    }
    boolean wasLossy = verdict.equals(Optional.of(Impairment.LOSS));
    return runsOfLosses() >= (wasLossy ? STILL_LOSSY_RUNS_PER_PEER : LOSSY_RUNS_PER_PEER) * peers
        ? Optional.of(Impairment.LOSS)
        : Optional.empty();
  }

  private int runsOfLosses() {
    Map<NodeAddress, Answer> previous = new HashMap<>();
    Map<NodeAddress, Integer> runs = new HashMap<>();
    for (Probe probe : newestFirst) {
      if (previous.put(probe.peer, probe.answer) != Answer.LOST && probe.answer == Answer.LOST) {
        runs.merge(probe.peer, 1, Integer::sum);
      }
    }
    return runs.values().stream().mapToInt(count -> Math.min(MAX_RUNS, count)).sum();
  }
}
