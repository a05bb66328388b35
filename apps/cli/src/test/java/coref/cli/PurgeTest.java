package coref.cli;

import static coref.cli.DecodedFiles.PLAIN;
import static coref.cli.DecodedFiles.ZSTANDARD;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import coref.cli.DecodedFiles.Hit;
import coref.client.CorefClient;
import coref.client.backup.ExportClient;
import coref.distributor.rebuild.Purger;
import coref.server.gateway.http.GatewayLimits;
import coref.server.gateway.http.ListenAddress;
import coref.server.local.LocalService;
import coref.store.export.ExportFile;
import coref.store.export.ExportVerifier;
import coref.tools.corpus.CorpusFolder;
import coref.tools.corpus.CorpusPart;
import coref.tools.corpus.SyntheticCorpus;
import coref.tools.corpus.spec.CorpusProfile;
import coref.tools.corpus.spec.CorpusSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What a purge leaves in the folder of {@code coref serve}. {@link MainJobTest} has a cluster's.
 */
@Timeout(120)
@Tag("slow")
final class PurgeTest {
  /** No other mention has this word. */
  static final String WORD = "Zqxwyvern";

  static final String ID = "court-order-17";

  /** A revision, and two rival bodies of the next. */
  static final String BODIES =
      """
      {"id":"%1$s","type":"person","name":"Olga %2$s","doc":"%2$s","attrs":{"address":"1 %2$s Road"}}
      {"id":"%1$s","type":"person","name":"Olga B. %2$s","revision":1,"attrs":{"city":"%2$s"}}
      {"id":"%1$s","type":"person","name":"Olga C. %2$s","revision":1,"context":"of %2$s"}
      """
          .formatted(ID, WORD);

  /** Without the last line, whose conflict makes {@code ingest --wait} exit with 1. */
  static final String REVISIONS = String.join("\n", BODIES.lines().limit(2).toList());

  private static final String TOKEN = "token";

  @TempDir Path folder;
  private LocalService service;
  private CorefClient client;

