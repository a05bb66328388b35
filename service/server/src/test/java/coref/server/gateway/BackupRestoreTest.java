package coref.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coref.client.backup.RestoreClient;
import coref.common.DurableFiles;
import coref.store.backup.Backup;
import coref.store.export.ExportFile;
import coref.store.restore.RestoreStaging;
import coref.store.restore.RestoredAccess;
import coref.store.snapshot.FormatVersions;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Provenance;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * What a backup brings back. The old service has three shards, and the new one five and another
 * secret.
 */
@Timeout(600)
@Tag("slow")
class BackupRestoreTest {
  @TempDir Path folder;
  private Path target;
  private BackupFixture old;
  private BackupFixture fresh;

  @BeforeEach
  void start() throws Exception {
    target = folder.resolve("backup");
    old = new BackupFixture(folder.resolve("old"), 3);
    fresh = new BackupFixture(folder.resolve("new"), 5);
    old.resolve(0, 100);
  }

  @AfterEach
  void stop() throws IOException {
    old.close();
    fresh.close();
  }

  @Test
  void theBackupAloneBringsBackTheRecordTheFeedTheUsersAndTheTrail() throws Exception {
    old.backUp(target);
    String standing = old.decideSame("m1", "m2");
    old.client.delete("/v1/decisions/" + old.decideSame("m3", "m4"));
    old.client.erase("m5");
    old.setRights("ana", "read", "decide");
    old.setRights("ana", "read");
    String token = old.createToken("ana").path("token").asText();
    old.resolve(100, 10);
    old.backUp(target);
    ExportContents before = old.export();
    JsonNode snapshot = old.client.latest();
    List<JsonNode> changes = old.changesSince(0);
    JsonNode users = old.client.get("/v1/users");
    List<JsonNode> trail = old.client.get("/v1/audit").path("entries").valueStream().toList();
    old.close();

    JsonNode restored = fresh.restore(target, null);

    for (String field : List.of("mentions", "entities", "score", "model", "shards", "settled")) {
      assertThat(restored.path(field)).as(field).isEqualTo(snapshot.get(field));
    }
    ExportContents after = fresh.export();
    for (ExportFile kind : ExportFile.values()) {
      assertThat(after.lines(kind)).as(kind.label()).isEqualTo(before.lines(kind));
    }
    assertThat(fresh.changesSince(0)).isNotEmpty().isEqualTo(changes);
    assertThat(fresh.client.get("/v1/users")).isEqualTo(users);
    assertThat(fresh.client.get("/v1/status").path("erasures_pending").asLong()).isEqualTo(1);
    assertThat(
            fresh
                .client
                .get("/v1/audit")
                .path("entries")
                .valueStream()
                .filter(it -> ((ObjectNode) it).remove("imported") != null))
        .isEqualTo(trail);
    assertThatThrownBy(() -> fresh.clientWith(token).get("/v1/me"))
        .hasMessageContaining("suspended");
    fresh.confirmTokens();
    assertThat(fresh.clientWith(token).get("/v1/search?name=Person").path("entities")).isNotEmpty();

    String sinceBackup = "/v1/changes?from=" + snapshot.path("published_at").asText();
    assertThat(fresh.client.get(sinceBackup).path("from")).isEqualTo(snapshot.path("epoch"));
    assertThatThrownBy(
            () -> fresh.client.get(sinceBackup + "&history=" + snapshot.path("history").asText()))
        .hasMessageContaining("forked");
    assertThat(fresh.client.sizeOf("/v1/changes/mentions?from=" + snapshot.path("epoch"))).isZero();
    assertThat(fresh.client.sizeOf("/v1/changes/mentions?from=1")).isPositive();

    // Later changes outrank the restored ones.
    fresh.setRights("ana", "read", "erase");
    fresh.client.delete("/v1/decisions/" + standing);
    fresh.settle();
    assertThat(fresh.client.get("/v1/decisions/" + standing).findPath("status").asText())
        .isEqualTo("revoked");
  }

