package coref.server.gateway.backend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import coref.server.gateway.http.ApiResponse;
import coref.store.log.Cut;
import coref.store.snapshot.EpochReport;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class SharedResponsesTest {
  private final SharedResponses owner = gateway((snapshot, shard, message) -> Optional.empty());
  private boolean ownerIsDown;

  @Test
  void aDearReplyIsMadeOnceInAnEpochForAllGateways() {
    assertThat(ask(1, "/a", "first", 200, 20)).isEqualTo("first");
    assertThat(ask(1, "/a", "second", 200, 20)).isEqualTo("first");
    assertThat(ask(1, "/b", "other", 200, 20)).isEqualTo("other");
    assertThat(ask(2, "/a", "newer", 200, 20)).isEqualTo("newer");
    assertThat(ask(1, "/a", "older", 200, 20)).isEqualTo("older");
    assertThat(ask(2, "/a", "again", 200, 20)).isEqualTo("newer");
  }

  @Test
  void aCheapReplyAndARefusalAreNotShared() {
    ask(1, "/cheap", "first", 200, 2);
    ask(1, "/missing", "first", 404, 20);
    assertThat(ask(1, "/cheap", "second", 200, 2)).isEqualTo("second");
    assertThat(ask(1, "/missing", "second", 404, 20)).isEqualTo("second");
  }

  @Test
  void aLostOwnerIsAMiss() {
    ask(1, "/a", "first", 200, 20);
    ownerIsDown = true;
    assertThat(ask(1, "/a", "second", 200, 20)).isEqualTo("second");
  }

  /** At a new gateway, which would make this reply with so many reads. */
  private String ask(long epoch, String url, String made, int status, int reads) {
    Manifest empty = Manifest.empty(4, 0);
    Manifest snapshot =
        new Manifest(epoch, 0, Cut.EMPTY, empty.resolution(), empty.segments(), EpochReport.NONE);
    ApiResponse reply =
        gateway(
                (any, shard, message) ->
                    Optional.of(
                        ownerIsDown
                            ? failedFuture(new IOException("silent"))
                            : completedFuture(owner.answer(message))))
            .getOrCompute(
                snapshot,
                url,
                onRead -> {
                  for (int i = 0; i < reads; i++) {
                    onRead.run();
                  }
                  return completedFuture(
                      ApiResponse.of(ApiResponse.JSON, made.getBytes(UTF_8)).withStatus(status));
                })
            .join();
    assertThat(reply.status()).isEqualTo(status);
    return new String(reply.body(), UTF_8);
  }

  private static SharedResponses gateway(SharedResponses.Owners owners) {
    return new SharedResponses(new ResponseCache(1 << 20, () -> {}), owners, () -> {});
  }
}
