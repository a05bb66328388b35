package coref.store.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import coref.common.DurableFiles;
import coref.model.Model;
import coref.store.BlobStore;
import coref.store.Orders;
import coref.store.Storage;
import coref.store.StorageContract;
import coref.store.log.Cut;
import coref.store.log.LogEntry;
import coref.store.lsm.SegmentCache;
import coref.store.snapshot.DataLoss;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import coref.store.worker.BlobModelStore;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LocalStorageTest extends StorageContract {
  @TempDir Path folder;

  @Override
  protected Storage open() throws IOException {
    return LocalStorage.open(folder, 3);
  }

  @Test
  void aFolderInUseIsRefused() {
    assertThatThrownBy(this::open).isInstanceOf(IOException.class).hasMessageContaining("in use");
  }

  @Test
  void aFolderKeepsItsNumberOfShards(@TempDir Path other) throws IOException {
    LocalStorage.open(other, 3).close();
    try (Storage storage = LocalStorage.open(other, 8)) {
      assertThat(storage.pointer().latest().sharding().shards()).isEqualTo(3);
    }
  }

  @Test
  void aCorruptBlobIsKnownUntilItsBytesArePutBack(@TempDir Path other) throws IOException {
    LocalBlobStore blobs = new LocalBlobStore(other);
    long id = blobs.write(new byte[] {1, 2}, 1);
    Path file = Files.write(other.resolve(id + "-1.blob"), new byte[] {1, 3});
    blobs.reportCorrupt(id, it -> false);

    Files.setLastModifiedTime(file, FileTime.fromMillis(1000));
    assertThat(blobs.isUnreadable(id)).as("after a sweep of the cache").isTrue();
    blobs = new LocalBlobStore(other);
    assertThat(blobs.isUnreadable(id)).as("after a restart").isTrue();

    Files.write(file, new byte[] {1, 2});
    assertThat(blobs.isUnreadable(id)).isFalse();
    blobs.delete(id);
    assertThat(other).isEmptyDirectory();
  }

  @Test
  void aFileThatIsPutBackJustAfterAFailedReadIsNotCalledCorrupt(@TempDir Path other)
      throws IOException {
    byte[] sound = {1, 2};
    LocalBlobStore blobs = new LocalBlobStore(other);
    long id = blobs.write(sound, 1);
    Path file = other.resolve(id + "-1.blob");
    InvocationHandler putsItBack =
        (proxy, method, arguments) -> {
          if (method.getName().equals("reportCorrupt")) {
            Files.write(file, sound);
          }
          return method.invoke(blobs, arguments);
        };
    BlobStore racing =
        (BlobStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {BlobStore.class}, putsItBack);
    CRC32C crc = new CRC32C();
    crc.update(sound);
    Segment segment =
        new Segment(TableFamily.RECORD, id, sound.length, (int) crc.getValue(), 0, Long.MAX_VALUE);

    Files.write(file, new byte[] {1});
    try (SegmentCache cache = new SegmentCache(other.resolve("segments"), racing)) {
      assertThatThrownBy(() -> cache.open(List.of(segment)))
          .isInstanceOf(BlobStore.UnreadableBlobException.class);
    }
    assertThat(blobs.isUnreadable(id)).as("as a segment").isFalse();

    Files.write(file, new byte[] {1});
    assertThatThrownBy(() -> BlobModelStore.bytesOf(racing, id + ":" + Model.versionOf(sound)))
        .isInstanceOf(BlobStore.UnreadableBlobException.class);
    assertThat(blobs.isUnreadable(id)).as("as a model").isFalse();
  }

  @Test
  void aLossIsListedFromTheFirstMomentAfterARestart(@TempDir Path other) throws Exception {
    DataLoss loss =
        new DataLoss(
            0, List.of(new DataLoss.LostLedger(7, DataLoss.Kind.RECORD, 0, null, List.of())));
    for (DataLoss recorded : List.of(loss, DataLoss.NONE)) {
      try (Storage storage = LocalStorage.open(other, 3)) {
        storage.pointer().progress().record(recorded);
      }
      try (Storage storage = LocalStorage.open(other, 3)) {
        assertThat(storage.pointer().progress().dataLoss()).isEqualTo(recorded);
      }
    }
  }

  @Test
  void appendsToTheTrailThatKeepFailingLeaveNoFileEach(@TempDir Path other) throws Exception {
    Path trail = other.resolve("data/access");
    try (Storage storage = LocalStorage.open(other.resolve("data"), 3)) {
      for (int i = 0; i < 5; i++) {
        assertThatThrownBy(() -> storage.access().appendAudit(null))
            .isInstanceOf(RuntimeException.class);
      }
      storage.access().appendAudit(new byte[] {1});
      assertThat(storage.access().readAudit(0).get(0).bytes()).containsExactly(1);
    }
    assertThat(DurableFiles.numbers(trail, "audit")).hasSize(1);
  }

  /** The failed append has reached the file. Its end may have been written too, but not synced. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFailedAppendToTheTrailMovesNoCursorAtTheNextStart(boolean endWritten, @TempDir Path other)
      throws Exception {
    Path data = other.resolve("data");
    Path file = data.resolve("access/0.audit");
    try (Storage storage = LocalStorage.open(data, 3)) {
      storage.access().appendAudit(new byte[] {0});
      Files.move(SyncedEnd.fileOf(file), other.resolve("end"));
      assertThatThrownBy(() -> storage.access().appendAudit(new byte[] {9}))
          .isInstanceOf(IOException.class);
      Files.move(other.resolve("end"), SyncedEnd.fileOf(file));
      if (endWritten) {
        new SyncedEnd(Files.size(file), 2, 0).write(file);
      }
      storage.access().appendAudit(new byte[] {1});
      assertThat(storage.access().readAudit(1).get(0).bytes()).containsExactly(1);
    }

    try (Storage storage = LocalStorage.open(data, 3)) {
      assertThat(storage.access().readAudit(0).get(0).bytes()).containsExactly(0);
      assertThat(storage.access().readAudit(1).get(0).bytes()).containsExactly(1);
    }
  }

  @Test
  void filesThatWereMissingAtTheStartAreUsedOnceTheyArePutBack(@TempDir Path other)
      throws Exception {
    Path data = other.resolve("data");
    try (Storage storage = LocalStorage.open(data, 3)) {
      storage.blobs().write(new byte[] {7}, 1);
      for (byte entry = 0; entry < 3; entry++) {
        storage.log().appender().append(new LogEntry(1, new byte[] {entry})).join();
        storage.access().appendAudit(new byte[] {entry});
      }
    }
    List<String> files = List.of("blobs/1-1.blob", "log/0.log", "access/0.audit");
    for (String file : files) {
      Files.move(data.resolve(file), other.resolve(Path.of(file).getFileName()));
    }

    try (Storage storage = LocalStorage.open(data, 3)) {
      Cut none = storage.pointer().latest().cut();
      assertThat(storage.findUnreadable(Set.of(1L), none, none)).hasSize(2);
      for (String file : files) {
        Files.move(
            other.resolve(Path.of(file).getFileName()),
            data.resolve(file),
            StandardCopyOption.REPLACE_EXISTING);
      }

      assertThat(storage.findUnreadable(Set.of(1L), none, none)).isEmpty();
      assertThat(storage.blobs().read(1)).containsExactly(7);
      storage.log().read(0, 2, 3, entry -> assertThat(entry.bytes()).containsExactly(2));
      assertThat(storage.access().readAudit(2).get(0).bytes()).containsExactly(2);
    }
  }

  /** Leaves a folder with one published entry of the log, one that waits, and an audit record. */
  private static void fill(Path data) throws Exception {
    try (LocalStorage first = LocalStorage.open(data, 1)) {
      first.log().appender().append(new LogEntry(1, new byte[] {1})).join();
      Manifest empty = first.newest();
      first
          .pointer()
          .publish(
              new Manifest(
                  1,
                  0,
                  first.log().cut(Cut.EMPTY),
                  empty.resolution(),
                  empty.segments(),
                  empty.report()));
      first.log().appender().append(new LogEntry(1, new byte[] {2})).join();
      first.access().appendAudit(new byte[] {'{', '}', '\n'});
    }
  }

  private static void deleteAll(Path data, String pattern) throws IOException {
    for (String part : List.of("log", "log-synced", "access", "access-synced")) {
      for (String name : DurableFiles.names(data.resolve(part), pattern)) {
        Files.delete(data.resolve(part).resolve(name));
      }
    }
  }

  @Test
  void filesThatAreDeletedByTheirExtensionAreMissedAlsoInAnOlderFolder(@TempDir Path data)
      throws Exception {
    fill(data);
    Files.move(SyncedEnd.fileOf(data.resolve("log/0.log")), data.resolve("log-synced/0.log"));
    LocalStorage.open(data, 1).close();
    deleteAll(data, ".*[.](log|audit)");

    try (LocalStorage reopened = LocalStorage.open(data, 1)) {
      assertThat(reopened.suspectsDamage()).isTrue();
      assertThat(reopened.access().readAudit(0)).hasSize(1).allMatch(Orders::isGap);
    }
  }

  @Test
  void aLogThatIsGoneWithItsSyncedEndIsRefusedUntilItIsGivenUp(@TempDir Path data)
      throws Exception {
    fill(data);
    deleteAll(data, "0[.].*");

    assertThatThrownBy(() -> LocalStorage.open(data, 1).close())
        .hasMessageContaining("0.log is missing");
    Files.createFile(data.resolve("log/0.log"));
    try (LocalStorage reopened = LocalStorage.open(data, 1)) {
      reopened.log().readSurvivors(0, 0, 1, List.of(), entry -> fail("none is left"));
    }
  }
}
