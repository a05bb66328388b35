package coref.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.client.backup.ExportClient;
import coref.client.backup.RestoreClient;
import coref.store.export.ExportFile;
import coref.store.restore.EpochGap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A restore gives what the service had, also of what is in no snapshot of the backup. */
@Timeout(600)
@Tag("slow")
class BackupReplayTest {
  @TempDir Path folder;
  private Path target;
  private BackupFixture old;
  private BackupFixture fresh;

  @BeforeEach
  void start() throws Exception {
    target = folder.resolve("backup");
    old = new BackupFixture(folder.resolve("old"), 2);
    fresh = new BackupFixture(folder.resolve("new"), 3);
  }

  @AfterEach
  void stop() throws IOException {
    old.close();
    fresh.close();
  }

  private String decide(String fields) throws Exception {
    String body =
        "{%s,\"epoch\":%s,\"note\":\"asked them\"}"
            .formatted(fields, old.client.latest().path("epoch"));
    String id = old.client.post("/v1/decisions", body).path("id").asText();
    old.settle();
    return id;
  }

  private String merge(String one, String other) throws Exception {
    return decide(
        "\"kind\":\"same\",\"entities\":[\"%s\",\"%s\"]"
            .formatted(old.entityOf(one), old.entityOf(other)));
  }

  private static String state(BackupFixture service, String decision) throws Exception {
    return service.export().lines(ExportFile.DECISIONS).stream()
        .filter(line -> line.contains("\"id\":\"" + decision))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void decisionsOnEntitiesThatFormedAfterTheBaseBindTheSameMentions() throws Exception {
    old.resolve(0, 100);
    old.backUp(target);
    old.resolve(100, 10);
    merge("m100", "m101");
    merge("m1", "m102");
    merge("m1", "m100");
    old.decideSame("m2", "m103");
    old.decideSame("m2", "m104");
    old.settle();
    decide(
        "\"kind\":\"different\",\"entity\":\"%s\",\"apart\":[\"m104\"]"
            .formatted(old.entityOf("m2")));
    String time = old.settle();
    ExportContents then = old.export();
    merge("m3", "m105");
    old.backUp(target);

    fresh.restore(target, time);

    ExportContents restored = fresh.export();
    for (ExportFile kind : List.of(ExportFile.BINDINGS, ExportFile.DECISIONS)) {
      assertThat(restored.lines(kind)).as(kind.label()).isNotEmpty().isEqualTo(then.lines(kind));
    }
    assertThat(fresh.entityOf("m101")).isEqualTo(fresh.entityOf("m102"));
    assertThat(fresh.entityOf("m104")).isNotEqualTo(fresh.entityOf("m2"));
  }

  @Test
  void aReplayedMergeLosesItsNoteToALaterErasureAndStaysRevoked() throws Exception {
    old.resolve(0, 100);
    old.backUp(target);
    old.resolve(100, 10);
    old.decideSame("m100", "m101");
    old.settle();
    String thinned = merge("m100", "m102");
    String revoked = merge("m103", "m104");
    String time = old.settle();
    old.client.erase("m101");
    old.client.delete("/v1/decisions/" + revoked);
    old.settle();
    old.backUp(target);

    fresh.restore(target, time);

    assertThat(state(fresh, thinned)).contains("held").doesNotContain("asked them");
    assertThat(state(fresh, revoked))
        .contains("\"status\":\"revoked\"")
        .doesNotContain("asked them");
    assertThat(state(fresh, thinned)).isEqualTo(state(old, thinned));
    assertThat(state(fresh, revoked)).isEqualTo(state(old, revoked));
    assertThat(fresh.export().lines(ExportFile.BINDINGS))
        .isEqualTo(old.export().lines(ExportFile.BINDINGS));
  }

  private static void awaitStrictness(BackupFixture service, int strictness) throws Exception {
    GatewayFixture.await(
        () -> service.client.get("/v1/tuning").at("/in_force/strictness").asInt() == strictness);
  }

  private void export(BackupFixture service, String name) throws Exception {
    new ExportClient(service.client, folder.resolve(name)).write("latest", 0, 1);
  }

  @Test
  void anExportThatARestoreHasLeftOutStaysAfterFurtherRestoresOfEitherKind() throws Exception {
    old.resolve(0, 20);
    export(old, "earlier");
    old.backUp(target);
    old.resolve(20, 20);
    export(old, "later");
    fresh.restore(target, null);
    export(fresh, "move");

    try (BackupFixture second = new BackupFixture(folder.resolve("second"), 2);
        BackupFixture third = new BackupFixture(folder.resolve("third"), 2)) {
      second.restoreExport(folder.resolve("move"));
      second.backUp(folder.resolve("again"));
      third.restore(folder.resolve("again"), null);

      assertThatThrownBy(() -> export(third, "later")).hasMessageContaining("this service lacks");
      export(third, "earlier");
      export(third, "move");
    }
  }

  @Test
  void aSplitThatHadNotBegunIsMadeAfterTheRestore() throws Exception {
    old.resolve(0, 100);
    old.stopWithChangeBackedUp(target, storage -> storage.pointer().requests().requestShards(4));

    fresh.restore(target, null);
    fresh.resolve(100, 1);

    assertThat(fresh.client.latest().path("shards").asInt()).isEqualTo(4);
  }

  @Test
  void aRefitThatHadNotBegunIsMadeAfterTheRestore() throws Exception {
    old.resolve(0, 100);
    old.resolve(100, 5);
    var fit = old.client.latest().path("fit");
    old.stopWithChangeBackedUp(target, storage -> storage.pointer().requests().requestRefit());

    fresh.restore(target, null);
    fresh.settle();

    assertThat(fresh.client.latest().path("fit")).isNotEqualTo(fit);
  }

  @Test
  void theTuningOfAnEmptyServiceIsRestored() throws Exception {
    old.client.post("/v1/tuning", "{\"strictness\":3}");
    old.backUp(target);

    fresh.restore(target, null);
    fresh.resolve(0, 10);

    assertThat(fresh.client.get("/v1/tuning").at("/in_force/strictness").asInt()).isEqualTo(3);
  }

  @Test
  void aTimeGetsItsOwnTuningBeforeItIsSettled() throws Exception {
    old.resolve(0, 100);
    old.backUp(target);
    old.client.post("/v1/tuning", "{\"strictness\":3}");
    awaitStrictness(old, 3);
    String time = old.settle();
    old.client.post("/v1/tuning", "{\"strictness\":5}");
    awaitStrictness(old, 5);
    old.backUp(target);

    fresh.restore(target, time);
    fresh.settle();

    assertThat(fresh.client.get("/v1/tuning").findValuesAsText("strictness"))
        .containsExactly("3.0", "3.0");
  }

  @Test
  void aRestoreSaysHowFarItReachesAndASecondSkipsTheEpochsOfTheFirst() throws Exception {
    old.resolve(0, 100);
    String takenAt = old.backUp(target).path("taken_at").asText();
    old.close();
    List<String> said = new ArrayList<>();

    long first =
        new RestoreClient(fresh.client, said::add)
            .restoreBackup(target.toString(), null, 0, false, null)
            .path("epoch")
            .asLong();

    assertThat(said)
        .anyMatch(line -> line.contains("decisions up to " + takenAt + ", and the erasures"));
    try (BackupFixture second = new BackupFixture(folder.resolve("second"), 2)) {
      assertThat(second.restore(target, null).path("epoch").asLong())
          .isGreaterThan(first + EpochGap.MARGIN);
    }
  }
}
