package coref.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import coref.common.DurableFiles;
import coref.server.gateway.RandomHistory.Change;
import coref.server.gateway.RandomHistory.Moment;
import coref.server.gateway.RandomHistory.Served;
import coref.store.backup.Backup;
import coref.store.backup.BackupCatalog;
import coref.store.backup.writing.BackupCheck;
import coref.store.backup.writing.BackupInventory;
import coref.store.export.ExportFile;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A random history is backed up now and then. Whichever file or request of the target fails, a
 * restore gives what was served at its time, or is refused with the cause. Try others with -Dseed.
 */
@Timeout(1200)
@Tag("slow")
class BackupFaultsTest {
  private static final long SEED = Long.getLong("seed", 1);

  /** More than a backup makes until its catalog is written. Later ones grow with each point. */
  private static final int MAX_REQUESTS = 100;

  @TempDir Path folder;
  private final Random random = new Random(SEED);
  private Path target;
  private BackupFixture service;
  private RandomHistory history;
  private BackupFixture empty;

  /** Those since the first backup after the last purge. */
  private final List<Moment> moments = new ArrayList<>();

  /** For each file of the target, a moment whose restore is likely to need it. */
  private final Map<Path, Moment> neededAt = new HashMap<>();

  @BeforeEach
  void makeHistory() throws Exception {
    System.out.println("seed " + SEED);
    target = folder.resolve("backup");
    service = new BackupFixture(folder.resolve("old"), 1);
    empty = new BackupFixture(folder.resolve("new"), 1);
    history = new RandomHistory(service, random);
    List<Change> changes = new ArrayList<>(List.of(Change.values()));
    changes.set(changes.indexOf(Change.PURGE), Change.LOAD);
    Collections.shuffle(changes, random);
    // Early, since it ends all earlier times.
    changes.add(random.nextInt(3), Change.PURGE);
    backUp();
    for (Change change : changes) {
      if (change == Change.PURGE) {
        moments.clear();
      }
      moments.add(history.make(change));
      if (change == Change.PURGE || random.nextInt(3) == 0) {
        backUpAndNoteFiles();
      }
    }
    backUpAndNoteFiles();
  }

  @AfterEach
  void stop() throws IOException {
    FaultyTarget.cutOff(0, false);
    service.close();
    empty.close();
  }

  private void backUp() throws Exception {
    service.backUp(Map.of("to", FaultyTarget.addressOf(target)));
  }

  private void backUpAndNoteFiles() throws Exception {
    backUp();
    for (String kind : List.of("points", "manifests", "models", "segments", "log")) {
      if (Files.exists(target.resolve(kind))) {
        Moment moment = moments.get(Math.max(0, moments.size() - (kind.equals("log") ? 2 : 1)));
        BackupFixture.filesIn(target.resolve(kind)).forEach(it -> neededAt.putIfAbsent(it, moment));
      }
    }
  }

  private Moment last() {
    return moments.get(moments.size() - 1);
  }

  /** Returns why it was refused, or null once it has given what was served then. */
  private Throwable restore(Moment moment) throws Exception {
    Throwable refusal =
        catchThrowable(() -> empty.restore(target, moment.equals(last()) ? null : moment.time()));
    if (refusal == null) {
      assertThat(Served.by(empty))
          .as(moment.time())
          .isEqualTo(moment.served().within(last().served()));
    } else {
      assertThat(empty.client.latest().path("mentions").asLong()).as("after %s", refusal).isZero();
    }
    empty.close();
    DurableFiles.deleteTree(empty.folder);
    empty = new BackupFixture(empty.folder, 1);
    return refusal;
  }

  private void assertEveryMomentIsRestored() throws Exception {
    for (Moment moment : moments) {
      assertThat(restore(moment)).as(moment.time()).isNull();
    }
    empty.restore(target, null);
    ExportContents served = service.export();
    ExportContents restored = empty.export();
    for (ExportFile kind : ExportFile.values()) {
      assertThat(restored.lines(kind)).as(kind.label()).isEqualTo(served.lines(kind));
    }
  }

  @Test
  void eachFileInTurnIsRemovedDamagedOrCutShort() throws Exception {
    service.close();
    List<Path> files = BackupFixture.filesIn(target);
    int refusals = 0;
    for (Path file : files) {
      byte[] intact = Files.readAllBytes(file);
      spoil(file, intact.clone());

      Throwable refusal = restore(neededAt.getOrDefault(file, last()));

      if (refusal != null) {
        assertThat(refusal).hasMessageContaining(target.relativize(file).toString());
        refusals++;
      }
      Files.write(file, intact);
    }
    assertThat(refusals).as("restores that needed their file").isGreaterThan(files.size() / 2);
  }

  private void spoil(Path file, byte[] bytes) throws IOException {
    int at = (int) (random.nextDouble() * bytes.length);
    bytes[at] ^= 0x55;
    switch (random.nextInt(3)) {
      case 0 -> Files.delete(file);
      case 1 -> Files.write(file, bytes);
      default -> Files.write(file, Arrays.copyOf(bytes, at));
    }
  }

  @Test
  void eachRequestOfABackupInTurnIsCutOff() throws Exception {
    int failures = 0;
    for (int request = 1; request <= MAX_REQUESTS; request++) {
      BackupCatalog before = Backup.open(target.toString()).catalog();
      if (random.nextInt(8) == 0) {
        moments.add(history.make(Change.LOAD));
      }
      FaultyTarget.cutOff(request, random.nextBoolean());

      boolean isConfirmed = catchThrowable(this::backUp) == null;

      FaultyTarget.cutOff(0, false);
      Manifest newest = assertIntactWithAllOf(before);
      if (isConfirmed) {
        assertThat(newest.resolution().mentions()).isEqualTo(last().served().mentions().size());
      } else {
        failures++;
      }
    }
    assertThat(failures).isPositive();
    backUp();
    assertEveryMomentIsRestored();
  }

  /** Reads every file of the target, and returns its newest snapshot. */
  private Manifest assertIntactWithAllOf(BackupCatalog before) throws IOException {
    Backup backup = Backup.open(target.toString());
    BackupCatalog catalog = backup.catalog();
    assertThat(catalog.wholePoints()).containsAll(before.wholePoints());
    Manifest newest = backup.manifest(catalog.newest().orElseThrow().epoch());
    for (Segment segment : newest.segments().stream().flatMap(List::stream).toList()) {
      assertThat(backup.hasIntact(segment)).isTrue();
    }
    assertThat(new BackupCheck(backup, BackupInventory.empty(), bytes -> {}).run(catalog, newest))
        .isEqualTo(catalog);
    return newest;
  }
}
