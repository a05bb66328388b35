package coref.store.local;

import static coref.store.StorageContract.batch;
import static coref.store.StorageContract.idsBetween;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.common.DurableFiles;
import coref.store.log.Cut;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The log begins with one synced entry, and a group of two whose fsync a crash may have cut off.
 */
final class LocalIngestLogTest {
  @TempDir Path folder;
  private Path file;
  private byte[] whole;
  private int synced;
  private byte[] acknowledgedEnd;

  @BeforeEach
  void write() throws IOException {
    folder = Files.createDirectory(folder.resolve("log"));
    file = folder.resolve("0.log");
    LogFile log = LogFile.create(file);
    log.append(List.of(batch("a")));
    synced = (int) log.bytes();
    byte[] end = Files.readAllBytes(SyncedEnd.fileOf(file));
    log.append(List.of(batch("b"), batch("c")));
    whole = Files.readAllBytes(file);
    acknowledgedEnd = Files.readAllBytes(SyncedEnd.fileOf(file));
    Files.write(SyncedEnd.fileOf(file), end);
  }

  private List<String> recover(byte[] bytes) throws IOException {
    Files.write(file, bytes);
    try (LocalIngestLog log = new LocalIngestLog(folder, 0, 1 << 20)) {
      return idsBetween(log, Cut.EMPTY, log.cut(Cut.EMPTY));
    }
  }

  @Test
  void anEndTornAtAnyByteLosesOnlyTheTornEntries() throws IOException {
    for (int length = synced; length < whole.length; length++) {
      assertThat(recover(Arrays.copyOf(whole, length)))
          .isEqualTo(length < 2 * synced ? List.of("a") : List.of("a", "b"));
    }
    assertThat(recover(Arrays.copyOf(whole, whole.length + 4096))).containsExactly("a", "b", "c");
  }

  @Test
  void aGroupWhosePagesReachedTheDiskOutOfOrderIsATornEnd() throws IOException {
    Arrays.fill(whole, synced, 2 * synced, (byte) 0);
    assertThat(recover(whole)).containsExactly("a");
  }

  @Test
  void damageToAnyAcknowledgedByteIsReportedAndCostsOnlyItsEntry() throws IOException {
    Files.write(SyncedEnd.fileOf(file), acknowledgedEnd);
    for (int at = 0; at < whole.length; at++) {
      byte[] damaged = whole.clone();
      damaged[at] ^= 4;
      List<String> left = new ArrayList<>(List.of("a", "b", "c"));
      left.remove(at / synced);
      assertThat(survivorsOf(damaged)).isEqualTo(left);
      assertThat(survivorsOf(Arrays.copyOf(whole, at))).hasSize(at / synced);
    }
  }

  private List<String> survivorsOf(byte[] damaged) throws IOException {
    Files.write(file, damaged);
    List<String> ids = new ArrayList<>();
    try (LocalIngestLog log = new LocalIngestLog(folder, 0, 1 << 20)) {
      assertThat(log.damagedAfter(Cut.EMPTY)).containsExactly(0L);
      assertThat(log.cut(Cut.EMPTY).of(0)).isEqualTo(new Cut.StreamPosition(3, 3));
      log.readSurvivors(0, 0, 3, List.of(), it -> it.forEach(m -> ids.add(m.id()), event -> {}));
    }
    return ids;
  }

  @Test
  void damageToWhatIsPublishedCostsNothing() throws IOException {
    Files.write(SyncedEnd.fileOf(file), acknowledgedEnd);
    Arrays.fill(whole, 0, 2 * synced, (byte) 0);
    Files.write(file, whole);
    Cut published = new Cut(new TreeMap<>(Map.of(0L, new Cut.StreamPosition(2, 2))));
    try (LocalIngestLog log = new LocalIngestLog(folder, 0, 1 << 20)) {
      assertThat(log.damagedAfter(published)).isEmpty();
      assertThat(idsBetween(log, published, log.cut(published))).containsExactly("c");
    }
  }

  @Test
  void damageAmongAcknowledgedEntriesIsNeverPassedOver() throws IOException {
    Files.delete(SyncedEnd.fileOf(file)); // As an older version left it.
    for (int at = 0; at < synced; at++) {
      byte[] damaged = whole.clone();
      damaged[at] ^= 4;
      assertThatThrownBy(() -> recover(damaged)).hasMessageContaining("damaged at byte 0");
    }
  }

  @Test
  void fullFilesAreTrimmedOncePublishedAndAppendsGoOn() throws Exception {
    try (LocalIngestLog log = new LocalIngestLog(folder, 0, 1)) {
      log.appender().append(batch("d")).get();
      Cut published = log.cut(Cut.EMPTY);
      log.appender().append(batch("e")).get();
      log.appender().append(batch("f")).get();
      log.trim(published);
      assertThat(DurableFiles.numbers(folder, "log")).containsExactly(2, 3);
      assertThat(idsBetween(log, published, log.cut(published))).containsExactly("e", "f");
    }
  }

  @Test
  void anAppendGoesToTheFileThatHasTheNameOrFails() throws IOException {
    LogFile log = LogFile.recover(file);
    log.append(List.of(batch("d")));
    Files.copy(Files.move(file, folder.resolve("moved")), file);
    log.append(List.of(batch("e")));
    assertThat(recover(Files.readAllBytes(file))).containsExactly("a", "b", "c", "d", "e");

    DurableFiles.deleteTree(folder);
    assertThatThrownBy(() -> log.append(List.of(batch("f")))).isInstanceOf(IOException.class);
  }

  @Test
  void aFailedAppendIsReportedAndTheNextOneSucceeds() throws Exception {
    try (LocalIngestLog log = new LocalIngestLog(folder, 0, 1 << 20)) {
      Cut before = log.cut(Cut.EMPTY);
      Files.createDirectory(folder.resolve("1.log"));
      assertThatThrownBy(log.appender().append(batch("refused"))::get)
          .hasCauseInstanceOf(IOException.class);
      log.appender().append(batch("taken")).get();
      assertThat(idsBetween(log, before, log.cut(before))).containsExactly("taken");
    }
  }
}
