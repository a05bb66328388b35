package coref.coordination.placement;

import static org.assertj.core.api.Assertions.assertThat;

import coref.coordination.placement.ShardPlacement.Replicas;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class PrePublishLoaderTest {
  private static final Duration FOREVER = Duration.ofDays(1);
  private static final ShardPlacement PLACEMENT =
      new ShardPlacement(List.of(heldBy("a", "b"), heldBy("b", "c")));

  private final Map<String, CompletableFuture<Void>> loads =
      Map.of(
          "a",
          new CompletableFuture<>(),
          "b",
          new CompletableFuture<>(),
          "c",
          new CompletableFuture<>());

  @Test
  void waitsForOneHolderOfEachShardAndNotForASilentSecond() throws Exception {
    loads.get("a").complete(null);
    Thread publisher = new Thread(() -> await(FOREVER));
    publisher.start();
    while (publisher.isAlive() && publisher.getState() != Thread.State.TIMED_WAITING) {
      Thread.sleep(1);
    }
    assertThat(publisher.isAlive()).isTrue();

    loads.get("c").complete(null);
    publisher.join();
  }

  @Test
  void goesOnWhenEveryHolderHasFailed() {
    loads.values().forEach(load -> load.completeExceptionally(new IOException("down")));
    await(FOREVER);
  }

  @Test
  void goesOnWhenEveryHolderStaysSilent() {
    await(Duration.ofMillis(10));
  }

  private void await(Duration timeout) {
    try {
      new PrePublishLoader(
              (node, shards, next) -> loads.get(node), PLACEMENT, Manifest.empty(2, 0), timeout)
          .await();
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  private static Replicas heldBy(String... nodes) {
    return new Replicas(List.of(nodes), List.of(nodes));
  }
}