  @AfterEach
  void stop() throws IOException {
    System.clearProperty(Purger.STEP_BYTES_PROPERTY);
    service.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPurgeLeavesNoDecodedByteOfTheMentionAndEveryOtherMentionInItsEntity(boolean inSteps)
      throws Exception {
    if (inSteps) {
      System.setProperty(Purger.STEP_BYTES_PROPERTY, "0");
    }
    List<String> others = corpus();
    start("data", Duration.ofDays(30));
    resolve(String.join("\n", others) + "\n" + BODIES);
    String other = new ObjectMapper().readTree(others.get(0)).path("id").asText();
    client.post(
        "/v1/decisions",
        "{\"kind\":\"different\",\"mentions\":[\"%s\",\"%s\"],\"note\":\"Not %s\"}"
            .formatted(ID, other, WORD));
    await(() -> client.latest().path("decisions").asLong() == 1);

    client.erase(ID);
    assertThat(pending()).isPositive();
    await(() -> client.isErased(ID));
    Path erased = export("erased");
    long epoch = client.latest().path("epoch").asLong();

    assertThat(search("erased")).isEmpty();
    assertThat(search("data"))
        .map(Hit::form)
        .contains(
            PLAIN,
            ZSTANDARD,
            "mentions",
            "superseded",
            "conflicts",
            "verdicts",
            "profiles",
            "lexicon");
    Set<String> oldBlobs = Set.of(folder.resolve("data/blobs").toFile().list());

    client.post("/v1/purge", "");
    await(() -> pending() == 0);

    assertThat(client.latest().path("epoch").asLong() - epoch).isGreaterThan(inSteps ? 5 : 2);
    assertThat(search("data")).isEmpty();
    assertThat(folder.resolve("data/blobs").toFile().list()).doesNotContainAnyElementsOf(oldBlobs);
    assertThatThrownBy(() -> client.get("/v1/snapshots/" + epoch)).hasMessageContaining("410");
    assertThat(client.isErased(ID)).isTrue();
    Path purged = export("purged");
    String assignments = ExportFile.ASSIGNMENTS.fileName(0);
    assertThat(purged.resolve(assignments)).hasSameTextualContentAs(erased.resolve(assignments));

    // A model has only hashes. This shows that none of them is there because of the mention.
    start("never-had-it", Duration.ofDays(30));
    resolve(String.join("\n", others));
    assertThat(Files.readAllBytes(export("reference").resolve("model")))
        .isEqualTo(Files.readAllBytes(purged.resolve("model")))
        .isNotEqualTo(Files.readAllBytes(erased.resolve("model")));
  }

  @Test
  void theDeadlineBringsAPurgeAfterARestartAndAnotherForABodyThatIsSentAgain() throws Exception {
    start("data", Duration.ofDays(30));
    resolve(BODIES + "{\"id\":\"other\",\"type\":\"person\",\"name\":\"Wei Dorsen\"}");
    client.erase(ID);
    await(() -> client.isErased(ID));

    start("data", Duration.ZERO);
    await(() -> pending() == 0);
    assertThat(search("data")).isEmpty();

    start("data", Duration.ofDays(30));
    resolve(BODIES);
    assertThat(pending()).isEqualTo(1);
    assertThat(search("data")).isNotEmpty().allMatch(hit -> hit.file().startsWith("log"));

    start("data", Duration.ZERO);
    await(() -> pending() == 0);
    assertThat(search("data")).isEmpty();
    assertThat(client.get("/v1/mentions/other").has("entity")).isTrue();
  }

  /** A predecessor may have died in an idle slice, whose segments bear the next epoch's number. */
  @Test
  void aNewDistributorsFirstEpochIsNotThePurge() throws Exception {
    start("data", Duration.ofDays(30));
    resolve(BODIES + "{\"id\":\"other\",\"type\":\"person\",\"name\":\"Wei Dorsen\"}");
    client.erase(ID);
    await(() -> client.isErased(ID));
    long first = client.latest().path("epoch").asLong() + 1;

    start("data", Duration.ZERO);
    await(() -> pending() == 0);

    assertThatThrownBy(() -> client.get("/v1/snapshots/" + first)).hasMessageContaining("410");
  }

  @Test
  void theOnlyMentionCanBeErasedAndPurgedAndTheServiceGoesOn() throws Exception {
    start("data", Duration.ZERO);
    resolve(BODIES);

    client.erase(ID);
    await(() -> pending() == 0);

    assertThat(search("data")).isEmpty();
    export("empty");
    resolve(BODIES + "{\"id\":\"other\",\"type\":\"person\",\"name\":\"Wei Dorsen\"}");
    assertThat(client.latest().path("mentions").asLong()).isEqualTo(1);
  }

  @Test
  void aRequestIsDoneThoughALaterErasureIsPending() throws Exception {
    start("data", Duration.ofDays(30));
    resolve(BODIES + "{\"id\":\"other\",\"type\":\"person\",\"name\":\"Wei Dorsen\"}");
    client.erase(ID);
    client.post("/v1/purge", "");
    await(() -> client.get("/v1/status").at("/purge/erasures_purged").asLong() == 1);
    client.erase("other");
    await(() -> client.isErased("other"));

    await(
        () -> {
          long pending = pending(); // For a moment it may be counted twice.
          assertThat(pending).isPositive();
          return pending == 1;
        });
    assertThat(client.get("/v1/status").at("/purge/erasures_wanted").asLong()).isOne();
  }

  @Test
  void aCrowdedNameIsStillNarrowedAfterAPurgeInSteps() throws Exception {
    System.setProperty(Purger.STEP_BYTES_PROPERTY, "0");
    start("data", Duration.ZERO);
    StringBuilder crowd = new StringBuilder(BODIES);
    for (int i = 0; i < 600; i++) {
      crowd.append(
          "{\"id\":\"w%d\",\"type\":\"person\",\"name\":\"Wei Wang\",\"attrs\":{\"identifier\":\"P-%d\",\"birth_date\":\"%s\"}}\n"
              .formatted(i, 1_000_003L * (i + 1), LocalDate.ofEpochDay(17L * i)));
    }
    resolve(crowd.toString());
    assertThat(client.latest().path("entities").asLong()).isGreaterThan(300);
    client.erase(ID);
    await(() -> pending() == 0);

    for (int i = 0; i < 600; i += 20) {
      assertThat(
              client
                  .get("/v1/search?name=Wei+Wang&attr.identifier=P-" + 1_000_003L * (i + 1))
                  .path("entities"))
          .hasSize(1);
    }
    export("purged");
  }

  private List<String> corpus() throws IOException {
    Path files = folder.resolve("corpus");
    SyntheticCorpus corpus = new SyntheticCorpus(CorpusSpec.of(CorpusProfile.ORDINARY, 18, 600));
    new CorpusFolder(corpus, CorpusPart.WHOLE, 1).write(files, written -> {});
    return Files.readAllLines(CorpusFolder.file(files, 0));
  }

  private void start(String name, Duration deadline) throws IOException {
    if (service != null) {
      service.close();
    }
    LocalService.Settings settings =
        new LocalService.Settings(
            2, 2, Duration.ofMinutes(10), GatewayLimits.DEFAULT, null, deadline, Long.MAX_VALUE);
    service = new LocalService(folder.resolve(name), ListenAddress.loopback(), TOKEN, settings);
    client = new CorefClient(List.of(service.url()), TOKEN, Duration.ofSeconds(30));
  }

  private void resolve(String lines) throws Exception {
    client.ingest(lines.getBytes(UTF_8));
    await(
        () ->
            client.get("/v1/backlog").path("waiting").asLong() == 0
                && client.latest().path("settled").asBoolean());
  }

  private Path export(String name) throws Exception {
    Path export = folder.resolve(name);
    new ExportClient(client, export).write("latest", 0, 1);
    new ExportVerifier(folder, 2, 64 << 20).verify(List.of(export));
    return export;
  }

  private Set<Hit> search(String name) throws IOException {
    return DecodedFiles.search(folder.resolve(name), WORD);
  }

  private long pending() throws Exception {
    return client.get("/v1/status").required("erasures_pending").asLong();
  }

  /** The test's timeout ends a wait that would not. */
  static void await(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(50);
    }
  }
}
