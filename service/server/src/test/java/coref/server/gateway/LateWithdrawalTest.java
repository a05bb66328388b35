package coref.server.gateway;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.client.ApiConstants;
import coref.server.gateway.http.TokenRole;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A withdrawal's ticket stands for the moment at which it was drawn. */
final class LateWithdrawalTest {
  private static final List<String> IDS =
      List.of("before", "retried", "own", "corrected", "new", "piped", "old", "first", "begun");

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itTakesTheRevisionsFromBeforeItsTicketAndNoLaterOne(boolean isPublished) throws Exception {
    try (GatewayFixture gateway = GatewayFixture.withEpochsHeld(folder)) {
      send(
          gateway,
          revision("before", 1)
              + revision("retried", 1)
              + revision("corrected", 1)
              + revision("old", 0));
      long running = gateway.client().post("/v1/loads", "").path("load").asLong();
      long ticket = gateway.client().post("/v1/loads", "").path("load").asLong();
      send(gateway, revision("retried", 1) + revision("corrected", 2) + revision("new", 1));
      send(gateway, revision("old", 0) + revision("first", 0));
      gateway
          .client()
          .post("/v1/mentions?ticket=" + running, revision("piped", 1) + revision("begun", 0));
      gateway.client().post("/v1/mentions?ticket=" + ticket, revision("own", 1));
      if (isPublished) {
        publish(gateway);
      }

      gateway
          .client()
          .post(
              "/v1/withdrawals?ticket=" + ticket,
              IDS.stream().map("{\"id\":\"%s\"}\n"::formatted).collect(joining()));
      publish(gateway);

      assertThat(IDS)
          .map(id -> gateway.get("/v1/mentions/" + id).status())
          .containsExactly(404, 404, 404, 200, 200, 200, 404, 200, 404);

      gateway.client().post("/v1/withdrawals", "{\"id\":\"corrected\"}");
      publish(gateway);
      assertThat(gateway.get("/v1/mentions/corrected").status()).isEqualTo(404);
    }
  }

  @Test
  void aReplacementListsWhatCameBeforeItsMarkThoughOneEpochHasBoth() throws Exception {
    try (GatewayFixture gateway = GatewayFixture.withEpochsHeld(folder)) {
      String earlier = "?replaces=s&replacement=a&ticket=" + draw(gateway, "");
      send(
          gateway, revision("s:before", 0) + revision("s:retried", 0) + revision("s:corrected", 0));
      String later = "?replaces=s&replacement=b&ticket=" + draw(gateway, "");
      gateway.client().post("/v1/mentions" + earlier, revision("s:overtaken", 1));
      long running = draw(gateway, "");
      long mark = draw(gateway, later);
      send(gateway, revision("s:retried", 0) + revision("s:corrected", 1) + revision("s:new", 0));
      gateway.client().post("/v1/mentions?ticket=" + running, revision("s:piped", 0));
      publish(gateway);

      assertThat(gateway.client().lines("/v1/snapshots/latest/ids?source=s&before=" + mark))
          .map(line -> line.split("\"", -1)[3])
          .containsExactlyInAnyOrder("s:before", "s:retried", "s:overtaken");
      assertThat(gateway.client().lines("/v1/snapshots/latest/ids?source=s")).hasSize(6);
      assertThatThrownBy(() -> draw(gateway, earlier)).hasMessageContaining("A later command");
    }
  }

  @Test
  void aRetriedDrawKeepsItsPlace() throws Exception {
    try (GatewayFixture gateway = GatewayFixture.withEpochsHeld(folder)) {
      List<Long> drawn = new ArrayList<>();
      for (String key : List.of("first", "second", "first", "third", "second")) {
        var request =
            gateway
                .request("/v1/loads", GatewayFixture.TOKENS.of(TokenRole.WRITE))
                .header(ApiConstants.IDEMPOTENCY_KEY_HEADER, key)
                .POST(BodyPublishers.noBody());
        drawn.add(GatewayFixture.send(request).json().path("load").asLong());
      }
      assertThat(drawn).containsExactly(1L, 2L, 1L, 4L, 2L);
    }
  }

  private static long draw(GatewayFixture gateway, String query) throws Exception {
    return gateway.client().post("/v1/loads" + query, "").path("load").asLong();
  }

  private static void send(GatewayFixture gateway, String lines) throws Exception {
    assertThat(gateway.post(lines).status()).isEqualTo(200);
  }

  private static void publish(GatewayFixture gateway) throws Exception {
    gateway.epochsHeld = false;
    GatewayFixture.await(() -> gateway.waiting() == 0);
  }

  private static String revision(String id, int revision) {
    return "{\"id\":\"%s\",\"type\":\"person\",\"name\":\"Ann Lee\",\"revision\":%d}\n"
        .formatted(id, revision);
  }
}
