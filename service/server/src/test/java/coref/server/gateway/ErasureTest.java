package coref.server.gateway;

import static coref.server.gateway.GatewayFixture.TOKENS;
import static coref.server.gateway.GatewayFixture.await;
import static coref.server.gateway.GatewayFixture.mention;
import static coref.server.gateway.GatewayFixture.mentions;
import static coref.server.gateway.GatewayFixture.send;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import coref.client.backup.RestoreClient;
import coref.inference.stages.decisions.DecisionEvent;
import coref.model.Decision;
import coref.server.gateway.GatewayFixture.TestResponse;
import coref.server.gateway.http.GatewayLimits;
import coref.server.gateway.http.TokenRole;
import coref.store.export.ExportFile;
import coref.store.log.LogEntry;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Erasure as a client sees it. {@code PurgeTest} looks at the files. */
final class ErasureTest {
  private static final String MARIA =
      """
      {"id":"%s","type":"person","name":"%s","revision":%d,"attrs":{"identifier":"40417735","birth_date":"1961-03-14"%s}}
      """;

  @TempDir Path folder;
  private GatewayFixture service;

  @BeforeEach
  void start() throws Exception {
    service = new GatewayFixture(folder.resolve("data"), GatewayLimits.DEFAULT);
    service.resolve(
        mentions(0, 30)
            + MARIA.formatted("kept", "Maria Okafor", 0, "")
            + MARIA.formatted("x", "Maria Oldname Okafor", 0, "")
            + MARIA.formatted("x", "Maria Secret Okafor", 1, ",\"city\":\"Hiddenham\"")
            + MARIA.formatted("x", "Maria Zrival Okafor", 1, ""));
  }

  @AfterEach
  void stop() {
    service.close();
  }

  @Test
  void anErasedMentionIsInNoAnswerAndItsEntityKeepsItsId() throws Exception {
    String entity = entityOf("kept");
    assertThat(entityOf("x")).isEqualTo(entity);
    decide("same", "x", "kept");
    decide("different", "x", "m1");
    await(() -> service.client().latest().path("decisions").asLong() == 2);

    eraseAndWait("x");

    TestResponse gone = service.get("/v1/mentions/x");
    assertThat(gone.status()).isEqualTo(410);
    assertThat(gone.header("Coref-Epoch")).isNotNull();
    assertThat(service.get("/v1/mentions/x/explanation").status()).isEqualTo(410);
    assertThatThrownBy(() -> decide("same", "x", "m2")).hasMessageContaining("was erased");
    assertThat(entityOf("kept")).isEqualTo(entity);
    for (String path :
        List.of(
            "/v1/entities/" + entity,
            "/v1/search?name=Maria+Okafor",
            "/v1/search?name=Maria+Secret+Okafor",
            "/v1/conflicts",
            "/v1/decisions",
            "/v1/mentions/kept/explanation")) {
      assertThat(service.client().get(path).toString())
          .doesNotContain("\"x\"", "Secret", "Oldname", "Zrival", "Hiddenham");
    }
    assertThat(service.client().get("/v1/search?name=Okafor&attr.city=Hiddenham").path("entities"))
        .isEmpty();
    ExportContents export = ExportContents.from(service.client(), folder);
    assertThat(export.lines(ExportFile.ERASURES)).containsExactly("{\"id\":\"x\"}");
    assertThat(List.of(ExportFile.SUPERSEDED, ExportFile.CONFLICTS, ExportFile.DECISIONS))
        .flatMap(export::lines)
        .isEmpty();
  }

  @Test
  void anEntityThatLosesItsLastMentionIsListedAsErasedAndIsNotFound() throws Exception {
    String entity = entityOf("x");
    eraseAndWait("x");

    eraseAndWait("kept");

    assertThat(service.get("/v1/entities/" + entity).status()).isEqualTo(404);
    JsonNode changes = service.client().get("/v1/changes?kind=erased&from=0");
    assertThat(changes.findValuesAsText("entity")).containsExactly(entity);
    assertThat(service.client().get("/v1/search?name=Maria+Okafor").path("entities")).isEmpty();
  }

  @Test
  void theFeedNamesAnErasedMentionWhoseEntityLivesOn() throws Exception {
    String entity = entityOf("x");
    long before = service.client().latest().path("epoch").asLong();

    eraseAndWait("x");

    JsonNode changes = service.client().get("/v1/changes?from=" + before).path("changes");
    assertThat(changes.findValuesAsText("kind")).containsExactly("mention_erased");
    assertThat(changes.findValuesAsText("mention")).containsExactly("x");
    assertThat(changes.findValuesAsText("entity")).containsExactly(entity);
  }

