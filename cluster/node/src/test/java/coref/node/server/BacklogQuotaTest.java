package coref.node.server;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BacklogQuotaTest {
  private static final List<String> FOUR = List.of("a", "b", "c", "d");

  private final List<String> asked = new ArrayList<>();

  /** What "a" may hold of 400, while the others hold this much. Those left out do not answer. */
  private long allowed(List<String> gateways, long wanted, Map<String, Long> held) {
    BacklogQuota backlog =
        new BacklogQuota(
            "a",
            other -> {
              asked.add(other);
              return held.containsKey(other)
                  ? completedFuture(held.get(other))
                  : new CompletableFuture<>();
            });
    return backlog.allowed(gateways, 100L * gateways.size(), wanted).join();
  }

  @Test
  void withinItsShareAGatewayAsksNobody() {
    assertThat(allowed(FOUR, 99, Map.of())).isEqualTo(100);
    assertThat(asked).isEmpty();
  }

  @Test
  void itMayFillWhatTheOthersLeave() {
    assertThat(allowed(FOUR, 150, Map.of("b", 0L, "c", 0L, "d", 30L))).isEqualTo(370);
  }

  @Test
  void itKeepsItsShareThoughAnotherHasTakenAll() {
    assertThat(allowed(FOUR, 150, Map.of("b", 400L, "c", 0L, "d", 0L))).isEqualTo(100);
  }

  @Test
  void aSilentGatewayLendsNothing() {
    assertThat(allowed(FOUR, 150, Map.of("b", 0L))).isEqualTo(200);
  }

  @Test
  void inALargeClusterOnlyAGroupIsAsked() {
    List<String> many = IntStream.range(0, 1000).mapToObj(i -> i == 500 ? "a" : "n" + i).toList();
    allowed(many, 150, Map.of());
    assertThat(asked).hasSize(31);
  }
}
