package coref.workers;

import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import coref.rpc.RpcClient.PeerAddress;
import coref.workers.protocol.ExchangeSettings;
import coref.workers.protocol.View;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * The nodes' places in a {@link View}'s grid, with the slowest as its leaves and quick ones as its
 * leaders. A node that changes places needs new connections, so few do. Thread-safe. See
 * journal/the-last-node.md.
 */
final class GridSeats {
  /** The leaves are at least a sixteenth of the nodes at first, and later at least half of that. */
  private static final int NODES_PER_LEAF = 16;

  /** Relaying itself makes a node slower, so a small difference would have the two swap back. */
  private static final double MIN_SWAP_RATIO = 1.3;

  /** A usual node costs 1, and is quick enough for any seat. */
  private static final double MIN_SWAPPED_COST = 1.15;

  /** What a view takes of it. */
  record Grid(List<PeerAddress> nodes, int rows) {}

  private final List<PeerAddress> seats = new ArrayList<>();
  private int rows = 1;

  /** Takes over a predecessor's grid, whose connections are open. */
  synchronized void inherit(View former) {
    seats.clear();
    seats.addAll(former.nodes);
    rows = former.rows();
  }

  /**
   * During an attempt. A newcomer or the last leaf fills a gap, so that all others keep their rows
   * and columns. If that one is slow, the quickest leaf does instead.
   */
  synchronized Grid seat(
      Set<PeerAddress> nodes, ExchangeSettings settings, ToDoubleFunction<PeerAddress> cost) {
    int columnsBefore = settings.columns(seats.size());
    int relays = rows * columnsBefore;
    Set<PeerAddress> seated = new HashSet<>(seats);
    nodes.stream().filter(node -> !seated.contains(node)).forEach(seats::add);
    for (int seat = seats.size() - 1; seat >= 0; seat--) {
      if (!nodes.contains(seats.get(seat))) {
        if (seat < relays && relays < seats.size()) {
          Map<PeerAddress, Double> costs =
              Maps.toMap(seats.subList(relays, seats.size()), cost::applyAsDouble);
          Comparator<Integer> byCost = Comparator.comparing(leaf -> costs.get(seats.get(leaf)));
          swapIfSlower(seats.size() - 1, sorted(relays, seats.size(), byCost).get(0), costs);
        }
        Collections.swap(seats, seat, seats.size() - 1);
        seats.remove(seats.size() - 1);
      }
    }
    int columns = settings.columns(seats.size());
    if (columns != columnsBefore || rows * columns > seats.size()) {
      rows = rowsLeaving(NODES_PER_LEAF, columns);
    }
    return new Grid(List.copyOf(seats), rows);
  }

  /** Before an attempt, whose first view waits for the new connections. */
  synchronized void arrange(
      Set<PeerAddress> nodes, ExchangeSettings settings, ToDoubleFunction<PeerAddress> cost) {
    seat(nodes, settings, cost);
    int columns = settings.columns(seats.size());
    rows =
        Ints.constrainToRange(
            rows, rowsLeaving(NODES_PER_LEAF, columns), rowsLeaving(2 * NODES_PER_LEAF, columns));
    Map<PeerAddress, Double> costs = Maps.toMap(seats, cost::applyAsDouble);
    Comparator<Integer> byCost = Comparator.comparing(seat -> costs.get(seats.get(seat)));
    List<Integer> relays = sorted(0, rows * columns, byCost.reversed());
    List<Integer> leaves = sorted(rows * columns, seats.size(), byCost);
    for (int i = 0; i < Math.min(relays.size(), leaves.size()); i++) {
      swapIfSlower(relays.get(i), leaves.get(i), costs);
    }
    for (int leader = 0; leader < rows * columns; leader += columns) {
      swapIfSlower(leader, sorted(leader, leader + columns, byCost).get(0), costs);
    }
  }

  private static List<Integer> sorted(int firstSeat, int endSeat, Comparator<Integer> order) {
    return IntStream.range(firstSeat, endSeat).boxed().sorted(order).toList();
  }

  private void swapIfSlower(int busySeat, int otherSeat, Map<PeerAddress, Double> costs) {
    double own = costs.get(seats.get(busySeat));
    if (own > MIN_SWAPPED_COST && own > MIN_SWAP_RATIO * costs.get(seats.get(otherSeat))) {
      Collections.swap(seats, busySeat, otherSeat);
    }
  }

  private int rowsLeaving(int nodesPerLeaf, int columns) {
    return Math.max(1, (seats.size() - seats.size() / nodesPerLeaf) / columns);
  }
}
