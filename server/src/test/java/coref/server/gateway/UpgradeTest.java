package coref.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import coref.model.Decision;
import coref.server.client.CorefClient;
import coref.server.client.Exporter;
import coref.server.client.RestoreClient;
import coref.server.gateway.http.Limits;
import coref.store.Blobs;
import coref.store.export.Export;
import coref.store.export.ExportFile;
import coref.store.export.Verifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Every build has to take the folders and exports that earlier ones wrote. The fixtures are in
 * src/test/resources/upgrade, with the script that makes one. If this fails, mend the code and not
 * the fixture: docs/upgrading.md says what may change.
 */
class UpgradeTest {
  private static final Path FIXTURES = Path.of("src/test/resources/upgrade");
  private static final Path FIRST = FIXTURES.resolve("format-1.0.0.zip");

  @TempDir Path folder;
  private Rig rig;

  @AfterEach
  void stop() {
    if (rig != null) {
      rig.close();
    }
  }

  static List<Path> fixtures() throws IOException {
    try (Stream<Path> files = Files.list(FIXTURES)) {
      return files.filter(file -> file.toString().endsWith(".zip")).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("fixtures")
  void anOldFolderKeepsEveryIdAndGoesOn(Path fixture) throws Exception {
    Exported old = unpack(fixture);
    rig = new Rig(folder.resolve("data"), Limits.DEFAULT);
    Rig.await(() -> rig.get("/v1/mentions/late").status() == 200);
    CorefClient client = rig.client();

    assertHolds(old, Exported.from(client, folder));
    assertThat(client.get("/v1/conflicts").path("conflicts")).isEqualTo(answer("conflicts"));
    assertThat(client.get("/v1/changes?from=0&limit=1000&to=" + old.epoch()).path("changes"))
        .isEqualTo(answer("changes"));
    int merged = 0;
    for (JsonNode change : answer("changes")) {
      merged += change.path("kind").asText().equals("merged") ? 1 : 0;
      assertThat(rig.get("/v1/entities/" + change.path("entity").asText()).status()).isEqualTo(200);
    }
    assertThat(merged).as("retired ids").isPositive();
    assertGoesOn();
  }

  @ParameterizedTest
  @MethodSource("fixtures")
  void anOldExportKeepsEveryIdAndGoesOn(Path fixture) throws Exception {
    Exported old = unpack(fixture);
    rig = new Rig(folder.resolve("new"), Limits.DEFAULT);

    JsonNode restored =
        new RestoreClient(rig.client(), line -> {})
            .restore(List.of(old.folder()), Exported.verifier(folder), 0);

    assertThat(restored.path("epoch").asLong()).isEqualTo(old.epoch() + 1);
    assertHolds(old, Exported.from(rig.client(), folder));
    assertGoesOn();
  }

  @Test
  void untilAnUpgradeIsPublishedQueriesWaitAndARestartBeginsItAgain() throws Exception {
    Exported old = unpack(FIRST);
    rig = Rig.withEpochsHeld(folder.resolve("data"));
    Rig.await(() -> hasBlobAfter(old.epoch()));

    assertThat(rig.get("/readyz").status()).isEqualTo(503);
    assertThat(rig.get("/v1/search?name=Abara").json().path("detail").asText())
        .contains("upgraded");
    assertThat(rig.get("/v1/mentions/a/explanation").status()).isEqualTo(503);
    assertThat(rig.get("/v1/status").json().path("upgrading").asBoolean()).isTrue();
    assertThat(rig.post(Rig.mention("meanwhile", "Ada King")).status()).isEqualTo(200);
    Path backup = folder.resolve("backup");
    new Exporter(rig.client(), backup).write("latest", 0, 1);
    Exported.verifier(folder).verify(List.of(backup), false);

    rig.close();
    rig = new Rig(folder.resolve("data"), Limits.DEFAULT);
    Rig.await(() -> rig.get("/v1/mentions/meanwhile").status() == 200);
    assertThat(rig.get("/readyz").status()).isEqualTo(200);
    assertHolds(old, Exported.from(rig.client(), folder));
  }

  @Test
  void verifySaysThatItCannotScoreUnderAnOldModelAndStillFindsDamage() throws Exception {
    List<Path> old = List.of(unpack(FIRST).folder());
    Verifier verifier = Exported.verifier(folder);

    assertThatThrownBy(() -> verifier.verify(old)).hasMessageContaining("--no-score");
    verifier.verify(old, false);
    Files.write(old.get(0).resolve("model"), new byte[] {1}, StandardOpenOption.APPEND);
    assertThatThrownBy(() -> verifier.verify(old, false)).hasMessageContaining("model");
  }

  private boolean hasBlobAfter(long epoch) throws IOException {
    return rig.files.blobs().list().stream()
        .mapToLong(Blobs.Listed::epoch)
        .anyMatch(e -> e > epoch);
  }

  private void assertHolds(Exported old, Exported now) throws Exception {
    for (ExportFile kind : ExportFile.values()) {
      if (new Export(old.folder()).header().has(kind)) {
        assertThat(now.lines(kind)).as(kind.label()).containsAll(old.lines(kind));
      }
    }
    assertThat(rig.client().get("/v1/decisions").path("decisions"))
        .containsExactlyInAnyOrderElementsOf(answer("decisions"));
  }

  /** Searches find the old entities, and an old decision can be revoked. */
  private void assertGoesOn() throws Exception {
    CorefClient client = rig.client();
    String entity = client.get("/v1/mentions/a").path("entity").asText();
    assertThat(client.get("/v1/search?name=Quentin+Abara").at("/entities/0/id").asText())
        .isEqualTo(entity);
    assertThat(client.get("/v1/mentions/a/explanation").path("gain").asLong()).isPositive();

    client.delete("/v1/decisions/" + new Decision(Decision.Kind.SAME, "a", "b").id());
    rig.resolve(Rig.mention("new", "Ada Lovelace"));
    assertThat(client.get("/v1/mentions/a").path("entity"))
        .isNotEqualTo(client.get("/v1/mentions/b").path("entity"));
    Exported.from(client, folder);
  }

  private JsonNode answer(String name) throws IOException {
    return new ObjectMapper().readTree(folder.resolve("answers/" + name + ".json").toFile());
  }

  private Exported unpack(Path fixture) throws IOException {
    try (ZipInputStream zip = new ZipInputStream(Files.newInputStream(fixture))) {
      for (ZipEntry entry; (entry = zip.getNextEntry()) != null; ) {
        if (!entry.isDirectory()) {
          Path file = folder.resolve(entry.getName());
          Files.createDirectories(file.getParent());
          Files.copy(zip, file);
        }
      }
    }
    return new Exported(folder.resolve("export"));
  }
}
