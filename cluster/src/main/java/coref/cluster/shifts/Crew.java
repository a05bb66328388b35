package coref.cluster.shifts;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import coref.cluster.placement.Placement;
import coref.cluster.placement.Runners;
import java.io.IOException;
import java.io.Serializable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The executors that have joined the driver, how they are, and which of them get each shard. */
final class Crew {
  private static final Logger LOG = LoggerFactory.getLogger(Crew.class);

  /** The pace from which operators are told. */
  private static final double SLOW = 2;

  /** A node's executor. */
  record Seat(String node, String executor, int cores) implements Serializable {}

  /** All that decides where tasks run. While it lasts, they stay where their rows are cached. */
  private record Situation(
      Placement placement, NavigableMap<String, Seat> fit, Map<String, Double> costs) {
    /** Shards stay with their runners in the last assignment as far as the balance allows. */
    List<List<Seat>> assign(List<List<Seat>> last) {
      List<List<String>> candidates = new ArrayList<>();
      for (int shard = 0; shard < placement.shards(); shard++) {
        List<String> nodes = candidates(shard);
        boolean second =
            last.size() == placement.shards() && nodes.indexOf(last.get(shard).get(0).node) > 0;
        candidates.add(second ? Lists.reverse(nodes) : nodes);
      }
      return Runners.balance(candidates, costs::get).stream()
          .map(nodes -> nodes.stream().map(fit::get).toList())
          .toList();
    }

    /** The fit nodes that have the shard's files, or else one that will have to fetch them. */
    private List<String> candidates(int shard) {
      List<String> keepers =
          placement.copies().get(shard).keepers().stream()
              .filter(fit::containsKey)
              .limit(Placement.HOLDERS)
              .toList();
      return keepers.isEmpty() ? List.of(Iterables.get(fit.keySet(), shard % fit.size())) : keepers;
    }
  }

  private final Supplier<Placement> placement;
  private final Duration patience;
  private final LongSupplier nanoTime;
  private final Heartbeats heartbeats;
  private final Paces paces = new Paces();
  private final NavigableMap<String, Seat> seats = new TreeMap<>();
  private final Set<String> failed = new HashSet<>();
  private final Set<String> unreachable = new HashSet<>();
  private long changedAt;
  private Situation situation;
  private List<List<Seat>> assignment = List.of();

  /**
   * A crew of none.
   *
   * @param patience how long to wait for an executor beside a shard's files
   */
  Crew(Supplier<Placement> placement, Duration patience, LongSupplier nanoTime) {
    this.placement = placement;
    this.patience = patience;
    this.nanoTime = nanoTime;
    this.heartbeats = new Heartbeats(nanoTime);
    this.changedAt = nanoTime.getAsLong();
  }

  synchronized void joined(Seat seat) {
    if (!seat.equals(seats.put(seat.node, seat))) {
      LOG.info("Executor {} joined from {}", seat.executor, seat.node);
    }
    heartbeats.heard(seat.executor);
    changedAt = nanoTime.getAsLong();
  }

  synchronized void heard(String executor) {
    heartbeats.heard(executor);
  }

  synchronized void left(String executor) {
    seats.values().removeIf(seat -> seat.executor.equals(executor));
    heartbeats.forget(executor);
    changedAt = nanoTime.getAsLong();
  }

  /** Gives an executor no more tasks. Its blocks are still read. */
  synchronized void failed(Seat seat) {
    failed.add(seat.executor);
  }

  /** Goes on without an executor and its blocks. */
  synchronized void unreachable(String executor) {
    unreachable.add(executor);
  }

  /** See {@link Paces#observe}. */
  synchronized void observe(Map<String, Double> nanosAShard) {
    paces.observe(nanosAShard);
  }

  synchronized void expectSlow(String node) {
    paces.expectSlow(node);
  }

  synchronized double pace(Seat seat) {
    return paces.of(seat.node);
  }

  /** Tries those again that have failed. */
  synchronized void forgive() {
    failed.clear();
    unreachable.clear();
  }

  synchronized boolean contains(Seat seat) {
    return seat.equals(seats.get(seat.node));
  }

  /** The nodes whose executors have joined, and are heard. */
  synchronized List<String> nodes() {
    return present().map(Seat::node).toList();
  }

  synchronized List<Seat> seats() {
    return present().toList();
  }

  synchronized List<String> slow() {
    return nodes().stream().filter(node -> paces.of(node) >= SLOW).toList();
  }

  /** The executors whose blocks can be had. */
  synchronized Set<String> reachable() {
    return present().map(Seat::executor).filter(id -> !unreachable.contains(id)).collect(toSet());
  }

  private Stream<Seat> present() {
    return seats.values().stream().filter(seat -> !heartbeats.isSilent(seat.executor));
  }

  /**
   * When most fail, the cause is not in them. Moving their shards would only add to the trouble.
   */
  synchronized boolean hasSharedFault() {
    return 2 * present().filter(seat -> failed.contains(seat.executor)).count() > present().count();
  }

  /** Waits until every shard has an executor beside its files, or none seems to be on its way. */
  void awaitExecutors() throws InterruptedException {
    for (long began = nanoTime.getAsLong(); !isComplete() && !hasWaitedSince(began); ) {
      MILLISECONDS.sleep(50);
    }
  }

  private boolean hasWaitedSince(long nanos) {
    return nanoTime.getAsLong() - nanos > patience.toNanos();
  }

  private synchronized boolean isComplete() {
    Set<String> nodes = Set.copyOf(nodes());
    if (!nodes.isEmpty() && hasWaitedSince(changedAt)) {
      return true;
    }
    return placement.get().copies().stream()
        .allMatch(copies -> copies.keepers().stream().anyMatch(nodes::contains));
  }

  /** For each shard its runner, and a second node if there is one. */
  synchronized List<List<Seat>> assignment() throws IOException {
    NavigableMap<String, Seat> fit = new TreeMap<>();
    present()
        .filter(seat -> !failed.contains(seat.executor) && !unreachable.contains(seat.executor))
        .forEach(seat -> fit.put(seat.node, seat));
    if (fit.isEmpty()) {
      throw new IOException("No executor is in good order. See logs/executor.log on any node.");
    }
    Map<String, Double> costs = new HashMap<>();
    fit.forEach((node, seat) -> costs.put(node, paces.of(node) / seat.cores));
    Situation now = new Situation(placement.get(), fit, costs);
    if (!now.equals(situation)) {
      situation = now;
      assignment = now.assign(assignment);
    }
    return assignment;
  }
}
