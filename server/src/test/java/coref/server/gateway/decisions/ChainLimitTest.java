package coref.server.gateway.decisions;

import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.stages.decisions.ChainSize;
import coref.model.Decision;
import coref.query.shard.ChainLimitQuery.Link;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ChainLimitTest {
  private final ChainLimit limit = new ChainLimit();
  private final Map<Decision, Long> revoked = new HashMap<>();

  @Test
  void decisionsThatNoSnapshotHoldsYetCount() {
    int half = ChainSize.MAX_DECISIONS / 2 + 1;
    assertThat(IntStream.rangeClosed(0, 2 * half).filter(link -> link != half))
        .allMatch(link -> admits(link, 1));

    assertThat(admits(half, 1)).isFalse();
    assertThat(admits(half, 2)).isFalse();
    assertThat(admits(7, 2)).as("a repeat").isTrue();
    assertThat(admits(3 * half, 2)).as("another chain").isTrue();
    assertThat(admits(half, 9)).as("once the others cannot have been stored").isTrue();
  }

  @Test
  void aDecisionThatASnapshotShowsAsRevokedCountsOnlyIfItIsMadeAgain() {
    int last = ChainSize.MAX_DECISIONS;
    Decision first = new Decision(Decision.Kind.SAME, "0", "1");
    assertThat(IntStream.rangeClosed(0, last)).allMatch(link -> admits(link, 1));

    revoked.put(first, 5L);
    assertThat(admits(0, 2)).isTrue();
    assertThat(admits(last + 1, 3)).as("while it waits again").isFalse();

    revoked.put(first, 8L);
    assertThat(admits(last + 1, 4)).isTrue();
  }

  private boolean admits(int link, long epoch) {
    Decision same = new Decision(Decision.Kind.SAME, "" + link, "" + (link + 1));
    return limit
        .admit(
            same,
            epoch,
            pairs ->
                CompletableFuture.completedFuture(
                    pairs.stream()
                        .map(
                            pair ->
                                new Link(
                                    pair,
                                    revoked.getOrDefault(pair, 0L),
                                    alone(pair.first()),
                                    alone(pair.second())))
                        .toList()))
        .join();
  }

  private static ChainSize alone(String mention) {
    return new ChainSize(Long.parseLong(mention), 0);
  }
}
