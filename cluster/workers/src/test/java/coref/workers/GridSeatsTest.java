package coref.workers;

import static java.util.stream.Collectors.toCollection;
import static org.assertj.core.api.Assertions.assertThat;

import coref.rpc.RpcClient.PeerAddress;
import coref.workers.protocol.ExchangeSettings;
import coref.workers.protocol.View;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GridSeatsTest {
  private static final ExchangeSettings SETTINGS = ExchangeSettings.STANDARD;

  private final GridSeats seats = new GridSeats();

  private static Set<PeerAddress> nodes(int count) {
    return IntStream.range(0, count)
        .mapToObj(port -> new PeerAddress("n", port))
        .collect(toCollection(LinkedHashSet::new));
  }

  private View view(Set<PeerAddress> nodes) {
    GridSeats.Grid grid = seats.seat(nodes, SETTINGS, node -> 1);
    View.Id id = new View.Id(1, 1, 1);
    return View.of(new View(id, grid.nodes(), grid.rows(), new int[0], 1, SETTINGS).toBytes());
  }

  /** By node, for how many pairs of a sender and a recipient it passes mail on. */
  private static int[] pairsRelayed(View view) {
    int[] pairs = new int[view.nodes.size()];
    for (int from = 0; from < pairs.length; from++) {
      for (int to = 0; to < pairs.length; to++) {
        pairs[view.nodes.get(view.relay(from, to)).port()]++;
      }
    }
    return pairs;
  }

  @Test
  void theSlowestNodesRelayNothingAndLeadNoRow() {
    seats.arrange(nodes(500), SETTINGS, node -> node.port() % 16 == 0 ? 1.5 : 1);
    View view = view(nodes(500));
    int[] pairs = pairsRelayed(view);

    assertThat(IntStream.range(0, 500).filter(port -> port % 16 == 0))
        .allMatch(port -> pairs[port] == 0);
    assertThat(IntStream.range(0, view.rows()).map(view::leader))
        .noneMatch(leader -> view.nodes.get(leader).port() % 16 == 0);
  }

  @Test
  void aRowIsLedByAQuickNodeThoughThereAreMoreSlowOnesThanLeaves() {
    seats.arrange(nodes(500), SETTINGS, node -> node.port() % 2 == 0 ? 1.5 : 1);
    View view = view(nodes(500));

    assertThat(IntStream.range(0, view.rows()).map(view::leader))
        .allMatch(leader -> view.nodes.get(leader).port() % 2 == 1);
  }

  @Test
  void theRelaysShareTheMailEvenlyHoweverManyNodesThereAre() {
    for (int count = 129; count < 600; count += 7) {
      seats.arrange(nodes(count), SETTINGS, node -> 1);
      IntSummaryStatistics pairs =
          IntStream.of(pairsRelayed(view(nodes(count)))).filter(it -> it > 0).summaryStatistics();

      assertThat(pairs.getMax()).as("of %d", count).isLessThan((int) (1.35 * count));
    }
  }

  @Test
  void eachNodeIsInOneRowAndConnectsToAllThatItCalls() {
    View view = view(nodes(153));

    assertThat(IntStream.range(0, view.rows()).flatMap(view::row).sorted())
        .isEqualTo(IntStream.range(0, 153).boxed().toList());
    List<List<Integer>> called =
        IntStream.range(0, 153)
            .mapToObj(node -> IntStream.concat(IntStream.of(node), view.neighbours(node)))
            .map(nodes -> nodes.boxed().toList())
            .toList();
    for (int from = 0; from < 153; from++) {
      assertThat(view.row(view.rowOf(from))).contains(from);
      assertThat(called.get(view.leader(view.rowOf(from)))).contains(from);
      for (int to = 0; to < 153; to++) {
        assertThat(called.get(from)).contains(view.relay(from, to));
        assertThat(called.get(view.relay(from, to))).contains(to);
      }
    }
  }

  @Test
  void aSlowNodeThatStandsInDoesNotTakeALostLeadersSeat() {
    Set<PeerAddress> nodes = nodes(501);
    seats.arrange(nodes(500), SETTINGS, node -> 1);
    nodes.removeIf(node -> node.port() == 0);
    seats.seat(nodes, SETTINGS, node -> node.port() == 500 ? 10 : 1);

    assertThat(view(nodes).nodes.indexOf(new PeerAddress("n", 500)))
        .isGreaterThanOrEqualTo(14 * 32);
  }

  @Test
  void neitherALossNorASmallDifferenceMovesTheOtherNodes() {
    Set<PeerAddress> nodes = nodes(478);
    seats.arrange(nodes, SETTINGS, node -> 1);
    View before = view(nodes);
    nodes.removeIf(node -> node.port() < 3);
    seats.arrange(nodes, SETTINGS, node -> 1 + node.port() % 3 * 0.1);
    View after = view(nodes);

    assertThat(after.rows()).isEqualTo(before.rows());
    assertThat(after.nodes.subList(3, 475)).isEqualTo(before.nodes.subList(3, 475));
  }
}