  @Test
  void aTimeBetweenTwoBackupsIsReachedByTheLogAndLaterErasuresAndRevocationsHold()
      throws Exception {
    old.setRights("ana", "read", "decide");
    JsonNode kept = old.createToken("ana");
    JsonNode revoked = old.createToken("ana");
    old.backUp(target);
    String undone = old.decideSame("m1", "m2");
    String standing = old.decideSame("m3", "m4");
    String time = old.resolve(100, 10);
    old.resolve(110, 10);
    old.client.delete("/v1/decisions/" + undone);
    String later = old.decideSame("m6", "m7");
    old.client.delete("/v1/decisions/" + old.decideSame("m8", "m111"));
    for (String id : List.of("m5", "m105", "m115")) {
      old.client.erase(id);
    }
    old.client.revokeToken(revoked.path("id").asText());
    old.setRights("ana", "read", "admin");
    old.setRights("intruder", "admin");
    JsonNode intruder = old.createToken("intruder");
    old.settle();
    old.backUp(target);

    assertThat(fresh.restore(target, time).path("mentions").asLong()).isEqualTo(108);

    for (String id : List.of("m5", "m105", "m115")) {
      assertThat(fresh.client.isErased(id)).as(id).isTrue();
    }
    assertThat(fresh.client.get("/v1/decisions/" + undone).findPath("status").asText())
        .isEqualTo("revoked");
    assertThat(fresh.client.get("/v1/decisions/" + standing).toString())
        .contains("held", "seen together");
    assertThat(fresh.export().lines(ExportFile.DECISIONS)).noneMatch(line -> line.contains(later));
    fresh.confirmTokens();
    assertThat(
            fresh.clientWith(kept.path("token").asText()).get("/v1/me").path("rights").toString())
        .isEqualTo("[\"read\"]");
    for (JsonNode token : List.of(revoked, intruder)) {
      assertThatThrownBy(() -> fresh.clientWith(token.path("token").asText()).get("/v1/me"))
          .hasMessageContaining("The token");
    }
    assertThat(fresh.client.get("/v1/users").findValuesAsText("name")).containsExactly("ana");
  }

  @Test
  void aRestoreKeepsWhoMayExportAndWhenTokensExpire() throws Exception {
    old.setRights("ana", "read");
    old.setRights("bob", "read", "export");
    JsonNode token = old.client.post("/v1/tokens", "{\"user\":\"bob\",\"expires_in\":86400}");
    old.backUp(target);
    String time = old.resolve(100, 10);
    old.resolve(110, 10);
    old.setRights("ana", "read", "export");
    old.backUp(target);

    fresh.restore(target, time);
    fresh.confirmTokens();

    JsonNode users = fresh.client.get("/v1/users");
    assertThat(users.findValues("rights").toString())
        .isEqualTo("[[\"read\"], [\"read\",\"export\"]]");
    assertThat(users.findValues("expires")).containsExactly(token.path("expires"));
  }

  @Test
  void whatIsErasedOrRevokedAfterTheLastBackupReachesItUnasked() throws Exception {
    old.setRights("ana", "read");
    JsonNode token = old.createToken("ana");
    old.backUp(target);
    old.client.erase("m5");
    old.client.revokeToken(token.path("id").asText());
    old.settle();
    String end = "-%012d".formatted(old.client.get("/v1/audit").path("end").asLong());
    GatewayFixture.await(
        () -> !DurableFiles.names(target.resolve("access"), "[0-9]+" + end).isEmpty());

    fresh.restore(target, null);

    fresh.confirmTokens();
    assertThat(fresh.client.isErased("m5")).isTrue();
    assertThatThrownBy(() -> fresh.clientWith(token.path("token").asText()).get("/v1/me"))
        .hasMessageContaining("was revoked");
  }

  @Test
  void aFollowerGoesOnFromTheBackupsEpochsAndFromNoLaterOne() throws Exception {
    long epoch = old.backUp(target).path("epoch").asLong();
    String history = old.client.latest().path("history").asText();
    fresh.restore(target, null);
    fresh.resolve(100, 5);
    fresh.backUp(folder.resolve("second"));

    try (BackupFixture third = new BackupFixture(folder.resolve("third"), 2)) {
      third.restore(folder.resolve("second"), null);

      assertThat(third.changesSince(0))
          .isEqualTo(fresh.changesSince(0))
          .containsAll(old.changesSince(0));
      assertThat(
              third
                  .client
                  .get("/v1/changes?from=%d&history=%s".formatted(epoch, history))
                  .path("changes"))
          .isNotEmpty();
      assertThatThrownBy(() -> third.changesSince(epoch + 1)).hasMessageContaining("forked");
    }
  }

