package coref.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.client.CorefClient;
import coref.client.backup.BackupClient;
import coref.common.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a service does to a target, and what it refuses to do. */
@Timeout(600)
@Tag("slow")
class BackupTargetsTest {
  @TempDir Path folder;
  private Path target;
  private BackupFixture service;

  @BeforeEach
  void start() throws Exception {
    target = folder.resolve("backup");
    service = new BackupFixture(folder.resolve("data"), 3);
    service.resolve(0, 100);
  }

  @AfterEach
  void stop() throws IOException {
    service.close();
  }

  private long restoredMentions(String time) throws Exception {
    try (BackupFixture fresh = new BackupFixture(Files.createTempDirectory(folder, "new"), 3)) {
      return fresh.restore(target, time).path("mentions").asLong();
    }
  }

  private List<Path> filesOf(String kind) throws IOException {
    return BackupFixture.filesIn(target.resolve(kind));
  }

  @Test
  void onlyWhatIsMissingIsCopiedAndOnlyTheOwnerCanReadIt() throws Exception {
    service.backUp(target);
    Files.delete(filesOf("segments").get(0));
    List<String> first = filesOf("segments").stream().map(DurableFiles::versionOf).toList();

    service.backUp(target);

    assertThat(filesOf("segments").stream().map(DurableFiles::versionOf))
        .containsAll(first)
        .hasSize(first.size() + 1);
    service.close();
    for (Path file : filesOf("")) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
          .isEqualTo("rw-------");
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file.getParent())))
          .isEqualTo("rwx------");
    }
  }

  @Test
  void aScheduleOutlastsARestart() throws Exception {
    service.backUp(Map.of("to", target.toString(), "every_seconds", 1));
    service.close();
    service = new BackupFixture(service.folder, 3);
    service.resolve(100, 10);

    GatewayFixture.await(
        () -> service.health().path("epoch").equals(service.client.latest().path("epoch")));

    assertThat(restoredMentions(null)).isEqualTo(110);
  }

  @Test
  void aBackupThatFailsAtItsLastStepLeavesThePreviousOneAndSaysSo() throws Exception {
    service.backUp(target);
    service.resolve(100, 10);
    Path obstacle =
        Files.createDirectory(target.resolve("manifests/" + service.client.latest().path("epoch")));

    assertThatThrownBy(() -> service.backUp(target))
        .hasMessageContaining("The backup failed")
        .hasMessageContaining("is as it was");

    assertThat(service.health().path("failing").asLong()).isEqualTo(1);
    assertThat(restoredMentions(null)).isEqualTo(100);
    Files.delete(obstacle);
    service.backUp(target);
    assertThat(service.health().path("failing").asLong()).isZero();
  }

  @Test
  void noOtherServiceAndNoCopyOfThisOneWritesToItsBackup() throws Exception {
    service.backUp(target);
    service.close();
    BackupFixture.copyTree(service.folder, folder.resolve("clone"));
    BackupFixture.copyTree(service.folder, folder.resolve("older"));
    for (String other : List.of("empty", "clone")) {
      try (BackupFixture stranger = new BackupFixture(folder.resolve(other), 3)) {
        assertThatThrownBy(() -> stranger.backUp(target)).hasMessageContaining("another service");
      }
    }
    service = new BackupFixture(service.folder, 3);
    service.resolve(100, 10);
    service.backUp(target);
    service.close();
    List<Path> whole = filesOf("");

    Files.move(service.folder, folder.resolve("lost"));
    service = new BackupFixture(Files.move(folder.resolve("older"), service.folder), 3);
    // It stays refused once its epochs, its requests and its trail have passed the backup's.
    for (int i = 0; i < 5; i++) {
      service.resolve(200 + i, 1);
      assertThatThrownBy(() -> service.backUp(target)).hasMessageContaining("old copy");
    }

    assertThat(filesOf("")).isEqualTo(whole);
  }

  @Test
  void aTargetThatHasVanishedIsReportedAndIsBegunAnewOnlyOnceForgotten() throws Exception {
    service.backUp(target);
    Files.move(target, folder.resolve("unmounted"));

    service.client.erase("m1");

    GatewayFixture.await(() -> service.health().path("failing").asLong() == 1);
    assertThatThrownBy(() -> service.backUp(target)).hasMessageContaining("--forget");
    assertThat(target).doesNotExist();
    new BackupClient(service.client, line -> {}).forget(target.toString());
    service.backUp(target);
    assertThat(restoredMentions(null)).isEqualTo(99);
  }

  @Test
  void aForgottenBackupKeepsItsPeriodUnderAnyNameUnlessAnotherIsAskedFor() throws Exception {
    long year = Duration.ofDays(365).toSeconds();
    BackupClient backups = new BackupClient(service.client, line -> {});
    service.backUp(Map.of("to", target.toString(), "keep_seconds", year));
    backups.forget(target.toString());
    target = Files.createSymbolicLink(folder.resolve("link"), target);

    service.backUp(target);
    assertThat(keepSeconds()).isEqualTo(year);

    backups.forget(target.toString());
    service.backUp(Map.of("to", target.toString(), "keep_seconds", 60));
    assertThat(keepSeconds()).isEqualTo(60);
  }

  private long keepSeconds() throws Exception {
    return service.client.get("/v1/backups").at("/targets/0/keep_seconds").asLong();
  }

  @Test
  void otherPeoplesFilesStayWhateverTheyAreCalled() throws Exception {
    service.backUp(target);
    List<Path> others = new ArrayList<>();
    for (String name :
        List.of(
            "log/2027-11-10",
            "log/1-notes",
            "manifests/2027",
            "models/1-cafe",
            "points/1",
            "access/1-2",
            "catalogs/1",
            "segments/ab/notes")) {
      Files.createDirectories(target.resolve(name).getParent());
      others.add(Files.writeString(target.resolve(name), "mine"));
    }
    Files.createSymbolicLink(target.resolve("log/loop"), target);
    service.resolve(100, 10);

    service.backUp(Map.of("to", target.toString(), "keep_seconds", 0, "check", true));

    assertThat(others).allMatch(Files::exists);
    assertThat(restoredMentions(null)).isEqualTo(110);
  }

  @Test
  void anEarlierSnapshotThatLacksAFileIsReportedAndOnlyACheckGivesItUp() throws Exception {
    service.backUp(target);
    String time = service.resolve(100, 10);
    String manifest = "manifests/" + service.backUp(target).path("epoch");
    service.resolve(110, 10);
    List<Path> segments = filesOf("segments");
    Files.delete(target.resolve(manifest));

    assertThatThrownBy(() -> service.backUp(target))
        .hasMessageContainingAll("The backup is whole", manifest + " is missing", "--check");
    assertThat(segments).allMatch(Files::exists);
    Map<String, ?> check = Map.of("to", target.toString(), "check", true);
    assertThatThrownBy(() -> service.backUp(check)).hasMessageContaining(manifest + " is missing");

    service.backUp(check);
    assertThat(restoredMentions(time)).as("through the log").isEqualTo(110);
    assertThat(restoredMentions(null)).isEqualTo(120);
  }

  @Test
  void whatAFailedBackupHasLeftGoesAndSoDoesAnExpiredOne() throws Exception {
    service.backUp(target);
    Path segment = filesOf("segments").get(0);
    Path leftover =
        segment.resolveSibling(".%s.%s.tmp".formatted(segment.getFileName(), UUID.randomUUID()));
    Files.writeString(leftover, "half");
    service.resolve(100, 10);

    service.backUp(Map.of("to", target.toString(), "keep_seconds", 0));

    assertThat(leftover).doesNotExist();
    assertThat(filesOf("points")).hasSameSizeAs(filesOf("manifests")).hasSize(1);
    assertThat(restoredMentions(null)).isEqualTo(110);
  }

  @Test
  void aFolderWithOtherFilesIsLeftAloneAndIsNoTargetAfterwards() throws Exception {
    Path own =
        Files.writeString(Files.createDirectories(target.resolve("log")).resolve("notes"), "mine");

    assertThatThrownBy(() -> service.backUp(Map.of("to", target.toString(), "every_seconds", 1)))
        .hasMessageContaining("files that are no backup");

    assertThat(filesOf("")).containsExactly(own);
    assertThat(service.health().path("targets").asLong()).isZero();
  }

  @Test
  void aPurgeReplacesAllThatTheTargetHeldOfTheMentions() throws Exception {
    service.backUp(target);
    String before = service.resolve(100, 10);
    service.backUp(target);
    List<Path> old = new ArrayList<>();
    for (String kind : List.of("segments", "models", "log", "manifests", "points")) {
      old.addAll(filesOf(kind));
    }

    service.client.erase("m105");
    service.client.request("/v1/purge");

    GatewayFixture.await(
        () ->
            old.stream().noneMatch(Files::exists)
                && service.health().path("before_purge").asLong() == 0);
    assertThat(restoredMentions(null)).isEqualTo(109);
    assertThatThrownBy(() -> restoredMentions(before)).hasMessageContaining("goes back only to");
  }

  @Test
  void onlyAnAdministratorWhoMayReadNamesATargetAndNoCredentialsAreRepeated() throws Exception {
    for (String right : List.of("read", "admin")) {
      service.setRights("ana", right);
      CorefClient ana = service.clientWith(service.createToken("ana").path("token").asText());
      assertThatThrownBy(
              () -> new BackupClient(ana, line -> {}).backUp(Map.of("to", target.toString())))
          .hasMessageContaining("needs the right");
    }
    for (String address :
        List.of(
            "s3://key:hunter2@bucket/x",
            "s3://bucket/x?secret=hunter2",
            "sftp://a:hunter2@b",
            "hunter2")) {
      assertThatThrownBy(() -> service.backUp(Map.of("to", address)))
          .hasMessageContaining("no credentials")
          .hasMessageNotContaining("hunter2");
    }
    service.backUp(target);

    assertThat(service.client.get("/v1/audit").toString())
        .contains(target.toString())
        .doesNotContain("hunter2");
    assertThat(service.client.get("/v1/status").toString()).doesNotContain(target.toString());
  }
}
