package coref.server.gateway.backend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import coref.server.gateway.http.ApiResponse;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResponseCacheTest {
  private static final int ROOM = 32_000;

  private final ResponseCache cache = new ResponseCache(ROOM, () -> {});

  private static ApiResponse saying(String text) {
    return ApiResponse.of(ApiResponse.JSON, text.getBytes(UTF_8));
  }

  /** What the client gets, where the shards would now answer {@code made}. */
  private String ask(long epoch, String url, String made) {
    return new String(
        cache.getOrCompute(epoch, url, () -> completedFuture(saying(made))).join().body(), UTF_8);
  }

  @Test
  void aReplyIsGivenAgainOnlyForItsOwnUrlAndEpoch() {
    assertThat(ask(1, "/a", "first")).isEqualTo("first");
    assertThat(ask(1, "/a", "made again")).isEqualTo("first");
    assertThat(ask(1, "/b", "other")).isEqualTo("other");
    assertThat(ask(2, "/a", "newer")).isEqualTo("newer");
    assertThat(ask(1, "/a", "older")).isEqualTo("older");
    assertThat(ask(2, "/a", "made again")).isEqualTo("newer");
  }

  @Test
  void aReplyThatOutlastsItsEpochIsNotTakenForTheNext() {
    CompletableFuture<ApiResponse> slow = new CompletableFuture<>();
    var unused = cache.getOrCompute(1, "/a", () -> slow);
    ask(2, "/b", "other");
    slow.complete(saying("older"));
    assertThat(ask(2, "/a", "newer")).isEqualTo("newer");
  }

  @Test
  void aFailureIsNotRemembered() {
    assertThat(cache.getOrCompute(1, "/a", () -> failedFuture(new IOException("away"))))
        .isCompletedExceptionally();
    assertThat(ask(1, "/a", "back")).isEqualTo("back");
  }

  @Test
  void whatIsAskedOftenStaysWhenRoomRunsOut() {
    ask(1, "/popular", "kept");
    for (int i = 0; i < ROOM / 100; i++) {
      ask(1, "/" + i, "x".repeat(100));
      assertThat(ask(1, "/popular", "made again")).isEqualTo("kept");
    }
    long kept = IntStream.range(0, ROOM / 100).filter(i -> isCached("/" + i)).count();
    assertThat(kept).isBetween(1L, ROOM / 300L);
  }

  /** Stores nothing, since the reply that it offers never comes. */
  private boolean isCached(String url) {
    return cache.getOrCompute(1, url, CompletableFuture::new).isDone();
  }

  @Test
  void aLongReplyDoesNotPushOutTheOthers() {
    ask(1, "/short", "kept");
    ask(1, "/long", "x".repeat(ROOM));
    assertThat(ask(1, "/short", "made again")).isEqualTo("kept");
  }
}
