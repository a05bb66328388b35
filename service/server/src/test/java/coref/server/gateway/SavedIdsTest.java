package coref.server.gateway;

import static coref.server.gateway.EntityDecisionEndpointsTest.apart;
import static coref.server.gateway.EntityDecisionEndpointsTest.decide;
import static coref.server.gateway.EntityDecisionEndpointsTest.entityOf;
import static coref.server.gateway.EntityDecisionEndpointsTest.person;
import static coref.server.gateway.EntityDecisionEndpointsTest.same;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import coref.client.CorefClient;
import coref.client.ErrorResponseException;
import coref.client.backup.RestoreClient;
import coref.server.gateway.http.GatewayLimits;
import coref.store.export.ExportFile;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rule for entity ids, as clients see it. */
@Timeout(600)
class SavedIdsTest {
  @TempDir Path folder;
  private GatewayFixture fixture;
  private CorefClient client;
  private int filler = 200;

  @BeforeEach
  void start() throws Exception {
    fixture = new GatewayFixture(folder.resolve("data"), GatewayLimits.DEFAULT);
    client = fixture.client();
  }

  @AfterEach
  void stop() {
    fixture.close();
  }

  @ParameterizedTest
  @CsvSource({"1,1", "3,3", "2,5", "300,300", "300,70"})
  void aMergeThatIsUndoneGivesBothIdsBack(int ofA, int ofB) throws Exception {
    long seen = load(ofA, ofB);
    String a = entityOf(client, "a0");
    String b = entityOf(client, "b0");
    String merge = decide(client, same(client, seen, "a0", "b0"));
    settle();
    String merged = entityOf(client, "a0");
    assertThat(List.of(opened(a), opened(b))).containsOnly(merged);
    assertThat(List.of(a, b).contains(merged)).isEqualTo(ofA != ofB);

    client.delete("/v1/decisions/" + merge);
    settle();

    assertThat(List.of(entityOf(client, "a0"), entityOf(client, "b0"))).containsExactly(a, b);
    assertThat(watch(seen, a, b)).isEmpty();
  }

  @Test
  void anIdThatHasMeantTwoPartiesOffersBothAlsoAfterASplitAndARestore() throws Exception {
    load(2, 1);
    String id = entityOf(client, "a0");
    long grown = fixture.resolve(person("s", 0, 3, "Maria Okafor", 1961));
    assertThat(entityOf(client, "s0")).isEqualTo(id);
    fixture.split();
    String removal = decide(client, apart(client, grown, "s0", "s1", "s2"));
    long parted = settle();
    List<String> parts = List.of(entityOf(client, "s0"), entityOf(client, "a0"));

    for (String route : List.of("", "/profile", "/links", "?order=date")) {
      GatewayFixture.TestResponse answer = fixture.get("/v1/entities/" + id + route);
      assertThat(answer.status()).isEqualTo(300);
      assertThat(answer.response().headers().map())
          .containsKey("Coref-Epoch")
          .doesNotContainKey("Location");
      assertThat(answer.json().path("candidates").findValuesAsText("id")).isEqualTo(parts);
    }
    String whole = "{\"kind\":\"same\",\"epoch\":%d,\"entity\":\"%s\"}".formatted(parted, id);
    assertThatThrownBy(() -> decide(client, whole))
        .isInstanceOfSatisfying(
            ErrorResponseException.class,
            refusal -> {
              assertThat(refusal.status()).isEqualTo(409);
              assertThat(refusal.candidates()).isEqualTo(parts);
            });
    assertThat(watch(parted, id).at("/0/candidates").valueStream().map(JsonNode::asText))
        .isEqualTo(parts);

    ExportContents export = ExportContents.from(client, folder);
    fixture.close();
    fixture = new GatewayFixture(folder.resolve("restored"), GatewayLimits.DEFAULT);
    client = fixture.client();
    new RestoreClient(client, line -> {})
        .restore(List.of(export.folder()), ExportContents.verifier(folder), 0);
    assertThat(ExportContents.from(client, folder).lines(ExportFile.ID_HISTORIES))
        .isEqualTo(export.lines(ExportFile.ID_HISTORIES));
    assertThatThrownBy(() -> opened(id)).hasMessageContainingAll(parts.get(0), parts.get(1));
    client.delete("/v1/decisions/" + removal);
    settle();
    assertThat(opened(id)).isEqualTo(entityOf(client, "a0")).isEqualTo(entityOf(client, "s0"));
  }

  private long load(int ofA, int ofB) throws Exception {
    return fixture.resolve(
        person("a", 0, ofA, "Maria Okafor", 1961)
            + person("b", 0, ofB, "Wei Dorsen", 1987)
            + GatewayFixture.mentions(0, filler));
  }

  private long settle() throws Exception {
    return fixture.resolve(GatewayFixture.mentions(filler++, 1));
  }

  private String opened(String id) throws Exception {
    return client.get("/v1/entities/" + id).path("id").asText();
  }

  private JsonNode watch(long from, String... ids) throws Exception {
    String request = "{\"from\":%d,\"entities\":[\"%s\"]}";
    return client
        .post("/v1/changes", request.formatted(from, String.join("\",\"", ids)))
        .path("entities");
  }
}