  @Test
  void aDownloadThatIsOpenDuringAPurgeBringsNothingMore() throws Exception {
    long epoch = service.client().latest().path("epoch").asLong();
    String path = "/v1/snapshots/" + epoch + "/mentions";
    eraseAndWait("x");
    assertThat(service.get(path).response().body()).contains("Maria");
    service.shardsWaitFor = new CompletableFuture<>();
    FutureTask<TestResponse> download = new FutureTask<>(() -> service.get(path));
    new Thread(download).start();
    await(() -> service.unansweredReads.get() > 0);

    service.client().request("/v1/purge");
    await(() -> service.files.pointer().at(epoch).isEmpty());
    service.client().latest();
    service.shardsWaitFor.complete(null);

    assertThat(download.get().status()).isIn(410, 503);
  }

  @Test
  void anErasureOutlastsRepeatsHigherRevisionsAndARestore() throws Exception {
    eraseAndWait("x");
    assertThat(service.client().delete("/v1/mentions/x").path("status").asText())
        .isEqualTo("erased");
    eraseAndWait("kept");
    ExportContents export = ExportContents.from(service.client(), folder);
    service.close();
    service = new GatewayFixture(folder.resolve("restored"), GatewayLimits.DEFAULT);

    new RestoreClient(service.client(), progress -> {})
        .restore(List.of(export.folder()), ExportContents.verifier(folder), 0);
    assertThat(service.client().get("/v1/status").path("erasures_pending").asLong()).isEqualTo(2);
    service.resolve(
        MARIA.formatted("x", "Maria Again", 7, "") + MARIA.formatted("x", "Rival", 7, ""));

    assertThat(service.get("/v1/mentions/x").status()).isEqualTo(410);
    ExportContents again = ExportContents.from(service.client(), folder);
    for (ExportFile kind : ExportFile.values()) {
      assertThat(again.lines(kind)).as("%s", kind).isEqualTo(export.lines(kind));
    }
  }

  @Test
  void anErasureAndAPurgeAreInTheAuditTrail() throws Exception {
    service.client().erase("x", "order-17");
    service.client().post("/v1/purge", "");

    JsonNode entries = service.client().get("/v1/audit").path("entries");
    assertThat(entries.findValuesAsText("action")).containsExactly("erase", "purge");
    assertThat(entries.at("/0/details/mention").asText()).isEqualTo("x");
    assertThat(entries.at("/0/reference").asText()).isEqualTo("order-17");
  }

  @Test
  void anUnknownIdOrAMissingRightChangesNothing() throws Exception {
    long stored = service.stored();

    assertThat(delete("mistyped", TokenRole.ADMIN).status()).isEqualTo(404);
    assertThat(delete("x", TokenRole.WRITE).status()).isEqualTo(403);
    assertThatThrownBy(() -> service.client().post("/v1/purge?gone=n9", ""))
        .hasMessageContaining("404");

    assertThat(service.stored()).isEqualTo(stored);
    assertThat(service.client().get("/v1/status").path("erasures_pending").asLong()).isZero();
  }

  @Test
  void aMentionThatIsAcknowledgedAndInNoSnapshotYetIsErasedAndNotCalledUnknown() throws Exception {
    service.epochsHeld = true;
    service.post(mention("late", "Wilhelmina Latecomer"));

    assertThat(delete("mistyped", TokenRole.ADMIN).status()).isEqualTo(404);
    assertThat(delete("late", TokenRole.ADMIN).status()).isEqualTo(200);

    service.epochsHeld = false;
    await(() -> service.client().isErased("late"));
  }

  @Test
  void anErasureIsPendingFromItsAcknowledgementOn() throws Exception {
    service.epochsHeld = true;

    service.client().erase("x");

    assertThat(service.get("/v1/mentions/x").status()).isEqualTo(200);
    assertThat(service.client().get("/v1/status").path("erasures_pending").asLong()).isEqualTo(1);
  }

  /** As from a gateway that was paused after it had found the mention. */
  @Test
  void aNoteThatReachesTheLogAfterItsMentionsErasureIsOneMorePendingErasure() throws Exception {
    eraseAndWait("x");
    Decision late = new Decision(Decision.Kind.SAME, "x", "kept");
    var note = new DecisionEvent.Attribution(1, 0, "", "Secret");
    service.files.log().appender().append(LogEntry.of(new DecisionEvent(late, false, note))).join();

    service.resolve(mention("next", "Wilhelmina Latecomer"));

    assertThat(service.client().get("/v1/status").path("erasures_pending").asLong()).isEqualTo(2);
  }

  private void eraseAndWait(String id) throws Exception {
    service.client().erase(id);
    await(() -> service.client().isErased(id));
  }

  private TestResponse delete(String id, TokenRole role) throws Exception {
    return send(service.request("/v1/mentions/" + id, TOKENS.of(role)).DELETE());
  }

  private void decide(String kind, String one, String other) throws Exception {
    String body = "{\"kind\":\"%s\",\"mentions\":[\"%s\",\"%s\"],\"note\":\"Secret\"}";
    service.client().post("/v1/decisions", body.formatted(kind, one, other));
  }

  private String entityOf(String id) throws Exception {
    return service.client().get("/v1/mentions/" + id).path("entity").asText();
  }
}