  @Test
  void aDamagedFileOfAnyKindIsRefusedAndACheckReplacesIt() throws Exception {
    old.backUp(target);
    old.close();

    for (String kind : List.of("segments", "models", "manifests", "access", "points")) {
      Path file = BackupFixture.filesIn(target.resolve(kind)).get(0);
      byte[] bytes = Files.readAllBytes(file);
      bytes[bytes.length / 2] ^= 1;
      Files.write(file, bytes);
      assertThatThrownBy(() -> fresh.restore(target, null))
          .hasMessageContaining(file.getFileName() + " is damaged");
      bytes[bytes.length / 2] ^= 1;
      Files.write(file, bytes);
    }
    for (Path file : BackupFixture.filesIn(target)) {
      if (!file.endsWith(Backup.MARKER)) {
        Files.write(file, new byte[(int) Files.size(file)]);
      }
    }
    old = new BackupFixture(old.folder, 3);
    old.backUp(Map.of("to", target.toString(), "check", true));

    assertThat(fresh.restore(target, null).path("mentions").asLong()).isEqualTo(100);
  }

  @Test
  void mentionsThatWaitForAnEpochAreInTheBackup() throws Exception {
    old.stopWithWaitingMentionBackedUp(target, "waiting");

    assertThat(fresh.restore(target, null).path("mentions").asLong()).isEqualTo(101);
  }

  private static void loadRow(BackupFixture service, String name) throws Exception {
    long load = service.client.post("/v1/loads", "").path("load").asLong();
    service.client.post(
        "/v1/mentions?shared_ids=true&load=" + load, GatewayFixture.mention("row", name));
    service.settle();
  }

  @Test
  void aTableThatIsLoadedAfterwardsReplacesTheRestoredRows() throws Exception {
    loadRow(old, "First Spelling");
    loadRow(old, "Second Spelling");
    old.backUp(target);
    fresh.restore(target, null);

    loadRow(fresh, "Third Spelling");

    assertThat(fresh.client.get("/v1/mentions/row").at("/mention/name").asText())
        .isEqualTo("Third Spelling");
  }

  @Test
  void aBackupOfAnOlderFormatIsUpgradedOnTheWay() throws Exception {
    Path file = target.resolve("manifests/" + old.backUp(target).path("epoch"));
    Manifest saved = Manifest.fromBytes(Files.readAllBytes(file));
    FormatVersions now = FormatVersions.CURRENT;
    FormatVersions older =
        new FormatVersions(now.record(), now.tables() - 2, now.model(), now.words());
    Files.write(file, saved.with(new Provenance(older, null)).toBytes());

    assertThat(fresh.restore(target, null).path("score"))
        .isEqualTo(old.client.latest().path("score"));

    assertThat(fresh.client.get("/v1/status").path("format").asText()).isEqualTo(now.label());
    assertThat(fresh.export().lines(ExportFile.ASSIGNMENTS))
        .isEqualTo(old.export().lines(ExportFile.ASSIGNMENTS));
  }

  @Test
  void anAbortedRestoreLeavesNeitherMentionsNorUsers() throws Exception {
    old.setRights("ana", "read");
    old.backUp(target);
    String time = old.resolve(100, 10);
    old.resolve(110, 10);
    old.backUp(target);

    try (GatewayFixture held = GatewayFixture.withEpochsHeld(folder.resolve("held"))) {
      held.client()
          .post("/v1/backups/restore", "{\"from\":\"%s\",\"time\":\"%s\"}".formatted(target, time));
      GatewayFixture.await(() -> held.hasBuiltAnEpoch);
      // As a distributor does that dies just before it publishes.
      RestoreStaging.StagingState staged = new RestoreStaging(held.files.blobs()).state();
      new RestoredAccess(held.files)
          .store(staged.submissions(), new Provenance.RestoreInfo("", 0, 1, 0, 0));
      assertThat(held.client().get("/v1/users").path("users")).hasSize(1);
      new RestoreClient(held.client(), line -> {}).abort();
      held.epochsHeld = false;
      held.resolve(GatewayFixture.mentions(500, 1));

      assertThat(held.client().latest().path("mentions").asLong()).isEqualTo(1);
      assertThat(held.client().get("/v1/users").path("users")).isEmpty();
    }
  }
}
